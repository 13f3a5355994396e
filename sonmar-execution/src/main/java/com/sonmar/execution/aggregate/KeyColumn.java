package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;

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
            for (int row = 0; values.size() < groupCount; row++) {
                row = findRow(groups, row, values.size());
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
