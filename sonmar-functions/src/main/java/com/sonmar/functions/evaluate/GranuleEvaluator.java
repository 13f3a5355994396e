package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.time.SqlTimeZone;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression of one timestamp column once for each granule that the rows use. Neighboring rows
 * of a log or a sorted file are close in time, so truncation and zone conversion then cost one comparison a row.
 *
 * @param granuleMicros as {@link TimeGranules#findGranuleMicros} returns it
 * @param evaluator reads the column at index 0
 */
record GranuleEvaluator(int columnIndex, long granuleMicros, Evaluator evaluator) implements Evaluator {
    private static final int SLOT_COUNT = 256;

    @Override
    public Vector evaluate(Batch batch, int @Nullable [] rows, int count) {
        LongVector column = (LongVector) batch.getColumn(columnIndex);
        LongVector times = rows == null ? column : column.select(rows, count, SharedArrays.getPool());
        if (count < SLOT_COUNT || times.nulls() != null) {
            return evaluator.evaluate(Batch.of(times));
        }
        Runs runs = new Runs();
        return runs.addRows(times.values(), count, granuleMicros)
                ? runs.expandResults(evaluator.evaluate(Batch.of(runs.distinctTimes.build())), count)
                : evaluator.evaluate(Batch.of(times));
    }

    /** Runs of consecutive rows in one granule, each with the index of its granule in {@link #distinctTimes}. */
    private static final class Runs {
        private final VectorBuilder distinctTimes = new VectorBuilder(DataType.BIGINT, 0);
        private final long[] slotStarts = new long[SLOT_COUNT];
        private final int[] slotEntries = new int[SLOT_COUNT];
        private int[] ends = new int[16];
        private int[] entries = new int[16];
        private int runCount;

        /** Returns false if too few rows share their granule. */
        boolean addRows(long[] times, int count, long granuleMicros) {
            for (int row = 0; row < count; ) {
                long time = times[row++];
                long granule = time / granuleMicros;
                long start = granule * granuleMicros;
                long end = start + granuleMicros;
                int entry = distinctTimes.size();
                if (time >= SqlTimeZone.ALIGNMENT_START && time < Math.min(end, TimeGranules.MAX_TIME)) {
                    int slot = (int) granule & (SLOT_COUNT - 1);
                    entry = slotStarts[slot] == start ? slotEntries[slot] : entry;
                    slotStarts[slot] = start;
                    slotEntries[slot] = entry;
                    row = findRunEnd(times, row, count, start, end - start);
                }
                if (entry == distinctTimes.size()) {
                    distinctTimes.appendLong(time);
                    if (entry > SLOT_COUNT + row / 4) {
                        return false;
                    }
                }
                appendRun(row, entry);
            }
            return true;
        }

        Vector expandResults(Vector results, int count) {
            if (results instanceof LongVector longs && longs.nulls() == null) {
                long[] values = SharedArrays.getPool().takeLongs(count);
                for (int run = 0; run < runCount; run++) {
                    Arrays.fill(values, run == 0 ? 0 : ends[run - 1], ends[run], longs.values()[entries[run]]);
                }
                return new LongVector(values, null, count);
            }
            int[] indexes = SharedArrays.getPool().takeInts(count);
            for (int run = 0; run < runCount; run++) {
                Arrays.fill(indexes, run == 0 ? 0 : ends[run - 1], ends[run], entries[run]);
            }
            return Selections.expandEntries(results, indexes, count);
        }

        private static int findRunEnd(long[] times, int firstRow, int count, long start, long length) {
            for (int row = firstRow; row < count; row++) {
                if (Long.compareUnsigned(times[row] - start, length) >= 0) {
                    return row;
                }
            }
            return count;
        }

        private void appendRun(int end, int entry) {
            if (runCount == ends.length) {
                ends = Arrays.copyOf(ends, 4 * runCount);
                entries = Arrays.copyOf(entries, 4 * runCount);
            }
            ends[runCount] = end;
            entries[runCount++] = entry;
        }
    }
}
