package com.sonmar.incremental.request;

import com.google.common.primitives.Longs;
import com.sonmar.union.LogRange;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** An exclusive end in each shard of the log. Nobody changes the array. */
public record Positions(long[] values) {
    public static Positions of(List<Long> positions) {
        return new Positions(Longs.toArray(positions));
    }

    public List<Long> toList() {
        return Longs.asList(values);
    }

    public boolean isAtOrBefore(Positions other) {
        for (int shard = 0; shard < values.length; shard++) {
            if (values[shard] > other.values[shard]) {
                return false;
            }
        }
        return true;
    }

    public Positions min(Positions other) {
        return combine(other, Math::min);
    }

    public Positions max(Positions other) {
        return combine(other, Math::max);
    }

    /** Returns the nonempty ranges of {@code shards} from these positions to {@code end}. */
    public List<LogRange> listRanges(Positions end, List<Integer> shards) {
        return shards.stream()
                .filter(shard -> values[shard] < end.values[shard])
                .map(shard -> new LogRange(shard, values[shard], end.values[shard]))
                .toList();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Positions that && Arrays.equals(values, that.values);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(values);
    }

    @Override
    public String toString() {
        return Arrays.toString(values);
    }

    private Positions combine(Positions other, LongBinaryOperator operator) {
        long[] combined = new long[values.length];
        Arrays.setAll(combined, shard -> operator.applyAsLong(values[shard], other.values[shard]));
        return new Positions(combined);
    }
}
