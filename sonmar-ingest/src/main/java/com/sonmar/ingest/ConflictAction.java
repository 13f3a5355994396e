package com.sonmar.ingest;

import com.sonmar.functions.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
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
        DoUpdate rewriteExpressions(UnaryOperator<Expression> rewriter) {
            return new DoUpdate(
                    condition == null ? null : rewriter.apply(condition),
                    newRow.stream().map(rewriter).toList());
        }
    }
}
