package com.sonmar.benchmark.load;

/** One of {@code count} load generators that share a workload; {@code index} counts from 0. */
public record LoadPart(int index, int count, boolean sendsChanges) {
    public static final LoadPart WHOLE = new LoadPart(0, 1, true);

    /** Returns this part's share of {@code totalCount}. The shares of all parts add up to it. */
    public int getShare(int totalCount) {
        return (totalCount + count - 1 - index) / count;
    }
}
