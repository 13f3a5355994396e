package com.sonmar.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HeapRoleTest {
    private static final long[] HEAP_SIZES = {256L << 20, 1L << 30, 31L << 30};

    @Test
    void eachBufferBelongsToARole() {
        assertThat(Arrays.stream(HeapRole.values())
                        .flatMap(role -> role.buffers.stream())
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(listLimits(HeapLimit.Kind.BUFFER));
    }

    /** Fills every cache, and then every account until it refuses. The last accounts find the heap exhausted, and claim their minimums. */
    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "WORKER", "SCANNER", "TIERING"})
    void accountsCachesAndBuffersFitTheHeapTogether(HeapRole role) {
        for (long heapBytes : HEAP_SIZES) {
            MemoryTree tree = createTree(role, heapBytes);
            List<AtomicLong> caches = new ArrayList<>();
            for (HeapLimit limit : listLimits(HeapLimit.Kind.CACHE)) {
                long maxBytes = tree.getShareBytes(limit.peakFraction);
                caches.add(tree.getCaches()
                        .registerCache(new AtomicLong(maxBytes), maxBytes, AtomicLong::get, AtomicLong::set));
            }
            long stepBytes = heapBytes / 1000;
            while (!tree.isExhausted(stepBytes)) {
                tree.getAccount(MemoryUse.WRITES).addBytes(stepBytes);
            }
            for (MemoryUse use : MemoryUse.values()) {
                while (tree.getAccount(use).tryAddBytes(stepBytes)) {
                    tree.getCaches().resizeCaches();
                }
            }

            double bufferBytes = role.buffers.stream()
                    .filter(buffer -> buffer != HeapLimit.CACHE_MINIMUMS)
                    .mapToDouble(buffer -> buffer.peakFraction * heapBytes)
                    .sum();
            long cacheBytes = caches.stream().mapToLong(AtomicLong::get).sum();
            assertThat(tree.getUsedBytes() + cacheBytes + bufferBytes)
                    .as("the sum on a heap of %d bytes", heapBytes)
                    .isLessThanOrEqualTo(heapBytes - MemoryTree.IDLE_BYTES);
        }
    }

    /** A log node has no accounts. */
    @Test
    void buffersOfALogNodeFitItsHeap() {
        assertThat(HeapRole.LOG.getBufferFraction()).isLessThan(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "WORKER", "SCANNER", "TIERING"})
    void idleNodeAdmitsTheLargestRequestOfEachAccount(HeapRole role) {
        for (long heapBytes : HEAP_SIZES) {
            MemoryTree tree = createTree(role, heapBytes);
            for (MemoryUse use : MemoryUse.values()) {
                assertThat(tree.isExhausted(tree.getAccount(use).getMaxRequestBytes()))
                        .as("%s on a heap of %d bytes", use, heapBytes)
                        .isFalse();
            }
        }
    }

    private static MemoryTree createTree(HeapRole role, long heapBytes) {
        MemoryTree tree = new MemoryTree(heapBytes);
        tree.setRole(role);
        return tree;
    }

    private static List<HeapLimit> listLimits(HeapLimit.Kind kind) {
        return Arrays.stream(HeapLimit.values())
                .filter(limit -> limit.kind == kind)
                .toList();
    }
}
