package com.sonmar.execution.fragment;

/** The visible rows that a scan read from each tier: after pruning files and their parts, and before filtering. */
public record ReadCounts(long archiveRowCount, long tailRowCount) {
    public static final ReadCounts NONE = new ReadCounts(0, 0);

    public ReadCounts add(ReadCounts other) {
        return new ReadCounts(archiveRowCount + other.archiveRowCount, tailRowCount + other.tailRowCount);
    }
}
