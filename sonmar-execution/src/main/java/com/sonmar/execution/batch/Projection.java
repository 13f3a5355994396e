package com.sonmar.execution.batch;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Compiled expressions that turn a batch into a batch. Thread-safe. */
public final class Projection {
    private static final long MAX_OUTPUT_BYTES = 8 << 20;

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

    /** Passes the results to {@code output}, in several batches if they are wide. */
    public void evaluate(Batch input, Consumer<Batch> output) {
        Batch results;
        try {
            results = evaluate(input);
        } catch (VectorTooLargeException e) {
            if (input.rowCount() == 1) {
                throw e;
            }
            Futures.checkInterrupted();
            int half = input.rowCount() / 2;
            evaluate(input.slice(0, half), output);
            evaluate(input.slice(half, input.rowCount()), output);
            return;
        }
        Batches.splitBySize(results, MAX_OUTPUT_BYTES).forEach(rows -> {
            Futures.checkInterrupted();
            output.accept(rows);
        });
    }
}
