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

    /** {@code span} is null for an item that the parser generates. */
    record SelectItem(
            ExpressionNode expression,
            @Nullable String alias,
            @Nullable ItemSpan span) {
        public SelectItem(ExpressionNode expression, @Nullable String alias) {
            this(expression, alias, null);
        }
    }

    /** The offsets of a select item in {@code sql}. Its alias lies between the exclusive {@code expressionEnd} and {@code end}. */
    record ItemSpan(String sql, int start, int expressionEnd, int end) {}

    enum SetOperator {
        UNION_ALL,
        UNION,
        INTERSECT_ALL,
        INTERSECT,
        EXCEPT_ALL,
        EXCEPT
    }
}
