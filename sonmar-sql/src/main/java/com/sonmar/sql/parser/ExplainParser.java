package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses EXPLAIN after its keyword. */
final class ExplainParser {
    /** PostgreSQL's options that select details. The output always has the same ones. */
    private static final Set<String> IGNORED_OPTIONS =
            Keywords.toSet("verbose costs settings buffers wal timing summary");

    private static final Set<String> FALSE_VALUES = Set.of("false", "off", "0");

    private ExplainParser() {}

    static StatementNode parseExplain(TokenStream tokens, QueryParser queries) {
        boolean analyzes;
        if (tokens.isAt("(") && !tokens.isAtParenthesizedQuery()) {
            analyzes = tokens.parseParenthesizedList(() -> parseOption(tokens)).contains(true);
        } else {
            analyzes = tokens.acceptAny("analyze", "analyse");
            tokens.accept("verbose");
        }
        List<QueryNode.CommonTable> commonTables = queries.parseCommonTables();
        if (!tokens.isAtQuery() && tokens.peek().isLabel()) {
            throw tokens.createUnsupportedError("EXPLAIN of a statement that is not a query");
        }
        return new StatementNode.ExplainNode(queries.parseQuery(commonTables), analyzes);
    }

    /** Returns whether the option turns ANALYZE on. */
    private static boolean parseOption(TokenStream tokens) {
        int offset = tokens.getOffset();
        String name = tokens.parseLabel();
        String value = tokens.isAt(",") || tokens.isAt(")")
                ? "true"
                : tokens.parseOptionValue().toLowerCase(Locale.ROOT);
        if (name.equals("analyze") || name.equals("analyse")) {
            return !FALSE_VALUES.contains(value);
        }
        if (name.equals("format") && !value.equals("text")) {
            throw SqlException.forUnsupported(offset, "EXPLAIN in format " + value);
        }
        if (!name.equals("format") && !IGNORED_OPTIONS.contains(name)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, offset, "unrecognized EXPLAIN option \"%s\"", name);
        }
        return false;
    }
}
