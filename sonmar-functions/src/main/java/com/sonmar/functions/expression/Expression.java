package com.sonmar.functions.expression;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import java.util.List;

/** A typed scalar expression. It is a value: equal expressions give equal results, and it can be sent to a worker. */
public sealed interface Expression {
    DataType type();

    /** A column of the input batch. */
    record ColumnReference(int index, DataType type) implements Expression {}

    record Constant(Value value) implements Expression {
        @Override
        public DataType type() {
            return value.type();
        }
    }

    /** A statement parameter, from index 0, or a negative index for a value of an outer query. It is replaced before evaluation. */
    record Parameter(int index, DataType type) implements Expression {}

    /** A resolved function or operator, whose arguments already have the types that it takes. */
    record Call(String function, List<Expression> arguments, DataType type) implements Expression {}

    /** A conversion to {@code type}. An assignment refuses text that is too long; an explicit cast truncates it. */
    record Cast(Expression operand, DataType type, CastContext context) implements Expression {}

    /** AND, OR or NOT, in three-valued logic. */
    record Logical(LogicalOperator operator, List<Expression> operands) implements Expression {
        @Override
        public DataType type() {
            return DataType.BOOLEAN;
        }
    }

    record IsNull(Expression operand) implements Expression {
        @Override
        public DataType type() {
            return DataType.BOOLEAN;
        }
    }

    /** {@code operand IN (candidates)}; all have one type. */
    record In(Expression operand, List<Expression> candidates) implements Expression {
        @Override
        public DataType type() {
            return DataType.BOOLEAN;
        }
    }

    /** A searched CASE. A result is evaluated only on the rows that select it. */
    record Case(List<Expression> conditions, List<Expression> results, Expression otherwise) implements Expression {
        @Override
        public DataType type() {
            return otherwise.type();
        }
    }

    /** The first non-null operand. An operand is evaluated only on the rows that reach it. */
    record Coalesce(List<Expression> operands) implements Expression {
        @Override
        public DataType type() {
            return operands.getFirst().type();
        }
    }

    /**
     * A call such as {@code random()}, which has another value for each row. All copies of one {@code callSite} agree on a row. Before it
     * optimizes, the planner replaces the node by a call of {@code function} on the call site and the row's identity.
     *
     * @param outerRows the identities of the rows of enclosing queries for which the call is drawn again
     */
    record Volatile(String function, int callSite, List<Expression> outerRows, DataType type) implements Expression {}

    enum LogicalOperator {
        AND,
        OR,
        NOT
    }

    enum CastContext {
        IMPLICIT,
        ASSIGNMENT,
        EXPLICIT
    }
}
