package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.LongVector;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusteredOrderTest {
    private static final int STORE = 0;
    private static final int REGION = 1;

    private final Random random = new Random(1);
    private final long[] stores = random.doubles(50_000)
            .mapToLong(fraction -> (long) Math.pow(1000, fraction))
            .toArray();
    private final long[] regions = Arrays.stream(stores).map(store -> store % 8).toArray();
    private final ClusteredOrder order = new ClusteredOrder(STORE, LongVector.of(stores), new int[stores.length + 1]);

    @Test
    void bothDirectoriesFindEveryRowOfAKeyAndFewOthers() {
        // One row contradicts its store's region.
        regions[7]++;

        assertThat(order.tryOrderRuns(REGION, LongVector.of(regions))).isTrue();

        assertThat(Arrays.stream(computeTargetRows()).sorted().toArray())
                .isEqualTo(IntStream.range(0, stores.length).toArray());
        for (long key = 0; key < 1000; key += 1 + key / 10) {
            checkLookup(order.getDirectories().getFirst(), stores, key, key + key / 100, 128);
        }
        for (long key = 0; key <= 8; key++) {
            checkLookup(order.getDirectories().getLast(), regions, key, key, stores.length / 2);
        }
    }

    @Test
    void independentColumnDoesNotOrderTheRuns() {
        assertThat(order.tryOrderRuns(
                        REGION, LongVector.of(random.longs(stores.length, 0, 5).toArray())))
                .isFalse();
        assertThat(order.getDirectories()).hasSize(1);
    }

    private int[] computeTargetRows() {
        int[] targetRows = new int[stores.length];
        order.computeTargetRows(targetRows);
        return targetRows;
    }

    private void checkLookup(RunDirectory directory, long[] keys, long low, long high, int maxExtraCount) {
        int[] ranges = directory.findRowRanges(new ClusterKeys(new long[] {low}, new long[] {high}));
        int[] targetRows = computeTargetRows();
        long[] reordered = new long[keys.length];
        IntStream.range(0, keys.length).forEach(row -> reordered[targetRows[row]] = keys[row]);
        long[] found = IntStream.range(0, ranges.length / 2)
                .flatMap(range -> IntStream.range(ranges[2 * range], ranges[2 * range + 1]))
                .mapToLong(row -> reordered[row])
                .toArray();
        long expectedCount =
                Arrays.stream(keys).filter(key -> key >= low && key <= high).count();

        assertThat(ranges).isSorted();
        assertThat(Arrays.stream(found).filter(key -> key >= low && key <= high).count())
                .isEqualTo(expectedCount);
        assertThat(found.length - expectedCount).isLessThanOrEqualTo(maxExtraCount);
    }
}
