package com.sonmar.execution.bounds;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.time.Dates;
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
    private static final long WIDE_RADIUS_MICROS = 2 * Dates.MICROS_PER_DAY;

    private final Evaluator toLocal;

    /** {@code conversion} turns {@link #INSTANT} into a local timestamp. */
    ZoneOffsets(Expression conversion, EvaluationContext context) {
        toLocal = ExpressionCompiler.compile(conversion, context);
    }

    LongRange convertToLocal(LongRange utc) {
        return utc.mapMicros(
                low -> low + findOffsets(low, false).getMin(),
                high -> high + findOffsets(high, false).getMax());
    }

    LongRange convertToUtc(LongRange local) {
        return local.mapMicros(
                low -> low - findOffsets(low, true).getMax(),
                high -> high - findOffsets(high, true).getMin());
    }

    /**
     * Returns the offsets that can move a time across {@code micros}. A transition can do so from as far away as it changes
     * the offset, and from an hour more, because a time that is truncated to the hour keeps its own offset.
     */
    private LongSummaryStatistics findOffsets(long micros, boolean isLocal) {
        LongSummaryStatistics offsets = sampleOffsets(micros, WIDE_RADIUS_MICROS);
        long change = offsets.getMax() - offsets.getMin();
        long center = isLocal ? micros - offsets.getMin() - change / 2 : micros;
        return change == 0 ? offsets : sampleOffsets(center, change + Dates.MICROS_PER_HOUR);
    }

    private LongSummaryStatistics sampleOffsets(long center, long radius) {
        long[] instants = new long[SAMPLE_COUNT];
        Arrays.setAll(instants, i -> center - radius + 2 * radius * i / (SAMPLE_COUNT - 1));
        long[] locals = ((LongVector) toLocal.evaluate(Batch.of(LongVector.of(instants)))).values();
        LongSummaryStatistics offsets = new LongSummaryStatistics();
        for (int i = 0; i < SAMPLE_COUNT; i++) {
            offsets.accept(locals[i] - instants[i]);
        }
        return offsets;
    }
}
