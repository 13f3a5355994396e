package com.sonmar.common.memory;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The free list of a best-fit allocator: half-open address ranges, aligned to 8 bytes. Adjacent ones coalesce. Not thread-safe. */
final class FreeRanges {
    private final RangeSet<Long> ranges = TreeRangeSet.create();
    private final NavigableSet<Range<Long>> rangesBySize =
            new TreeSet<>(Comparator.comparingLong(FreeRanges::getSize).thenComparing(Range::lowerEndpoint));

    static Range<Long> toAlignedRange(long address, long byteCount) {
        checkArgument(byteCount > 0, "byteCount is %s", byteCount);
        return Range.closedOpen(address, address + Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES);
    }

    static long getSize(Range<Long> range) {
        return range.upperEndpoint() - range.lowerEndpoint();
    }

    /** Passes {@code range} to {@code release} once the segment, its slices and its buffers are unreachable. */
    @SuppressWarnings("restricted")
    static MemorySegment createSegment(Range<Long> range, long byteCount, Consumer<Range<Long>> release) {
        return MemorySegment.ofAddress(range.lowerEndpoint())
                .reinterpret(byteCount, Arena.ofAuto(), _ -> release.accept(range));
    }

    /** Removes {@code byteCount} bytes from the smallest range that has them, and returns null if none does. */
    @Nullable
    Range<Long> takeBestFit(long byteCount) {
        Range<Long> bestFit = rangesBySize.ceiling(toAlignedRange(0, byteCount));
        if (bestFit == null) {
            return null;
        }
        Range<Long> taken = toAlignedRange(bestFit.lowerEndpoint(), byteCount);
        removeRange(bestFit);
        if (!taken.equals(bestFit)) {
            addRange(Range.closedOpen(taken.upperEndpoint(), bestFit.upperEndpoint()));
        }
        return taken;
    }

    /** Returns {@code range} coalesced with its neighbors. */
    Range<Long> addRange(Range<Long> range) {
        Stream.of(range.lowerEndpoint() - 1, range.upperEndpoint())
                .map(ranges::rangeContaining)
                .filter(Objects::nonNull)
                .forEach(rangesBySize::remove);
        ranges.add(range);
        Range<Long> coalesced = requireNonNull(ranges.rangeContaining(range.lowerEndpoint()));
        rangesBySize.add(coalesced);
        return coalesced;
    }

    /** {@code range} is one of {@link #getRanges}. */
    void removeRange(Range<Long> range) {
        ranges.remove(range);
        rangesBySize.remove(range);
    }

    Set<Range<Long>> getRanges() {
        return Collections.unmodifiableSet(rangesBySize);
    }
}
