package com.sonmar.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax tree of a query. */
public record QueryNode(
        List<CommonTable> commonTables,
        QueryBody body,
        List<SortItem> orderBy,
        @Nullable ExpressionNode limitCount,
        @Nullable ExpressionNode limitOffset,
        boolean withTies)
        implements StatementNode, QueryBody {
    public static final int MAX_CLAUSE_ENTRY_COUNT = 1664;

    public static QueryNode of(QueryBody body) {
        return body instanceof QueryNode query ? query : new QueryNode(List.of(), body, List.of(), null, null, false);
    }

    public boolean hasOrderOrLimit() {
        return !orderBy.isEmpty() || limitCount != null || limitOffset != null;
    }

    public record CommonTable(Alias alias, QueryNode query, boolean recursive) {}

    public record SortItem(ExpressionNode expression, boolean descending, boolean nullsFirst) {}
}
