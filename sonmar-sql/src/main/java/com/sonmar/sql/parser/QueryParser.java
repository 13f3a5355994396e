package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.sql.syntax.Alias;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.ExpressionNode.Literal;
import com.sonmar.sql.syntax.ExpressionNode.Star;
import com.sonmar.sql.syntax.FromItem;
import com.sonmar.sql.syntax.FromItem.DerivedTable;
import com.sonmar.sql.syntax.FromItem.FunctionTable;
import com.sonmar.sql.syntax.FromItem.JoinedTable;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryBody.Select;
import com.sonmar.sql.syntax.QueryBody.SelectItem;
import com.sonmar.sql.syntax.QueryBody.SetOperation;
import com.sonmar.sql.syntax.QueryBody.SetOperator;
import com.sonmar.sql.syntax.QueryBody.ValuesList;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.QueryNode.CommonTable;
import com.sonmar.sql.syntax.QueryNode.SortItem;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Parses queries and their clauses. */
final class QueryParser {
    private static final int MAX_SET_OPERAND_COUNT = 2500;
    static final String DATABASE_NAME = "sonmar";
    static final Set<String> SELECT_LIST_ENDS =
            Keywords.toSet("from where group having order limit offset fetch union intersect except returning");
    private static final Set<String> JOIN_STARTS = Keywords.toSet("join inner left right full cross natural");
    static final Set<String> WRITE_STARTS = Set.of("insert", "update", "delete", "merge");

    private final TokenStream tokens;
    private final ShapeBuilder shape;
    private final ExpressionParser expressions;

    QueryParser(TokenStream tokens, ShapeBuilder shape) {
        this.tokens = tokens;
        this.shape = shape;
        expressions = new ExpressionParser(tokens, shape, this);
    }

    ExpressionParser getExpressionParser() {
        return expressions;
    }

    QueryNode parseParenthesizedQuery() {
        tokens.expect("(");
        if (tokens.peek().isKeywordIn(WRITE_STARTS)) {
            throw tokens.createUnsupportedError("a data-modifying statement inside another statement");
        }
        QueryNode query = parseQuery(parseCommonTables());
        tokens.expect(")");
        return query;
    }

    /** Parses the WITH clause if it is present. */
    List<CommonTable> parseCommonTables() {
        if (!tokens.accept("with")) {
            return List.of();
        }
        boolean recursive = tokens.peek(1).isIdentifier() && tokens.accept("recursive");
        return tokens.parseClauseList(() -> {
            Alias alias = parseAliasName();
            tokens.expect("as");
            if (!tokens.accept("materialized")) {
                tokens.acceptSequence("not", "materialized");
            }
            QueryNode query = parseParenthesizedQuery();
            tokens.refuse("search", "the SEARCH clause");
            tokens.refuse("cycle", "the CYCLE clause");
            return new CommonTable(alias, query, recursive);
        });
    }

