package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.execution.plan.WindowCall.BoundKind;
import com.sonmar.execution.plan.WindowCall.Exclusion;
import com.sonmar.execution.plan.WindowCall.Unit;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.WindowNode;
import com.sonmar.sql.syntax.WindowNode.Frame;
import com.sonmar.sql.syntax.WindowNode.FrameBound;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the OVER and WINDOW clauses. */
final class WindowParser {
    private static final Set<String> UNITS = Set.of("rows", "range", "groups");

    private final TokenStream tokens;
    private final QueryParser queries;

    WindowParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    /** Parses the OVER clause if it is present. */
    @Nullable
    WindowNode parseOverClause() {
        // Without a window after it, OVER is the alias of a function in FROM.
        if (!(tokens.peek(1).matches("(") || tokens.peek(1).isIdentifier()) || !tokens.accept("over")) {
            return null;
        }
        return tokens.isAt("(")
                ? parseDefinition()
                : new WindowNode(tokens.getOffset(), tokens.parseIdentifier().name(), true, List.of(), List.of(), null);
    }

    /** Parses the WINDOW clause if it is present. The map is in the order of the text. */
    Map<String, WindowNode> parseWindowClause() {
        if (!tokens.accept("window")) {
            return Map.of();
        }
        Map<String, WindowNode> windows = new LinkedHashMap<>();
        do {
            Identifier name = tokens.parseIdentifier();
            tokens.expect("as");
            if (windows.put(name.name(), parseDefinition()) != null) {
                throw new SqlException(
                        SqlState.WINDOWING_ERROR, name.offset(), "window \"%s\" is already defined", name.name());
            }
        } while (tokens.accept(","));
        return windows;
    }

    private WindowNode parseDefinition() {
        int offset = tokens.getOffset();
        tokens.expect("(");
        boolean hasBase = tokens.peek().isIdentifier()
                && !tokens.isAt("partition")
                && !tokens.peek().isKeywordIn(UNITS);
        String baseName = hasBase ? tokens.next().text() : null;
        List<ExpressionNode> partitionBy = tokens.acceptSequence("partition", "by")
                ? tokens.parseClauseList(queries.getExpressionParser()::parseExpression).stream()
                        .flatMap(key -> key instanceof ExpressionNode.RowConstructor row
                                ? row.fields().stream()
                                : Stream.of(key))
                        .toList()
                : List.of();
        List<QueryNode.SortItem> orderBy = queries.parseOrderBy();
        Frame frame = tokens.peek().isKeywordIn(UNITS) ? parseFrame() : null;
        tokens.expect(")");
        return new WindowNode(offset, baseName, false, partitionBy, orderBy, frame);
    }

    private Frame parseFrame() {
        int offset = tokens.getOffset();
        Unit unit = Unit.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
        boolean hasEnd = tokens.accept("between");
        FrameBound start = parseBound();
        FrameBound end = new FrameBound(BoundKind.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expect("and");
            end = parseBound();
        }
        if (start.kind() == BoundKind.UNBOUNDED_FOLLOWING
                || end.kind() == BoundKind.UNBOUNDED_PRECEDING
                || start.kind().compareTo(end.kind()) > 0) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    offset,
                    "a frame cannot start at %s and end at %s",
                    start.kind().name().replace('_', ' '),
                    end.kind().name().replace('_', ' '));
        }
        return new Frame(unit, start, end, parseExclusion());
    }

    private FrameBound parseBound() {
        if (tokens.acceptSequence("unbounded", "preceding")) {
            return new FrameBound(BoundKind.UNBOUNDED_PRECEDING, null);
        }
        if (tokens.acceptSequence("unbounded", "following")) {
            return new FrameBound(BoundKind.UNBOUNDED_FOLLOWING, null);
        }
        if (tokens.acceptSequence("current", "row")) {
            return new FrameBound(BoundKind.CURRENT_ROW, null);
        }
        ExpressionNode distance = queries.getExpressionParser().parseExpression();
        if (tokens.accept("preceding")) {
            return new FrameBound(BoundKind.PRECEDING, distance);
        }
        tokens.expect("following");
        return new FrameBound(BoundKind.FOLLOWING, distance);
    }

    private Exclusion parseExclusion() {
        if (!tokens.accept("exclude") || tokens.acceptSequence("no", "others")) {
            return Exclusion.NO_OTHERS;
        }
        if (tokens.acceptSequence("current", "row")) {
            return Exclusion.CURRENT_ROW;
        }
        if (tokens.accept("group")) {
            return Exclusion.GROUP;
        }
        tokens.expect("ties");
        return Exclusion.TIES;
    }
}
