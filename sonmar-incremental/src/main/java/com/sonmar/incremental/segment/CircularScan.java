package com.sonmar.incremental.segment;

import java.util.Comparator;

/**
 * Orders the tasks of concurrent long jobs by the time of their segments, so that the jobs read each segment together and share its
 * {@link ColumnIndexes}. A job starts after the segment that is being read, and reads the earlier ones in the next cycle. Thread-safe.
 */
final class CircularScan {
    private Position current = Position.FIRST;

    record Position(long cycle, long time) implements Comparable<Position> {
        static final Position FIRST = new Position(0, Long.MIN_VALUE);

        private static final Comparator<Position> ORDER =
                Comparator.comparingLong(Position::cycle).thenComparingLong(Position::time);

        @Override
        public int compareTo(Position other) {
            return ORDER.compare(this, other);
        }
    }

    /** Returns the next position at which the scan reaches {@code time}. */
    synchronized Position findNextPosition(long time) {
        return new Position(time > current.time ? current.cycle : current.cycle + 1, time);
    }

    /** Records that a task at {@code position} has started. */
    synchronized void advanceTo(Position position) {
        current = position.compareTo(current) > 0 ? position : current;
    }
}
