package com.sonmar.execution.bounds;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.Arrays;
import java.util.LongSummaryStatistics;

/**
 * Converts ranges between UTC and local time, widened by any change of offset near their ends. It samples the SQL
 * conversion itself, so it agrees with every spelling of a zone.
 */
final class ZoneOffsets {
    /** The input of the conversion that the constructor takes. */
    static final Expression INSTANT = new Expression.ColumnReference(0, DataType.TIMESTAMPTZ);

    private static final int SAMPLE_COUNT = 9;
    private static final long SAMPLE_STEP_MICROS = Interval.MICROS_PER_DAY / 2;

    private final Evaluator toLocal;

    /** {@code conversion} turns {@link #INSTANT} into a local timestamp. */
    ZoneOffsets(Expression conversion, EvaluationContext context) {
        toLocal = ExpressionCompiler.compile(conversion, context);
    }

    LongRange convertToLocal(LongRange utc) {
        return utc.mapMicros(
                low -> low + sampleOffsets(low).getMin(),
                high -> high + sampleOffsets(high).getMax());
    }

    LongRange convertToUtc(LongRange local) {
        return local.mapMicros(
                low -> low - sampleOffsets(low).getMax(),
                high -> high - sampleOffsets(high).getMin());
    }

    /** Returns the offsets in use within two days of {@code micros}. */
    private LongSummaryStatistics sampleOffsets(long micros) {
        long[] instants = new long[SAMPLE_COUNT];
        Arrays.setAll(instants, i -> micros + (i - SAMPLE_COUNT / 2) * SAMPLE_STEP_MICROS);
        long[] locals = ((LongVector) toLocal.evaluate(Batch.of(LongVector.of(instants)))).values();
        LongSummaryStatistics offsets = new LongSummaryStatistics();
        for (int i = 0; i < SAMPLE_COUNT; i++) {
            offsets.accept(locals[i] - instants[i]);
        }
        return offsets;
    }
}
