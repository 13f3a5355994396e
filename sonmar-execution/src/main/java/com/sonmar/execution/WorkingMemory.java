package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.WideValues;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.memory.MemoryBudget;

/**
 * Reserves what a pipeline computes from one batch before an operator counts it. Every query has its own threads, so this is what
 * bounds the number of queries that hold wide batches at once. Thread-safe.
 */
final class WorkingMemory {
    /** Smaller steps, such as those of a refresh, take no lock. */
    private static final int MIN_RESERVED_BYTES = 64 << 10;

    private static final int MIN_LONG_VALUE_BYTES = 256 << 10;

    /** How many unreserved copies of one value exist at once while a query groups or joins by it. */
    private static final long LONG_VALUE_COPY_COUNT = 8;

    /** The computed columns, and the rows that an operator selects from them. */
    private static final long BATCH_COPY_COUNT = 2;

    private final MemoryBudget budget;
    private final long rowBytes;
    private final boolean hasJoin;

    WorkingMemory(PrunedPipeline pipeline, MemoryBudget budget) {
        this.budget = budget;
        rowBytes = (long) Long.BYTES * countColumns(pipeline.output());
        hasJoin = pipeline.stages().stream().anyMatch(Stage.Join.class::isInstance);
    }

    /** Runs {@code step}, which passes {@code input} through the pipeline. Without room, the query waits and runs again. */
    void runStep(Batch input, Runnable step) {
        int rowCount = hasJoin ? Batch.TARGET_ROW_COUNT : input.rowCount();
        long sizeInBytes = Math.max(
                BATCH_COPY_COUNT * Math.min(rowCount * rowBytes, Projection.MAX_OUTPUT_BYTES),
                estimateLongValueBytes(input));
        if (sizeInBytes >= MIN_RESERVED_BYTES) {
            budget.reserveTransientBytes(sizeInBytes);
        }
        WideValues.runWithListener(
                step, _ -> budget.reserveTransientBytes(BATCH_COPY_COUNT * GrowthLimit.MAX_GROWTH_BYTES));
    }

    private static int countColumns(FragmentOutput output) {
        return switch (output) {
            case FragmentOutput.Rows rows -> rows.expressions().size();
            case FragmentOutput.TopN topN -> topN.expressions().size();
            case FragmentOutput.PartitionTopN topN -> topN.expressions().size();
            case FragmentOutput.PartialAggregate aggregate ->
                aggregate.groupKeys().size() + aggregate.aggregates().size();
            default -> throw new IllegalArgumentException("a plan has no output " + output);
        };
    }

    /** Operators bound their memory by splitting and spilling batches, which does not help with one long value. */
    private static long estimateLongValueBytes(Batch batch) {
        int maxLength = 0;
        for (Vector column : batch.columns()) {
            if (column instanceof BinaryVector values && values.data().length >= MIN_LONG_VALUE_BYTES) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    maxLength = Math.max(maxLength, values.getEnd(row) - values.getStart(row));
                }
            }
        }
        return maxLength < MIN_LONG_VALUE_BYTES ? 0 : LONG_VALUE_COPY_COUNT * maxLength;
    }
}
