package com.sonmar.keyed;

import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;

/**
 * For each row of a tail chunk, the log position of the first change that replaced or deleted it. A
 * row is visible at a cut unless its mark is before the cut's end position, so one set of marks serves every cut.
 *
 * <p>One thread writes at a time. A reader sees the marks of every position that was published to it.
 */
public final class SupersessionMarks {
    /** The marks have this size until a later row is marked, because a worker may have thousands of small tails. */
    private static final int SMALL_ROW_COUNT = 256;

    private static final MarkArrays NO_MARKS = new MarkArrays(SpillableLongs.EMPTY, SpillableLongs.EMPTY);

    private final long rowCount;
    private final SpillableMemory memory;
    private volatile MarkArrays arrays = NO_MARKS;
    private long firstPosition = Long.MAX_VALUE;

    /**
     * The rows after their ends have no mark.
     *
     * @param marks holds {@code Long.MAX_VALUE - position}, so that zero means not superseded
     * @param markedBits one bit for each row that has a mark, so that a scan reads only those
     */
    private record MarkArrays(SpillableLongs marks, SpillableLongs markedBits) {
        long getPosition(long row) {
            return row < marks.getLength() ? Long.MAX_VALUE - marks.getLong(row) : Long.MAX_VALUE;
        }

        void setPosition(long row, long position) {
            marks.setLong(row, Long.MAX_VALUE - position);
            markedBits.setLong(row / Long.SIZE, markedBits.getLong(row / Long.SIZE) | 1L << row);
        }
    }

    public SupersessionMarks(long rowCount, SpillableMemory memory) {
        this.rowCount = rowCount;
        this.memory = memory;
    }

    /** Records that the change at {@code position} superseded {@code row}, unless an earlier one did. */
    public void mark(long row, long position) {
        if (position < getPosition(row)) {
            if (row >= arrays.marks.getLength()) {
                growArrays(row < SMALL_ROW_COUNT ? SMALL_ROW_COUNT : rowCount);
            }
            arrays.setPosition(row, position);
            firstPosition = Math.min(firstPosition, position);
        }
    }

    private void growArrays(long length) {
        MarkArrays grown =
                new MarkArrays(memory.allocateLongs(length), memory.allocateLongs(Math.ceilDiv(length, Long.SIZE)));
        for (long row = 0; row < arrays.marks.getLength(); row++) {
            if (getPosition(row) != Long.MAX_VALUE) {
                grown.setPosition(row, getPosition(row));
            }
        }
        arrays = grown;
    }

    /**
     * Keeps those of the first {@code count} of {@code rows} that are not superseded before {@code endPosition}, and
     * returns how many they are. The rows are relative to {@code firstRow}.
     */
    public int retainVisible(long firstRow, int[] rows, int count, long endPosition) {
        if (firstPosition >= endPosition) {
            return count;
        }
        MarkArrays current = arrays;
        int visibleCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            rows[visibleCount] = row;
            visibleCount += current.getPosition(firstRow + row) >= endPosition ? 1 : 0;
        }
        return visibleCount;
    }

    /** Returns the word that has the bit of {@code row}. */
    long getMarkedBits(long row) {
        SpillableLongs markedBits = arrays.markedBits;
        return row / Long.SIZE < markedBits.getLength() ? markedBits.getLong(row / Long.SIZE) : 0;
    }

    /** Returns the position of the change that superseded {@code row}, or {@code Long.MAX_VALUE}. */
    public long getPosition(long row) {
        return arrays.getPosition(row);
    }
}
