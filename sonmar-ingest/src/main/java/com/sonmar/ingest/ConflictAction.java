package com.sonmar.ingest;

import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What {@code INSERT ... ON CONFLICT} does with a row whose primary key exists. */
public sealed interface ConflictAction {
    record DoNothing() implements ConflictAction {}

    /**
     * Both components read the existing row's columns and then the proposed ({@code excluded}) row's.
     *
     * @param newRow one expression for each table column
     */
    record DoUpdate(@Nullable Expression condition, List<Expression> newRow) implements ConflictAction {
        /** Returns the existing row's columns that are used for more than keeping their own value. */
        List<Integer> listUsedColumns() {
            return IntStream.range(0, newRow.size())
                    .filter(column -> (condition != null && usesColumn(condition, column))
                            || IntStream.range(0, newRow.size())
                                    .anyMatch(other -> other != column && usesColumn(newRow.get(other), column)))
                    .boxed()
                    .toList();
        }

        private static boolean usesColumn(Expression expression, int column) {
            return Expressions.anyMatch(
                    expression,
                    node -> node instanceof Expression.ColumnReference(int index, var _) && index == column);
        }

        public DoUpdate rewriteExpressions(UnaryOperator<Expression> rewriter) {
            return new DoUpdate(
                    condition == null ? null : rewriter.apply(condition),
                    newRow.stream().map(rewriter).toList());
        }
    }
}
