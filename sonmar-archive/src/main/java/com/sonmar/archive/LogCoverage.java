package com.sonmar.archive;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The prefix of the log that a snapshot holds. It always ends at entry boundaries.
 *
 * @param positions the exclusive end in each shard
 * @param offsets the exclusive end in each bucket, which those positions determine; nobody changes the array
 */
public record LogCoverage(List<Long> positions, long[] offsets) {
    public boolean hasRows() {
        return Arrays.stream(offsets).anyMatch(offset -> offset > 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LogCoverage that
                && positions.equals(that.positions)
                && Arrays.equals(offsets, that.offsets);
    }

    @Override
    public int hashCode() {
        return positions.hashCode();
    }
}
