package com.sonmar.execution.batch;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.batch.WideValues;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Compiled expressions that turn a batch into a batch. Thread-safe. */
public final class Projection {
    public static final long MAX_OUTPUT_BYTES = 2 * WideValues.MAX_BATCH_BYTES;

    /** Beyond this size of its computed columns, a batch is split before another one is computed. */
    private static final long MAX_COMPUTED_BYTES = 4 << 20;

    private static final long MAX_COMPUTED_ROW_BYTES = HeapLimit.COMPUTED_ROW.getBytes();

    private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*", "/");

    private final List<Evaluator> evaluators;

    /** Whether each column needs new arrays, as a constant or a NULL does too. */
    private final boolean[] isComputed;

    public Projection(List<Expression> expressions, EvaluationContext context) {
        evaluators = ExpressionCompiler.compileAll(expressions, context);
        isComputed = new boolean[expressions.size()];
        for (int index = 0; index < isComputed.length; index++) {
            isComputed[index] = !(expressions.get(index) instanceof Expression.ColumnReference);
        }
    }

    /** Returns whether the values of {@code expression} may be far longer than the columns that it reads. */
    public static boolean canOutgrowInput(Expression expression) {
        return switch (expression) {
            case Expression.ColumnReference _ -> false;
            case Expression.Constant constant ->
                constant.value().object() instanceof ByteString text
                        && text.bytes().length > GrowthLimit.MAX_ROW_GROWTH_BYTES;
            default ->
                expression.type().getRepresentation() == Representation.BYTES
                        || expression.type().elementType() != null
                        || mayBeLongNumber(expression);
        };
    }

    /** Arithmetic on short numbers gives short numbers, but the sum of 1 and the short value 1e-16383 is long. */
    private static boolean mayBeLongNumber(Expression expression) {
        if (!expression.type().equals(DataType.NUMERIC)) {
            return false;
        }
        boolean isShortForShortOperands = switch (expression) {
            case Expression.Constant constant ->
                !(constant.value().object() instanceof BigDecimal number)
                        || Math.max(number.precision(), number.scale()) <= GrowthLimit.MAX_ROW_GROWTH_BYTES;
            case Expression.Cast cast -> Numerics.isExact(cast.operand().type().kind());
            case Expression.Call call -> ARITHMETIC_OPERATORS.contains(call.function());
            case Expression.Case _, Expression.Coalesce _ -> true;
            default -> false;
        };
        return !isShortForShortOperands
                || Expressions.getChildren(expression).stream().anyMatch(Projection::mayBeLongNumber);
    }

    /** Returns by how much computed values may exceed their rows before an operator divides those. It holds on every node. */
    public static long getMaxGrowthBytes(MemoryBudget budget) {
        return Math.min(MAX_COMPUTED_BYTES / 2, budget.getLimitBytes() / 64);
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
        int columnCount = evaluators.size();
        List<Vector> columns = evaluateFittingColumns(input);
        if (columns.size() < columnCount) {
            // Half as many rows as would fit if the other columns were of the same size.
            int maxRowCount = (int) Math.ceilDiv((long) input.rowCount() * (columns.size() + 1), 2 * columnCount + 1);
            columns.clear();
            Batches.splitByRowCount(input, maxRowCount).forEach(rows -> {
                Futures.checkInterrupted();
                evaluate(rows, output);
            });
            return;
        }
        Batches.splitBySize(new Batch(columns, input.rowCount()), MAX_OUTPUT_BYTES)
                .forEach(rows -> {
                    Futures.checkInterrupted();
                    output.accept(rows);
                });
    }

    /** Returns the first columns of the result. They are all of them unless {@code input} must be split. */
    private List<Vector> evaluateFittingColumns(Batch input) {
        boolean canSplit = input.rowCount() > 1;
        List<Vector> columns = new ArrayList<>(evaluators.size());
        long computedBytes = 0;
        try {
            for (int index = 0; index < evaluators.size(); index++) {
                if (isComputed[index] && computedBytes > (canSplit ? MAX_COMPUTED_BYTES : MAX_COMPUTED_ROW_BYTES)) {
                    throw new VectorTooLargeException();
                }
                columns.add(evaluators.get(index).evaluate(input));
                computedBytes += isComputed[index] ? columns.getLast().getSizeInBytes() : 0;
            }
        } catch (VectorTooLargeException e) {
            if (!canSplit) {
                throw e;
            }
        }
        return columns;
    }
}
