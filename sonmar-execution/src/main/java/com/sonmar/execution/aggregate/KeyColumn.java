package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.sort.RowComparator;
import com.sonmar.execution.sort.RowSorter;
import java.util.List;

/** The value of one key column for each group. */
interface KeyColumn {
    static KeyColumn create(DataType type) {
        return switch (type.getRepresentation()) {
            case LONG, BYTES -> new FirstValue(type);
            case DOUBLE, OBJECT -> new LeastValue(Accumulators.createExtremum(type, AggregateFunction.MIN));
        };
    }

    /** Records the keys of rows, among which new groups first appear in ascending order. */
    void addKeys(int[] groups, Vector keys, int groupCount);

    /** Returns true only if each row's key is that of its group. */
    default boolean matchesKeys(int[] groups, Vector keys) {
        return false;
    }

    Vector buildKeys();

    long getSizeInBytes();

    /** For types whose equal values are identical. */
    final class FirstValue implements KeyColumn {
        private final VectorBuilder values;

        private FirstValue(DataType type) {
            values = new VectorBuilder(type, 0);
        }

        @Override
        public void addKeys(int[] groups, Vector keys, int groupCount) {
            if (keys instanceof LongVector longs && longs.nulls() == null) {
                values.appendFirstLongs(longs.values(), groups, groupCount);
                return;
            }
            GrowthLimit limit = new GrowthLimit(keys.size(), List.of(keys));
            long addedBytes = 0;
            for (int row = 0; values.size() < groupCount; row++) {
                row = findRow(groups, row, values.size());
                if (keys instanceof DictionaryVector strings) {
                    addedBytes += strings.getEnd(row) - strings.getStart(row);
                    limit.checkSize(addedBytes);
                }
                values.appendRow(keys, row);
            }
        }

        @Override
        public Vector buildKeys() {
            return values.build();
        }

        @Override
        public long getSizeInBytes() {
            return values.build().getSizeInBytes();
        }

        @Override
        public boolean matchesKeys(int[] groups, Vector keys) {
            RowComparator comparator =
                    RowComparator.create(Batch.of(keys), Batch.of(values.build()), RowSorter.createAscendingKeys(1));
            for (int row = 0; row < keys.size(); row++) {
                if (comparator.compareRows(row, groups[row]) != 0) {
                    return false;
                }
            }
            return true;
        }

        private static int findRow(int[] groups, int firstRow, int group) {
            int row = firstRow;
            while (row < groups.length && groups[row] != group) {
                row++;
            }
            return row;
        }
    }

    /** For types whose equal values can differ, such as 1.0 and 1.00: the minimum does not depend on the row order. */
    record LeastValue(Accumulator minimums) implements KeyColumn {
        @Override
        public void addKeys(int[] groups, Vector keys, int groupCount) {
            minimums.setGroupCount(groupCount);
            minimums.mergeStates(groups, Batch.of(keys), 0);
        }

        @Override
        public Vector buildKeys() {
            return minimums.getResults();
        }

        @Override
        public long getSizeInBytes() {
            return minimums.getSizeInBytes();
        }
    }
}
