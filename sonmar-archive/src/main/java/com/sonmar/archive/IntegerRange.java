package com.sonmar.archive;

/** The values from {@code min} to {@code max}, both inclusive. */
public record IntegerRange(long min, long max) {
    /** Its {@code min} sorts after that of every other range. */
    public static final IntegerRange EMPTY = new IntegerRange(Long.MAX_VALUE, Long.MIN_VALUE);

    public IntegerRange merge(IntegerRange other) {
        return new IntegerRange(Math.min(min, other.min), Math.max(max, other.max));
    }
}
