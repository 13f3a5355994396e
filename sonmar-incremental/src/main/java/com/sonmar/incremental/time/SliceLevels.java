package com.sonmar.incremental.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The hierarchy of aligned slices in which partial aggregates are kept. Each length divides the next. */
public final class SliceLevels {
    public static final long SECOND = 1_000_000;
    /** The longest slice that holds the newest rows. Longer ones are merged from these once they have passed. */
    public static final long HEAD_LENGTH = 5 * SECOND;

    private static final long DAY = 86_400 * SECOND;
    private static final long[] LENGTHS = {
        SECOND / 8, SECOND, HEAD_LENGTH, 30 * SECOND, 300 * SECOND, 3600 * SECOND, DAY, 16 * DAY, 256 * DAY, 4096 * DAY
    };

    private SliceLevels() {}

    public static long getFinestLength() {
        return LENGTHS[0];
    }

    /** Returns the next shorter length, or 0 if {@code length} is the finest or is not a level. */
    public static long getChildLength(long length) {
        int level = Arrays.binarySearch(LENGTHS, length);
        return level > 0 ? LENGTHS[level - 1] : 0;
    }

    /** Returns the children of a slice that is longer than {@link #HEAD_LENGTH} and aligned to a level; other slices have none. */
    public static List<Slice> listChildren(Slice slice) {
        long childLength = getChildLength(slice.getLength());
        return childLength >= HEAD_LENGTH ? slice.divide(childLength) : List.of();
    }

    /** Returns the next longer length, or 0 if {@code length} is the longest or is not a level. */
    public static long getParentLength(long length) {
        int level = Arrays.binarySearch(LENGTHS, length);
        return level >= 0 && level < LENGTHS.length - 1 ? LENGTHS[level + 1] : 0;
    }

    /**
     * Covers a segment exactly, in order, with few slices. A slice shorter than {@code minLength} is an edge, which is
     * read from rows; an unbounded end is one slice; all others are aligned to a level.
     *
     * @param headTime about the time of the rows that are arriving now
     */
    public static List<Slice> coverSegment(Slice segment, long minLength, long headTime) {
        if (segment.start() == Slice.NULL_TIME) {
            return List.of(segment);
        }
        List<Slice> slices = new ArrayList<>();
        Slice head = Slice.enclose(headTime, HEAD_LENGTH);
        long start = segment.start();
        if (start == Slice.MIN_TIME) {
            start = Slice.enclose(Math.min(segment.end(), head.start()), DAY).start();
            slices.add(new Slice(Slice.MIN_TIME, start));
        }
        long end = segment.end() < Slice.MAX_TIME
                ? segment.end()
                : Math.max(head.end(), Slice.enclose(start - 1, HEAD_LENGTH).end());
        coverRange(start, Math.min(end, head.start()), minLength, slices);
        coverRange(Math.max(start, head.start()), Math.min(end, head.end()), minLength, slices);
        coverRange(Math.max(start, head.end()), end, minLength, slices);
        if (segment.end() == Slice.MAX_TIME) {
            slices.add(new Slice(end, Slice.MAX_TIME));
        }
        return slices;
    }

    /** Covers a bounded range as {@link #coverSegment} does, without regard to the head. */
    public static List<Slice> coverRange(Slice range, long minLength) {
        List<Slice> slices = new ArrayList<>();
        coverRange(range.start(), range.end(), minLength, slices);
        return slices;
    }

    private static void coverRange(long start, long end, long minLength, List<Slice> slices) {
        for (long time = start; time < end; time = slices.getLast().end()) {
            long sliceEnd = Math.min(end, Slice.enclose(time, minLength).end());
            for (long length : LENGTHS) {
                if (length > minLength && Math.floorMod(time, length) == 0 && end - time >= length) {
                    sliceEnd = time + length;
                }
            }
            slices.add(new Slice(time, sliceEnd));
        }
    }
}
