package com.sonmar.benchmark.data;

/**
 * Orders, numbered from 0 in order of creation; the first {@code historyCount} are imported. Half of the changes insert
 * an order, 45% replace one and 5% delete one. A fifth of the replacements and deletes are of imported orders.
 *
 * @param recentCount how many of the imported orders were created at the live rate just before {@code startMicros}
 */
public record OrderStream(
        long seed, long historyCount, long recentCount, long historyEndMicros, long startMicros, double rowsPerSecond)
        implements ChangeStream {
    /** The version of an imported row. Any other version is 1 more than the index of the change that wrote it. */
    public static final int IMPORTED_VERSION = 0;

    private static final long HISTORY_DURATION = 30 * Micros.DAY;
    private static final int DELETE_PERIOD = 10;
    private static final int IMPORTED_KEY_PERIOD = 5;

    @Override
    public Table getTable() {
        return Table.ORDERS;
    }

    @Override
    public double getRowsPerSecond() {
        return rowsPerSecond;
    }

    @Override
    public long getKey(long index) {
        long newestKey = historyCount + index / 2;
        if (index % 2 == 0) {
            return newestKey;
        }
        long bits = RowRandom.getBits(seed + 2, index);
        long ageBits = RowRandom.getBits(bits, 0);
        return RowRandom.getUniform(bits, IMPORTED_KEY_PERIOD) == 0
                ? historyCount - 1 - RowRandom.getSkewed(ageBits, historyCount)
                : newestKey - RowRandom.getSkewed(ageBits, index / 2 + 1);
    }

    @Override
    public void appendChange(Rows rows, long index) {
        appendVersion(rows, getKey(index), index + 1);
        if (isDelete(index)) {
            rows.markDelete(rows.getRowCount() - 1);
        }
    }

    public boolean isDelete(long index) {
        return index % 2 == 1 && RowRandom.getUniform(RowRandom.getBits(seed + 3, index), DELETE_PERIOD) == 0;
    }

    /** Returns the exclusive upper bound of the keys after {@code changeCount} changes. */
    public long getKeyBound(long changeCount) {
        return historyCount + (changeCount + 1) / 2;
    }

    public void appendVersion(Rows rows, long key, long version) {
        Retail.appendOrder(rows, seed, key, version, getCreationTime(key));
    }

    /** Returns {@code created_at}, which does not decrease with {@code key}. */
    public long getCreationTime(long key) {
        long oldCount = historyCount - recentCount;
        return key < oldCount
                ? historyEndMicros + (long) ((key - oldCount) * ((double) HISTORY_DURATION / oldCount))
                : startMicros + (long) ((key - historyCount) * (2 * Micros.SECOND / rowsPerSecond));
    }
}
