package com.sonmar.benchmark.data;

/** Live events, of which 1% are a minute to two days late. */
public record EventStream(long seed, long firstEventId, long startMicros, double rowsPerSecond)
        implements ChangeStream {
    private static final int LATE_EVENT_PERIOD = 100;
    private static final long MAX_DELAY = 2 * Micros.DAY;

    @Override
    public Table getTable() {
        return Table.EVENTS;
    }

    @Override
    public double getRowsPerSecond() {
        return rowsPerSecond;
    }

    @Override
    public long getKey(long index) {
        return firstEventId + index;
    }

    @Override
    public void appendChange(Rows rows, long index) {
        long time = getDueTime(index);
        long bits = RowRandom.getBits(seed + 1, index);
        if (RowRandom.getUniform(bits, LATE_EVENT_PERIOD) == 0) {
            long delayBits = RowRandom.getBits(bits, 0);
            time -= Micros.MINUTE + RowRandom.getSkewed(Math.unsignedMultiplyHigh(delayBits, delayBits), MAX_DELAY);
        }
        Retail.appendEvent(rows, seed, getKey(index), time);
    }

    private long getDueTime(long index) {
        return startMicros + (long) (index * (Micros.SECOND / rowsPerSecond));
    }
}
