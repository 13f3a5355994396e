package com.sonmar.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a query between WITH and ORDER BY. */
public sealed interface QueryBody permits QueryNode, QueryBody.Select, QueryBody.ValuesList, QueryBody.SetOperation {
    /** {@code distinct} is false for DISTINCT ON. */
    record Select(
            boolean distinct,
            List<ExpressionNode> distinctOn,
            List<SelectItem> items,
            List<FromItem> from,
            @Nullable ExpressionNode where,
            @Nullable GroupBy groupBy,
            @Nullable ExpressionNode having,
            Map<String, WindowNode> windows)
            implements QueryBody {}

    /** A plain GROUP BY has one set. {@code distinct} removes repeated sets. */
    record GroupBy(boolean distinct, List<List<ExpressionNode>> sets) {}

    /** The rows have equal lengths. */
    record ValuesList(int offset, List<List<ExpressionNode>> rows) implements QueryBody {}

    /** Two or more operands, combined from left to right. */
    record SetOperation(int offset, SetOperator operator, List<QueryBody> operands) implements QueryBody {}

    record SelectItem(ExpressionNode expression, @Nullable String alias) {}

    enum SetOperator {
        UNION_ALL,
        UNION,
        INTERSECT_ALL,
        INTERSECT,
        EXCEPT_ALL,
        EXCEPT
    }
}
