package com.sonmar.incremental.segment;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.union.SignedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes erased rows out of the partitions of an append-only table, so that those need not be loaded again. */
final class ErasedRows {
    private static final Logger LOGGER = LoggerFactory.getLogger(ErasedRows.class);

    /** A removed row's entry in a multiset, its list, and its time. */
    private static final int REMOVAL_BYTES = 96;

    private static final int BOXED_VALUE_BYTES = 24;

    private ErasedRows() {}

    /** Returns the sorted {@code partitions}, of the content of {@code earlier}, with that of {@code source}; none if the difference is unknown. */
    static List<Partition> subtractRows(StoreSource source, TableCut earlier, List<Partition> partitions) {
        try {
            if (partitions.isEmpty()
                    || !(source.getContext()
                                    .snapshots()
                                    .findErasedRows(earlier, source.getCut())
                                    .orElse(null)
                            instanceof List<ArchiveFile> files)) {
                return List.of();
            }
            return partitions.stream()
                    .collect(Collectors.groupingBy(partition -> List.of(partition.positions(), partition.columns())))
                    .values()
                    .stream()
                    .flatMap(group -> addRemovals(source, group, files).stream())
                    .sorted(Comparator.comparingLong(Partition::start))
                    .toList();
        } catch (SonmarException e) {
            Futures.checkInterrupted();
            LOGGER.warn(
                    "Dropping the cached rows of table {} at the times of an erasure: {}",
                    source.getTable().name(),
                    e.getMessage());
            return List.of();
        }
    }

    /**
     * Cancels each removed row against an added one with the same values, since these rows have no identity. A removal stays while its
     * row is beyond the partition's positions.
     */
    static SignedRows cancelRemovals(SignedRows rows, SegmentLayout layout) {
        // The caller may hold a reservation of this account.
        try (MemoryReservation _ = MemoryTree.PROCESS
                .getAccount(MemoryUse.LARGE_VALUES)
                .reserveBytes(estimateBoxedBytes(rows.removed()), true, () -> false)) {
            return matchRemovals(rows, layout);
        }
    }

    private static long estimateBoxedBytes(List<EncodedBatch> batches) {
        return batches.stream()
                .mapToLong(batch -> (long) batch.rowCount()
                                * (REMOVAL_BYTES
                                        + BOXED_VALUE_BYTES * batch.columns().size())
                        + batch.decodeRows().getSizeInBytes())
                .sum();
    }

    private static SignedRows matchRemovals(SignedRows rows, SegmentLayout layout) {
        ArrayPool pool = ArrayPool.createAllocating();
        Multiset<List<@Nullable Object>> unmatched = HashMultiset.create();
        rows.removed().forEach(batch -> listValues(batch).forEach(unmatched::add));
        long[] times = rows.removed().stream()
                .flatMapToLong(batch -> Arrays.stream(layout.readTimes(batch, pool), 0, batch.rowCount()))
                .sorted()
                .toArray();
        List<EncodedBatch> added = new ArrayList<>();
        for (EncodedBatch batch : rows.added()) {
            long[] rowTimes = layout.readTimes(batch, pool);
            int[] candidates = IntStream.range(0, batch.rowCount())
                    .filter(row -> Arrays.binarySearch(times, rowTimes[row]) >= 0)
                    .toArray();
            if (candidates.length == 0) {
                added.add(batch);
                continue;
            }
            List<List<@Nullable Object>> values = listValues(batch.selectRows(candidates.clone(), candidates.length));
            BitSet canceled = new BitSet();
            for (int index = 0; index < candidates.length; index++) {
                canceled.set(candidates[index], unmatched.remove(values.get(index)));
            }
            added.add(selectRows(batch, row -> !canceled.get(row)));
        }
        List<EncodedBatch> removed = new ArrayList<>();
        for (EncodedBatch batch : rows.removed()) {
            List<List<@Nullable Object>> values = listValues(batch);
            removed.add(selectRows(batch, row -> unmatched.remove(values.get(row))));
        }
        return new SignedRows(added, removed);
    }

    private static List<Partition> addRemovals(StoreSource source, List<Partition> group, List<ArchiveFile> files) {
        Partition first = group.getFirst();
        List<EncodedBatch> rows = new RangeReader(
                        source, source.getCut(), Partition.uniteTimes(group), first.columns(), first.medium())
                .readFiles(files);
        // Beyond this, the partitions are loaded again.
        source.checkExcessBytes(estimateBoxedBytes(rows));
        return source
                .createPartitionWriter(first.columns())
                .addRows(group, new SignedRows(List.of(), rows), first.positions())
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private static EncodedBatch selectRows(EncodedBatch batch, IntPredicate isSelected) {
        int[] rows = IntStream.range(0, batch.rowCount()).filter(isSelected).toArray();
        return batch.selectRows(rows, rows.length);
    }

    /** The objects' equality tells apart values that SQL calls equal, such as 0 and -0. */
    private static List<List<@Nullable Object>> listValues(EncodedBatch encoded) {
        Batch batch = encoded.decodeRows();
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> batch.columns().stream()
                        .<@Nullable Object>map(column -> column.getObject(row))
                        .toList())
                .toList();
    }
}
