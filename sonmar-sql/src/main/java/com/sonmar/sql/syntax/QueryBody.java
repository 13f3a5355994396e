package com.sonmar.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a query between WITH and ORDER BY. */
public sealed interface QueryBody permits QueryNode, QueryBody.Select, QueryBody.ValuesList, QueryBody.SetOperation {
    record Select(
            boolean distinct,
            List<SelectItem> items,
            List<FromItem> from,
            @Nullable ExpressionNode where,
            @Nullable List<ExpressionNode> groupBy,
            @Nullable ExpressionNode having)
            implements QueryBody {}

    /** The rows have equal lengths. */
    record ValuesList(int offset, List<List<ExpressionNode>> rows) implements QueryBody {}

    /** Two or more operands, combined from left to right. */
    record SetOperation(int offset, SetOperator operator, List<QueryBody> operands) implements QueryBody {}

    record SelectItem(ExpressionNode expression, @Nullable String alias) {}

    enum SetOperator {
        UNION_ALL,
        UNION,
        INTERSECT,
        EXCEPT
    }
}
