package com.sonmar.log;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.IntStream;

/** Compares lists with one position for each data shard. Cuts are totally ordered, in the order of their sums. */
public final class ShardPositions {
    private ShardPositions() {}

    public static boolean isAtLeast(List<Long> positions, List<Long> minPositions) {
        return IntStream.range(0, positions.size()).allMatch(shard -> positions.get(shard) >= minPositions.get(shard));
    }

    public static long getSum(List<Long> positions) {
        return positions.stream().mapToLong(Long::longValue).sum();
    }

    public static List<Long> getMin(List<Long> first, List<Long> second) {
        return Streams.zip(first.stream(), second.stream(), Long::min).toList();
    }

    public static List<Long> getMax(List<Long> first, List<Long> second) {
        return Streams.zip(first.stream(), second.stream(), Long::max).toList();
    }
}
