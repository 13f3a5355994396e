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
    /** Holds {@code Long.MAX_VALUE - position}, so that zeroed memory means not superseded. */
    private final SpillableLongs marks;

    /** One bit for each row that has a mark, so that a scan reads only those. */
    private final SpillableLongs markedBits;

    private long firstPosition = Long.MAX_VALUE;

    public SupersessionMarks(long rowCount, SpillableMemory memory) {
        marks = memory.allocateLongs(rowCount);
        markedBits = memory.allocateLongs(Math.ceilDiv(rowCount, Long.SIZE));
    }

    /** Records that the change at {@code position} superseded {@code row}, unless an earlier one did. */
    public void mark(long row, long position) {
        if (position < getPosition(row)) {
            marks.setLong(row, Long.MAX_VALUE - position);
            markedBits.setLong(row / Long.SIZE, getMarkedBits(row) | 1L << row);
            firstPosition = Math.min(firstPosition, position);
        }
    }

    /**
     * Keeps those of the first {@code count} of {@code rows} that are not superseded before {@code endPosition}, and
     * returns how many they are. The rows are relative to {@code firstRow}.
     */
    public int retainVisible(long firstRow, int[] rows, int count, long endPosition) {
        if (firstPosition >= endPosition) {
            return count;
        }
        int visibleCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            rows[visibleCount] = row;
            visibleCount += getPosition(firstRow + row) >= endPosition ? 1 : 0;
        }
        return visibleCount;
    }

    /** Returns the word that has the bit of {@code row}. */
    long getMarkedBits(long row) {
        return markedBits.getLong(row / Long.SIZE);
    }

    /** Returns the position of the change that superseded {@code row}, or {@code Long.MAX_VALUE}. */
    public long getPosition(long row) {
        return Long.MAX_VALUE - marks.getLong(row);
    }
}
