package com.sonmar.execution.bounds;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The values of expressions that read only constants and the build side of one join, for one build row at a time. */
final class KnownValues {
    private final Batch build;
    private final int firstBuildColumn;
    private final EvaluationContext context;
    private final Map<Expression, Optional<Vector>> vectorsByExpression = new IdentityHashMap<>();
    private int row;

    KnownValues(Batch build, int firstBuildColumn, EvaluationContext context) {
        this.build = build;
        this.firstBuildColumn = firstBuildColumn;
        this.context = context;
    }

    void setRow(int row) {
        this.row = row;
    }

    boolean isKnown(Expression expression) {
        return findVector(expression).isPresent();
    }

    /** Returns the value in the current row; null if it is SQL NULL or not known. */
    @Nullable
    Object findValue(Expression expression) {
        return findVector(expression).map(vector -> vector.getObject(row)).orElse(null);
    }

    private Optional<Vector> findVector(Expression expression) {
        return vectorsByExpression.computeIfAbsent(expression, this::evaluate);
    }

    private Optional<Vector> evaluate(Expression expression) {
        if (!ColumnMapping.readsOnly(
                expression, firstBuildColumn, firstBuildColumn + build.columns().size())) {
            return Optional.empty();
        }
        try {
            return Optional.of(
                    ExpressionCompiler.compile(ColumnMapping.shiftColumns(expression, -firstBuildColumn), context)
                            .evaluate(build));
        } catch (SonmarException e) {
            // The query may never evaluate the failing row. If it does, it reports the error itself.
            return Optional.empty();
        }
    }
}
