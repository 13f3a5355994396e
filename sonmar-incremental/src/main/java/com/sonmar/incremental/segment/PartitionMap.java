package com.sonmar.incremental.segment;

import com.sonmar.common.batch.BinarySearch;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The disjoint partitions of a segment store. Readers take no lock. Thread-safe. */
final class PartitionMap {
    private volatile List<Partition> partitions = List.of();

    /** Says that {@code replacements} have the rows of {@code replaced}. */
    record Replacement(List<Partition> replaced, List<Partition> replacements) {}

    /** Returns the partitions in order of time. */
    List<Partition> getPartitions() {
        return partitions;
    }

    /** Returns the partitions that overlap {@code times}, in order. */
    List<Partition> findPartitions(TimeRanges times) {
        List<Partition> all = partitions;
        List<Partition> found = new ArrayList<>();
        int index = 0;
        for (int range = 0; range < times.getRangeCount(); range++) {
            long start = times.getStart(range);
            index = BinarySearch.findPartitionPoint(
                    index, all.size(), candidate -> all.get(candidate).end() <= start);
            for (; index < all.size() && all.get(index).start() < times.getEnd(range); index++) {
                found.add(all.get(index));
            }
        }
        return found;
    }

    /** Like {@link #findPartitions(TimeRanges)}, for those that have {@code columns}. */
    List<Partition> findPartitions(TimeRanges times, List<Integer> columns) {
        List<Partition> found = findPartitions(times);
        List<Integer> sufficientColumns = columns;
        List<Partition> usable = new ArrayList<>(found.size());
        for (Partition partition : found) {
            if (partition.columns() == sufficientColumns || partition.columns().containsAll(columns)) {
                sufficientColumns = partition.columns();
                usable.add(partition);
            }
        }
        return usable;
    }

    static void recordUse(List<Partition> used) {
        long nowNanos = System.nanoTime();
        for (Partition partition : used) {
            partition.lastUseNanos().setOpaque(nowNanos);
        }
    }

    /** Adds the sorted {@code loaded} partitions in place of any that overlap them. */
    synchronized void putPartitions(List<Partition> loaded) {
        replacePartitions(List.of(new Replacement(findPartitions(Partition.uniteTimes(loaded)), loaded)));
    }

    /** Applies each replacement whose replaced partitions are all still present. */
    synchronized void replacePartitions(List<Replacement> replacements) {
        NavigableMap<Long, Partition> byStart = new TreeMap<>();
        partitions.forEach(partition -> byStart.put(partition.start(), partition));
        for (Replacement replacement : replacements) {
            if (replacement.replaced.stream().allMatch(partition -> byStart.get(partition.start()) == partition)) {
                replacement.replaced.forEach(partition -> byStart.remove(partition.start()));
                replacement.replacements.forEach(partition -> byStart.put(partition.start(), partition));
            }
        }
        partitions = List.copyOf(byStart.values());
    }

    synchronized void removePartitions(Predicate<Partition> isRemoved) {
        partitions = partitions.stream().filter(isRemoved.negate()).toList();
    }
}
