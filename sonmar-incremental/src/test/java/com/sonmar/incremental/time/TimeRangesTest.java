package com.sonmar.incremental.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the set operations with those of a bit set. */
class TimeRangesTest {
    private static final int TIME_COUNT = 24;

    @Test
    void operationsEqualThoseOfBitSets() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            int left = random.nextInt(1 << TIME_COUNT);
            int right = random.nextInt(1 << TIME_COUNT);
            int min = random.nextInt(TIME_COUNT);
            int max = min + random.nextInt(4);
            int span = (2 << max) - (1 << min);

            assertThat(toRanges(left).unite(toRanges(right))).isEqualTo(toRanges(left | right));
            assertThat(toRanges(left).intersect(toRanges(right))).isEqualTo(toRanges(left & right));
            assertThat(toRanges(left).subtract(toRanges(right))).isEqualTo(toRanges(left & ~right));
            assertThat(toRanges(left).getLength()).isEqualTo(Integer.bitCount(left));
            assertThat(toRanges(left).overlaps(min, max)).isEqualTo((left & span) != 0);
            assertThat(toRanges(left).encloses(min, max)).isEqualTo((left & span) == span);
        }
    }

    @Test
    void alignmentNeitherAddsNorRemovesNull() {
        assertThat(TimeRanges.NULLS.alignOutward(10)).isEqualTo(TimeRanges.NULLS);
        assertThat(TimeRanges.ALL.alignOutward(10)).isEqualTo(TimeRanges.ALL);
        assertThat(TimeRanges.of(TimeRanges.MIN_TIME, -15).alignOutward(10))
                .isEqualTo(TimeRanges.of(TimeRanges.MIN_TIME, -10));
    }

    private static TimeRanges toRanges(int bits) {
        TimeRanges.Builder ranges = new TimeRanges.Builder();
        BitSet.valueOf(new long[] {bits}).stream().forEach(time -> ranges.addRange(time, time + 1L));
        return ranges.build();
    }
}
