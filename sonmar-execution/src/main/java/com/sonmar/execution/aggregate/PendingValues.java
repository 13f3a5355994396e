package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import java.util.Arrays;

/** Collects the longs or doubles of many batches and sorts them by group, so that a group's state misses the cache once for all. */
final class PendingValues {
    private int[] groups = {};
    private long[] bits = {};
    private int rowCount;
    private boolean hasDoubles;

    static boolean isSupported(Vector values) {
        return values instanceof LongVector || values instanceof DoubleVector;
    }

    int getRowCount() {
        return rowCount;
    }

    void addValues(int[] rowGroups, Vector values) {
        int count = values.size();
        if (rowCount + count > groups.length) {
            groups = Arrays.copyOf(groups, Math.max(rowCount + count, 2 * rowCount));
            bits = Arrays.copyOf(bits, groups.length);
        }
        System.arraycopy(rowGroups, 0, groups, rowCount, count);
        if (values instanceof DoubleVector doubles) {
            hasDoubles = true;
            for (int row = 0; row < count; row++) {
                bits[rowCount + row] = Double.doubleToRawLongBits(doubles.values()[row]);
            }
        } else {
            System.arraycopy(((LongVector) values).values(), 0, bits, rowCount, count);
        }
        rowCount += count;
    }

    /** Passes each group's values to {@code consumer}, and removes them. */
    void flushValues(int groupCount, RowGroups.RangeConsumer consumer) {
        int[] positions = new int[groupCount + 1];
        for (int row = 0; row < rowCount; row++) {
            positions[groups[row] + 1]++;
        }
        for (int group = 0; group < groupCount; group++) {
            positions[group + 1] += positions[group];
        }
        Vector sorted = sortValues(positions);
        rowCount = 0;
        for (int group = 0; group < groupCount; group++) {
            int start = group == 0 ? 0 : positions[group - 1];
            if (start < positions[group]) {
                consumer.acceptRange(group, sorted, start, positions[group]);
            }
        }
    }

    /** Moves each group's element of {@code positions} from the start of its values to their end. */
    private Vector sortValues(int[] positions) {
        if (hasDoubles) {
            double[] sorted = new double[rowCount];
            for (int row = 0; row < rowCount; row++) {
                sorted[positions[groups[row]]++] = Double.longBitsToDouble(bits[row]);
            }
            return new DoubleVector(sorted, null, rowCount);
        }
        long[] sorted = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            sorted[positions[groups[row]]++] = bits[row];
        }
        return LongVector.of(sorted);
    }
}