    /** Parses the rest of a query after its WITH clause. */
    QueryNode parseQuery(List<CommonTable> commonTables) {
        tokens.enterNesting();
        QueryBody body = parseUnions();
        List<SortItem> orderBy = parseOrderBy();
        ExpressionNode count = parseLimitCount();
        boolean withTies = count != null && tokens.acceptSequence("with", "ties");
        ExpressionNode offset = expressions.parseOptionalClause("offset");
        if (offset != null) {
            tokens.acceptAny("row", "rows");
            count = count == null ? parseLimitCount() : count;
            withTies |= count != null && tokens.acceptSequence("with", "ties");
        }
        tokens.refuse("for", "a locking clause");
        tokens.leaveNesting();
        QueryNode outer = new QueryNode(commonTables, body, orderBy, count, offset, withTies);
        QueryNode query = body instanceof QueryNode inner ? mergeClauses(outer, inner) : outer;
        if (withTies && query.orderBy().isEmpty()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, tokens.getOffset(), "WITH TIES cannot be specified without ORDER BY clause");
        }
        return query;
    }

    /** As in PostgreSQL, the clauses around a parenthesized query are its own: an outer ORDER BY precedes an inner LIMIT. */
    private QueryNode mergeClauses(QueryNode outer, QueryNode inner) {
        return new QueryNode(
                findClauseOwner(
                                "WITH",
                                outer,
                                inner,
                                query -> !query.commonTables().isEmpty())
                        .commonTables(),
                inner.body(),
                findClauseOwner(
                                "ORDER BY",
                                outer,
                                inner,
                                query -> !query.orderBy().isEmpty())
                        .orderBy(),
                findClauseOwner("LIMIT", outer, inner, query -> query.limitCount() != null)
                        .limitCount(),
                findClauseOwner("OFFSET", outer, inner, query -> query.limitOffset() != null)
                        .limitOffset(),
                outer.withTies() || inner.withTies());
    }

    private QueryNode findClauseOwner(String clause, QueryNode outer, QueryNode inner, Predicate<QueryNode> hasClause) {
        if (hasClause.test(outer) && hasClause.test(inner)) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, tokens.getOffset(), "multiple %s clauses not allowed", clause);
        }
        return hasClause.test(inner) ? inner : outer;
    }

    /** Parses the ORDER BY clause if it is present. */
    List<SortItem> parseOrderBy() {
        return tokens.acceptSequence("order", "by") ? tokens.parseClauseList(this::parseSortItem) : List.of();
    }

    /** Parses the items after {@code keyword} if it is present. */
    List<FromItem> parseFromItems(String keyword) {
        return tokens.accept(keyword) ? tokens.parseClauseList(this::parseFromItem) : List.of();
    }

    private @Nullable ExpressionNode parseLimitCount() {
        int offset = tokens.getOffset();
        if (tokens.acceptSequence("limit", "all")) {
            return new Literal(offset, Value.ofNull(DataType.BIGINT), Literal.NO_SLOT);
        }
        if (!tokens.acceptSequence("fetch", "first") && !tokens.acceptSequence("fetch", "next")) {
            return expressions.parseOptionalClause("limit");
        }
        ExpressionNode count = tokens.isAt("row") || tokens.isAt("rows")
                ? new Literal(offset, Value.ofBigint(1), Literal.NO_SLOT)
                : expressions.parseExpression();
        if (!tokens.accept("row")) {
            tokens.expect("rows");
        }
        if (!tokens.isAt("with")) {
            tokens.expect("only");
        }
        return count;
    }

    private SortItem parseSortItem() {
        ExpressionNode expression = shape.pinLiteral(expressions.parseExpression());
        tokens.refuse("using", "ORDER BY ... USING");
        boolean descending = !tokens.accept("asc") && tokens.accept("desc");
        boolean nullsFirst =
                tokens.acceptSequence("nulls", "first") || (!tokens.acceptSequence("nulls", "last") && descending);
        return new SortItem(expression, descending, nullsFirst);
    }

    private QueryBody parseUnions() {
        QueryBody left = parseIntersections();
        while (tokens.isAt("union") || tokens.isAt("except")) {
            left = combine(left, tokens.getOffset(), parseSetOperator(), parseIntersections());
        }
        return left;
    }

    private QueryBody parseIntersections() {
        QueryBody left = parseQueryPrimary();
        while (tokens.isAt("intersect")) {
            left = combine(left, tokens.getOffset(), parseSetOperator(), parseQueryPrimary());
        }
        return left;
    }

    private SetOperator parseSetOperator() {
        String keyword = tokens.next().text().toUpperCase(Locale.ROOT);
        return SetOperator.valueOf(!tokens.accept("distinct") && tokens.accept("all") ? keyword + "_ALL" : keyword);
    }

    /** Extends a chain of one operator instead of nesting it, so that its length does not count as depth. */
    private static QueryBody combine(QueryBody left, int offset, SetOperator operator, QueryBody right) {
        if (left instanceof SetOperation chain && chain.operator() == operator) {
            if (chain.operands().size() == MAX_SET_OPERAND_COUNT) {
                throw new SqlException(
                        SqlState.STATEMENT_TOO_COMPLEX,
                        offset,
                        "a set operation can have at most %d operands",
                        MAX_SET_OPERAND_COUNT);
            }
            chain.operands().add(right);
            return chain;
        }
        return new SetOperation(offset, operator, new ArrayList<>(List.of(left, right)));
    }

    private QueryBody parseQueryPrimary() {
        int offset = tokens.getOffset();
        if (tokens.isAt("(")) {
            return parseParenthesizedQuery();
        }
        if (tokens.accept("values")) {
            return parseValuesRows(offset);
        }
        if (tokens.accept("table")) {
            return selectColumns(parseTableName(), List.of());
        }
        tokens.expect("select");
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        List<ExpressionNode> distinctOn = distinct && tokens.accept("on")
                ? tokens.parseParenthesizedList(() -> shape.pinLiteral(expressions.parseExpression()))
                : List.of();
        boolean hasNoItems =
                tokens.isAtStatementEnd() || tokens.isAt(")") || tokens.peek().isKeywordIn(SELECT_LIST_ENDS);
        List<SelectItem> items = hasNoItems && !distinct ? List.of() : tokens.parseClauseList(this::parseSelectItem);
        tokens.refuse("into", "SELECT INTO");
        List<FromItem> from = parseFromItems("from");
        ExpressionNode where = expressions.parseOptionalClause("where");
        QueryBody.GroupBy groupBy = tokens.acceptSequence("group", "by")
                ? new GroupByParser(tokens, shape, expressions).parseGroupBy()
                : null;
        ExpressionNode having = expressions.parseOptionalClause("having");
        return new Select(
                distinct && distinctOn.isEmpty(),
                distinctOn,
                items,
                from,
                where,
                groupBy,
                having,
                new WindowParser(tokens, this).parseWindowClause());
    }

    /** Returns the query of {@code columns} of {@code table}; of all columns if there are none. */
    static Select selectColumns(TableReference table, List<Identifier> columns) {
        List<SelectItem> items = columns.isEmpty()
                ? List.of(new SelectItem(new Star(table.offset(), null), null))
                : columns.stream()
                        .map(column -> new SelectItem(new ColumnName(column.offset(), null, column.name()), null))
                        .toList();
        return new Select(false, List.of(), items, List.of(table), null, null, null, Map.of());
    }

    private ValuesList parseValuesRows(int offset) {
        List<List<ExpressionNode>> rows =
                tokens.parseList(() -> tokens.parseParenthesizedList(expressions::parseExpression));
        for (List<ExpressionNode> row : rows) {
            if (row.size() != rows.getFirst().size()) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, row.getFirst().offset(), "VALUES lists must all be the same length");
            }
        }
        return new ValuesList(offset, rows);
    }

    SelectItem parseSelectItem() {
        int offset = tokens.getOffset();
        boolean isStar = tokens.accept("*");
        ExpressionNode expression = isStar ? new Star(offset, null) : expressions.parseExpression();
        int expressionEnd = tokens.getConsumedEnd();
        boolean hasAlias = !isStar
                && (tokens.accept("as")
                        || (tokens.peek().isLabel() && !tokens.peek().isKeywordIn(Keywords.LABELS_REQUIRING_AS)));
        String alias = hasAlias ? tokens.parseLabel() : null;
        return new SelectItem(
                expression,
                alias,
                new QueryBody.ItemSpan(tokens.getText(), offset, expressionEnd, tokens.getConsumedEnd()));
    }

    FromItem parseFromItem() {
        return parseJoins(parseFromPrimary());
    }

    private FromItem parseJoins(FromItem first) {
        tokens.enterNesting();
        FromItem left = first;
        while (tokens.peek().isKeywordIn(JOIN_STARTS)) {
            int offset = tokens.getOffset();
            boolean cross = tokens.accept("cross");
            boolean natural = !cross && tokens.accept("natural");
            JoinType joinType = cross ? JoinType.INNER : parseJoinType();
            tokens.expect("join");
            if (cross || natural) {
                left = new JoinedTable(offset, joinType, left, parseFromPrimary(), null, List.of(), natural);
                continue;
            }
            FromItem right = parseFromItem();
            ExpressionNode condition = expressions.parseOptionalClause("on");
            List<Identifier> usingColumns = List.of();
            if (condition == null) {
                tokens.expect("using");
                usingColumns = tokens.parseParenthesizedList(tokens::parseIdentifier);
                tokens.refuse("as", "an alias of USING");
            }
            left = new JoinedTable(offset, joinType, left, right, condition, usingColumns, false);
        }
        tokens.leaveNesting();
        return left;
    }

    private JoinType parseJoinType() {
        if (!tokens.isAt("left") && !tokens.isAt("right") && !tokens.isAt("full")) {
            tokens.accept("inner");
            return JoinType.INNER;
        }
        JoinType joinType = JoinType.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
        tokens.accept("outer");
        return joinType;
    }

    private FromItem parseFromPrimary() {
        int offset = tokens.getOffset();
        boolean lateral = tokens.accept("lateral");
        if (tokens.acceptSequence("rows", "from")) {
            throw SqlException.forUnsupported(offset, "ROWS FROM");
        }
        if (tokens.isAtParenthesizedQuery()) {
            QueryNode query = parseParenthesizedQuery();
            Alias alias = parseOptionalAlias();
            if (alias == null) {
                throw new SqlException(SqlState.SYNTAX_ERROR, offset, "subquery in FROM must have an alias");
            }
            return new DerivedTable(query, alias, lateral);
        }
        if (!lateral && tokens.accept("(")) {
            FromItem join = parseFromItem();
            if (!(join instanceof JoinedTable)) {
                throw tokens.createSyntaxError();
            }
            tokens.expect(")");
            Alias alias = parseOptionalAlias();
            return alias == null ? join : new FromItem.AliasedJoin(join, alias);
        }
        if (tokens.peek().isKeywordIn(JsonRecordParser.FUNCTION_NAMES)
                && tokens.peek(1).matches("(")) {
            FunctionCall call = FunctionCall.of(
                    offset, tokens.next().text(), tokens.parseParenthesizedList(expressions::parseExpression));
            return new JsonRecordParser(tokens, call).parseDefinitions();
        }
        tokens.refuse("cast", "CAST in FROM");
        if (lateral
                || tokens.peek().isKeywordIn(Keywords.VALUE_FUNCTIONS)
                || tokens.peek(tokens.peek(1).matches(".") ? 3 : 1).matches("(")) {
            FunctionCall call = expressions.parseFunctionCall();

            int listIndex = tokens.isAt("as") && !tokens.peek(1).matches("(") ? 2 : 1;
            if (tokens.peek(listIndex).matches("(")
                    && (tokens.isAt("as") || tokens.peek().isIdentifier())
                    && tokens.peek(listIndex + 2).isIdentifier()) {
                throw tokens.createUnsupportedError("a column definition list");
            }
            return new FunctionTable(call, tokens.acceptSequence("with", "ordinality"), parseOptionalAlias());
        }
        tokens.accept("only");
        TableReference table = parseTableName();
        tokens.accept("*");
        Alias alias = parseOptionalAlias();
        TableReference reference = new TableReference(offset, table.schema(), table.name(), alias);
        return tokens.accept("tablesample") ? new FromItem.SampledTable(reference, parseSamplePercentage()) : reference;
    }

    /** Both sampling methods draw each row independently. */
    private double parseSamplePercentage() {
        if (!tokens.acceptAny("bernoulli", "system")
                || tokens.peek(1).kind() != Token.Kind.NUMBER
                || !tokens.peek(2).matches(")")) {
            throw tokens.createUnsupportedError("TABLESAMPLE other than BERNOULLI or SYSTEM with an unsigned number");
        }
        tokens.expect("(");
        double percentage = Double.parseDouble(tokens.next().text());
        if (percentage > 100) {
            throw SqlState.INVALID_TABLESAMPLE_ARGUMENT.toException(
                    "sample percentage %s must be between 0 and 100", percentage);
        }
        tokens.expect(")");
        tokens.refuse("repeatable", "REPEATABLE");
        return percentage;
    }

    TableReference parseTableName() {
        Identifier first = tokens.parseIdentifier();
        List<String> parts = new ArrayList<>(List.of(first.name()));
        while (tokens.accept(".")) {
            parts.add(tokens.parseLabel());
        }
        return toTableReference(parts, first.offset());
    }

    /** Converts {@code [[database.]schema.]table}. */
    static TableReference toTableReference(List<String> parts, int offset) {
        if (parts.size() > 3) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    offset,
                    "improper qualified name (too many dotted names): %s",
                    String.join(".", parts));
        }
        if (parts.size() == 3 && !parts.getFirst().equals(DATABASE_NAME)) {
            throw SqlException.forUnsupported(offset, "the cross-database reference " + String.join(".", parts));
        }
        return new TableReference(
                offset, parts.size() == 1 ? null : parts.get(parts.size() - 2), parts.getLast(), null);
    }

    private @Nullable Alias parseOptionalAlias() {
        return tokens.accept("as") || tokens.peek().isIdentifier() ? parseAliasName() : null;
    }

    private Alias parseAliasName() {
        Identifier name = tokens.parseIdentifier();
        return new Alias(name.offset(), name.name(), tokens.parseOptionalIdentifierList());
    }
}
