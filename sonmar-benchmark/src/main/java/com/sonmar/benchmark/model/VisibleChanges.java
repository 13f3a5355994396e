package com.sonmar.benchmark.model;

import java.util.BitSet;

/** The changes of a stream that a cut includes: all before {@code prefixEnd}, and those that {@code suffix} marks after it. */
record VisibleChanges(long prefixEnd, BitSet suffix) {
    boolean containsIndex(long index) {
        return index < prefixEnd || (index < getEndIndex() && suffix.get((int) (index - prefixEnd)));
    }

    long getEndIndex() {
        return prefixEnd + suffix.length();
    }
}
