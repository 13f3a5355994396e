package com.sonmar.incremental.summary;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.time.TimeRanges;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The time buckets within which some time expression of a query changes its value. Their cells cannot stand for their rows. */
final class MixedBuckets {
    private final Map<Long, TimeRanges> timesByLength = new HashMap<>();

    /** Considers only the whole minutes of the bounded {@code times}. */
    MixedBuckets(CubePlan plan, TimeRanges times, EvaluationContext context) {
        addBreakpoints(consumer -> plan.breakpoints().forEach(consumer::accept));
        for (Expression step : plan.timeSteps()) {
            addBreakpoints(consumer -> findChanges(ExpressionCompiler.compile(step, context), times, consumer));
        }
    }

    TimeRanges getTimes(long bucketMicros) {
        return requireNonNull(timesByLength.get(bucketMicros));
    }

    /** {@code source} passes its breakpoints in ascending order. */
    private void addBreakpoints(Consumer<LongConsumer> source) {
        long[] lengths = Longs.toArray(SummaryTimes.BUCKET_LENGTHS);
        List<TimeRanges.Builder> buckets =
                Stream.generate(TimeRanges.Builder::new).limit(lengths.length).toList();
        source.accept(time -> {
            for (int index = 0; index < lengths.length && SummaryTimes.SUPPORTED.contains(time); index++) {
                long start = time - time % lengths[index];
                if (start != time) {
                    buckets.get(index).addRange(start, start + lengths[index]);
                }
            }
        });
        for (int index = 0; index < lengths.length; index++) {
            timesByLength.merge(lengths[index], buckets.get(index).build(), TimeRanges::unite);
        }
    }

    /** The step is constant within each minute, so its values at their starts show every change. */
    private static void findChanges(Evaluator step, TimeRanges times, LongConsumer consumer) {
        TimeRanges minutes = SummaryTimes.alignInward(times, SummaryTimes.MINUTE);
        Object previous = null;
        for (int range = 0; range < minutes.getRangeCount(); range++) {
            long time = minutes.getStart(range);
            while (time < minutes.getEnd(range)) {
                Cancellation.checkInterrupted();
                long first = time;
                long[] starts = new long
                        [(int) Math.min(Batch.TARGET_ROW_COUNT, (minutes.getEnd(range) - time) / SummaryTimes.MINUTE)];
                Arrays.setAll(starts, index -> first + index * SummaryTimes.MINUTE);
                Vector values = step.evaluate(Batch.of(LongVector.of(starts)));
                for (int row = 0; row < starts.length; row++, time += SummaryTimes.MINUTE) {
                    Object value = values.getObject(row);
                    if (!Objects.equals(value, previous)) {
                        consumer.accept(time);
                    }
                    previous = value;
                }
            }
        }
    }
}
