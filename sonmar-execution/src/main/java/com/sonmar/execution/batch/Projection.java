package com.sonmar.execution.batch;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;

/** Compiled expressions that turn a batch into a batch. Thread-safe. */
public final class Projection {
    private final List<Evaluator> evaluators;

    public Projection(List<Expression> expressions, EvaluationContext context) {
        evaluators = expressions.stream()
                .map(expression -> ExpressionCompiler.compile(expression, context))
                .toList();
    }

    public Batch evaluate(Batch input) {
        List<Vector> columns = new ArrayList<>(evaluators.size());
        for (Evaluator evaluator : evaluators) {
            columns.add(evaluator.evaluate(input));
        }
        return new Batch(columns, input.rowCount());
    }
}
