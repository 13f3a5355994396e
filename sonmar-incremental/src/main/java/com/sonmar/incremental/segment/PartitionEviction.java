package com.sonmar.incremental.segment;

import com.sonmar.common.error.LocalDiskException;
import com.sonmar.incremental.request.Medium;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One pass that brings the partitions of {@code stores} within the budget, which changes and underestimated loads can exceed. Idle
 * partitions go first. Then the largest store's active ones move to the disk, or go if that has no room either.
 *
 * @param residentBytes the size of the partitions and changes in a medium
 */
record PartitionEviction(List<SegmentStore> stores, SegmentBudget budget, ToLongFunction<Medium> residentBytes) {
    /** A partition returns from the disk only if this part of the memory stays available, so that it does not move back at once. */
    static final double RETURN_MARGIN_FRACTION = 0.1;

    /** @param storeBytes 0 if the partition is idle */
    private record Candidate(SegmentStore store, Partition partition, long idleNanos, long storeBytes) {}

    /** Also frees the partitions that are idle for {@code idleTimeout}. Returns whether the memory is too small for the windows. */
    boolean evictPartitions(Duration idleTimeout) {
        long nowNanos = System.nanoTime();
        stores.forEach(store ->
                store.getPartitions().removePartitions(partition -> !partition.isUsedWithin(idleTimeout, nowNanos)));
        boolean isScarce = false;
        for (Medium medium : List.of(Medium.MEMORY, Medium.DISK)) {
            isScarce |= displaceExcess(medium, nowNanos);
        }
        return !returnWindows(nowNanos) || isScarce;
    }

    /** Frees idle partitions, in the order of their last use, while the memory has more than {@code limitBytes}. */
    void evictIdlePartitions(long limitBytes) {
        long excessBytes = residentBytes.applyAsLong(Medium.MEMORY) - limitBytes;
        if (excessBytes <= 0) {
            return;
        }
        for (Candidate victim : listCandidates(Medium.MEMORY, System.nanoTime())
                .filter(candidate -> candidate.storeBytes == 0)
                .sorted(Comparator.comparingLong(candidate -> -candidate.idleNanos))
                .toList()) {
            long byteCount = victim.partition.getSizeInBytes();
            if (excessBytes > 0 && byteCount > 0) {
                excessBytes -= byteCount;
                dropPartition(victim);
            }
        }
    }

    private static void dropPartition(Candidate victim) {
        victim.store.getLoader().recordDrop(victim.partition);
        victim.store
                .getPartitions()
                .removePartitions(partition -> partition.lastUseNanos() == victim.partition.lastUseNanos());
    }

    /** Returns whether it has displaced a partition of a window. */
    private boolean displaceExcess(Medium medium, long nowNanos) {
        long excessBytes = residentBytes.applyAsLong(medium) - budget.getLimitBytes(medium);
        if (excessBytes <= 0) {
            return false;
        }
        long availableDiskBytes = medium == Medium.DISK ? 0 : budget.computeAvailableBytes(Medium.DISK);
        boolean hasDisplacedWindow = false;
        for (Candidate victim : listCandidates(medium, nowNanos)
                .sorted(Comparator.comparing((Candidate candidate) -> candidate.storeBytes > 0)
                        .thenComparingLong(candidate -> -candidate.storeBytes)
                        .thenComparingLong(candidate -> -candidate.idleNanos))
                .toList()) {
            long byteCount = victim.partition.getSizeInBytes();
            if (excessBytes > 0 && byteCount > 0) {
                excessBytes -= byteCount;
                hasDisplacedWindow |= victim.store.isInWindow(victim.partition);
                if (victim.storeBytes > 0 && byteCount <= availableDiskBytes && tryMove(victim, Medium.DISK)) {
                    availableDiskBytes -= byteCount;
                } else {
                    dropPartition(victim);
                }
            }
        }
        return hasDisplacedWindow;
    }

    /** Moves the active partitions of windows back to the memory, newest first. Returns false if some stay on the disk. */
    private boolean returnWindows(long nowNanos) {
        List<Candidate> overflowed = listCandidates(Medium.DISK, nowNanos)
                .filter(candidate -> candidate.storeBytes > 0 && candidate.store.isInWindow(candidate.partition))
                .toList()
                .reversed();
        double availableBytes = budget.computeAvailableBytes(Medium.MEMORY)
                - RETURN_MARGIN_FRACTION * budget.getLimitBytes(Medium.MEMORY);
        for (Candidate candidate : overflowed) {
            availableBytes -= candidate.partition.getSizeInBytes();
            if (availableBytes < 0 || !tryMove(candidate, Medium.MEMORY)) {
                return false;
            }
        }
        return true;
    }

    private Stream<Candidate> listCandidates(Medium medium, long nowNanos) {
        return stores.stream().flatMap(store -> {
            List<Partition> partitions = store.getPartitions().getPartitions();
            long storeBytes =
                    partitions.stream().mapToLong(Partition::getSizeInBytes).sum();
            return partitions.stream()
                    .filter(partition -> partition.medium() == medium)
                    .map(partition -> new Candidate(
                            store,
                            partition,
                            nowNanos - partition.lastUseNanos().get(),
                            partition.isUsedWithin(Partition.ACTIVE_PERIOD, nowNanos) ? storeBytes : 0));
        });
    }

    /** Returns false if the disk fails. A fold may have replaced the partition, or may do so meanwhile, which the next pass corrects. */
    private static boolean tryMove(Candidate candidate, Medium medium) {
        PartitionMap partitions = candidate.store.getPartitions();
        try {
            for (Partition current : partitions.findPartitions(candidate.partition.getTimes())) {
                Partition copy = current.copyTo(
                        medium, candidate.store.getSource().getContext().memory());
                partitions.replacePartitions(List.of(new PartitionMap.Replacement(List.of(current), List.of(copy))));
            }
            return true;
        } catch (LocalDiskException _) {
            return false;
        }
    }
}
