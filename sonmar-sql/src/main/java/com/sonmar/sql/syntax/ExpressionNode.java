package com.sonmar.sql.syntax;

import com.sonmar.common.schema.RelationName;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression.LogicalOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax tree of an expression. Special syntax that PostgreSQL defines as a function call is a FunctionCall. */
public sealed interface ExpressionNode {
    /** The function of {@code array[first:last]}. */
    String SLICE_FUNCTION = "array slice";
    /** The function that applies the precision of {@code timestamp(p)}. */
    String ROUNDING_FUNCTION = "round seconds";

    /** Returns the index in the SQL text that errors point to. */
    int offset();

    /** {@code slot} is the index in {@link Shape#literals}, or {@link #NO_SLOT} if the value is part of the shape. */
    record Literal(int offset, Value value, int slot) implements ExpressionNode {
        public static final int NO_SLOT = -1;
    }

    /** {@code $number}, from 1. */
    record ParameterMarker(int offset, int number) implements ExpressionNode {}

    record ColumnName(int offset, @Nullable RelationName qualifier, String name) implements ExpressionNode {}

    /** {@code operand COLLATE name}. All text has the C collation, so it changes no value. */
    record Collation(int offset, ExpressionNode operand, String name) implements ExpressionNode {}

    record Star(int offset, @Nullable RelationName qualifier) implements ExpressionNode {}

    record DefaultValue(int offset) implements ExpressionNode {}

    /** A prefix or infix operator. */
    record Operation(int offset, String symbol, List<ExpressionNode> operands) implements ExpressionNode {}

    record LogicalOperation(int offset, LogicalOperator operator, List<ExpressionNode> operands)
            implements ExpressionNode {}

    /**
     * @param name without {@code pg_catalog.}
     * @param star marks {@code name(*)}
     * @param orderBy from the argument list or, if {@code withinGroup}, from that clause
     */
    record FunctionCall(
            int offset,
            String name,
            List<ExpressionNode> arguments,
            boolean distinct,
            boolean star,
            @Nullable ExpressionNode filter,
            List<QueryNode.SortItem> orderBy,
            boolean withinGroup,
            @Nullable WindowNode window)
            implements ExpressionNode {
        public static FunctionCall of(int offset, String name, List<ExpressionNode> arguments) {
            return new FunctionCall(offset, name, arguments, false, false, null, List.of(), false, null);
        }
    }

    record TypeCast(int offset, ExpressionNode operand, DataType type) implements ExpressionNode {}

    record NullTest(int offset, ExpressionNode operand, boolean negated) implements ExpressionNode {}

    /** IS TRUE, IS FALSE or, if {@code expected} is null, IS UNKNOWN. */
    record BooleanTest(
            int offset, ExpressionNode operand, @Nullable Boolean expected) implements ExpressionNode {}

    record NotDistinctTest(int offset, ExpressionNode left, ExpressionNode right) implements ExpressionNode {}

    record Between(int offset, ExpressionNode operand, ExpressionNode low, ExpressionNode high, boolean symmetric)
            implements ExpressionNode {}

    record InList(int offset, ExpressionNode operand, List<ExpressionNode> candidates) implements ExpressionNode {}

    /** {@code operand symbol ANY (query)} or, if {@code all}, {@code ALL}. IN is {@code = ANY}. */
    record SubqueryComparison(int offset, String symbol, boolean all, ExpressionNode operand, QueryNode query)
            implements ExpressionNode {}

    record ArraySubquery(int offset, QueryNode query) implements ExpressionNode {}

    /** {@code operand symbol ANY (array)} or, if {@code all}, {@code operand symbol ALL (array)}. */
    record ArrayComparison(int offset, String symbol, boolean all, ExpressionNode operand, ExpressionNode array)
            implements ExpressionNode {}

    record Exists(int offset, QueryNode query) implements ExpressionNode {}

    record ScalarSubquery(int offset, QueryNode query) implements ExpressionNode {}

    /** With an {@code operand}, {@code conditions} are the values to compare it with. */
    record CaseExpression(
            int offset,
            @Nullable ExpressionNode operand,
            List<ExpressionNode> conditions,
            List<ExpressionNode> results,
            @Nullable ExpressionNode otherwise)
            implements ExpressionNode {}

    record ArrayConstructor(int offset, List<ExpressionNode> elements) implements ExpressionNode {}

    record RowConstructor(int offset, List<ExpressionNode> fields) implements ExpressionNode {}

    record Subscript(int offset, ExpressionNode operand, ExpressionNode index) implements ExpressionNode {}
}
