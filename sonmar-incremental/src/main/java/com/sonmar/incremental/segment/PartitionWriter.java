package com.sonmar.incremental.segment;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.ColumnConcatenator;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.key.GroupIndex;
import com.sonmar.incremental.request.Positions;
import com.sonmar.union.SignedRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Adds rows to partitions. It divides those that grow large, and cancels removed rows against added ones. Thread-safe.
 *
 * @param maxBatchRowCount the rows whose numbers or identities are on the heap at once; a partition of one time may have any number
 */
record PartitionWriter(
        SegmentWriter writer, RowScheduler scheduler, BitSet excludedShards, boolean isKeyed, int maxBatchRowCount) {
    /** The edge of a window filters a whole partition by time, and a first execution looks up every partition. */
    static final int TARGET_ROW_COUNT = SegmentWriter.MAX_ROW_COUNT / 2;

    private static final int SAMPLES_PER_PARTITION = 32;

    /** A partition is rewritten once one in this many of its rows is a removal. */
    private static final int MAX_ROWS_PER_REMOVAL = 6;

    private record RemainingRows(EncodedBatch batch, BitSet canceledRows) {
        int countRows() {
            return batch.rowCount() - canceledRows.cardinality();
        }

        EncodedBatch selectRows() {
            int[] rows = new int[countRows()];
            for (int index = 0, row = -1; index < rows.length; index++) {
                row = canceledRows.nextClearBit(row + 1);
                rows[index] = row;
            }
            return batch.selectRows(rows, rows.length);
        }
    }

    /** Like {@link #addRows}, in batches. The additions come first, so that every removal finds its version. */
    List<List<Partition>> addReads(List<Partition> partitions, List<SegmentRead> reads, Positions positions) {
        List<List<Partition>> results = addRows(partitions, SignedRows.createEmpty(), positions);
        for (List<SegmentRead> batch : Batching.divideByWeight(
                reads.stream()
                        .sorted(Comparator.comparing(SegmentRead::isRemoval))
                        .toList(),
                read -> read.segment().weight(),
                maxBatchRowCount)) {
            SignedRows rows = scheduler.runInBackground(
                    () -> SegmentRead.listRows(batch, writer.layout().columns()));
            Iterator<List<Partition>> written = addRows(
                            results.stream().flatMap(List::stream).toList(), rows, positions)
                    .iterator();
            results = Transforms.mapList(
                    results,
                    parts ->
                            parts.stream().flatMap(_ -> written.next().stream()).toList());
        }
        return results;
    }

    /** Returns what becomes of each of the sorted {@code partitions} with its share of {@code rows}, at {@code positions}. */
    List<List<Partition>> addRows(List<Partition> partitions, SignedRows rows, Positions positions) {
        if (rows.countRows() == 0) {
            return partitions.stream()
                    .map(partition -> List.of(partition.withRows(positions, partition.segments())))
                    .toList();
        }
        long[] boundaries =
                partitions.stream().skip(1).mapToLong(Partition::start).toArray();
        List<SignedRows> parts = partitions.size() == 1
                ? List.of(rows)
                : scheduler.runInBackground(() -> TimeFilter.divideRows(rows, writer.layout(), boundaries));
        List<List<Supplier<Partition>>> writes = scheduler.runInBackground(() -> IntStream.range(0, partitions.size())
                .mapToObj(index -> planWrites(partitions.get(index), parts.get(index), positions))
                .toList());
        Iterator<Partition> written = scheduler
                .runInBackground(writes.stream().flatMap(List::stream).toList())
                .iterator();
        return IntStream.range(0, partitions.size())
                .mapToObj(index -> writes.get(index).isEmpty()
                        ? List.of(partitions
                                .get(index)
                                .withRows(positions, partitions.get(index).segments()))
                        : writes.get(index).stream().map(_ -> written.next()).toList())
                .toList();
    }

    /** Returns one partition with the rows of adjacent ones that have the same positions. */
    Partition rewritePartitions(List<Partition> partitions) {
        Partition newest = Collections.max(
                partitions,
                Comparator.comparingLong(partition -> partition.lastUseNanos().get()));
        return writePartition(
                newest,
                partitions.getFirst().start(),
                partitions.getLast().end(),
                listRows(partitions.stream()
                        .flatMap(partition -> partition.segments().stream())
                        .toList()));
    }

    private List<Supplier<Partition>> planWrites(Partition previous, SignedRows rows, Positions positions) {
        if (rows.countRows() == 0) {
            return List.of();
        }
        Partition partition = previous.withRows(positions, previous.segments());
        long rowCount = partition.getRowCount() + rows.countRows();
        long removalCount = EncodedBatch.countRows(rows.removed()) + Segment.countRows(selectSegments(partition, true));
        boolean isDivided = partition.getWeight() + rows.countRows() > TARGET_ROW_COUNT * 3L / 2
                && partition.start() + 1 < partition.end();
        if (!isDivided && removalCount * MAX_ROWS_PER_REMOVAL < rowCount) {
            return List.of(() -> appendRows(partition, rows));
        }
        SignedRows allRows = listRows(partition.segments());
        allRows.addAll(rows);
        long[] boundaries = isDivided ? chooseBoundaries(partition, allRows.added()) : new long[0];
        List<SignedRows> parts =
                boundaries.length == 0 ? List.of(allRows) : TimeFilter.divideRows(allRows, writer.layout(), boundaries);
        return IntStream.range(0, parts.size())
                .<Supplier<Partition>>mapToObj(index -> () -> writePartition(
                        partition,
                        index == 0 ? partition.start() : boundaries[index - 1],
                        index == boundaries.length ? partition.end() : boundaries[index],
                        parts.get(index)))
                .toList();
    }

    /** A time that very many rows share gets a partition of its own, which is never divided again. */
    private long[] chooseBoundaries(Partition partition, List<EncodedBatch> rows) {
        int partCount = Math.max(2, Math.toIntExact(Math.ceilDiv(EncodedBatch.countRows(rows), TARGET_ROW_COUNT)));
        long[] sample = TimeFilter.sampleTimes(rows, writer.layout(), partCount * SAMPLES_PER_PARTITION);
        return IntStream.range(1, partCount)
                .map(part -> (int) ((long) part * sample.length / partCount))
                .boxed()
                .flatMapToLong(index ->
                        sample[index] == sample[Math.min(sample.length - 1, index + SAMPLES_PER_PARTITION / 2)]
                                ? LongStream.of(sample[index], sample[index] + 1)
                                : LongStream.of(sample[index]))
                .filter(time -> time > partition.start() && time < partition.end())
                .sorted()
                .distinct()
                .toArray();
    }

    private Partition appendRows(Partition partition, SignedRows rows) {
        List<Segment> segments = new ArrayList<>();
        for (boolean isRemoval : List.of(false, true)) {
            List<Segment> existing = selectSegments(partition, isRemoval);
            List<EncodedBatch> appended = rows.getRows(isRemoval);
            int start = appended.isEmpty()
                    ? existing.size()
                    : Batching.findMergeStart(
                            existing, Segment::weight, EncodedBatch.countRows(appended), TARGET_ROW_COUNT);
            List<EncodedBatch> merged =
                    listRows(existing.subList(start, existing.size())).getRows(isRemoval);
            merged.addAll(appended);
            segments.addAll(existing.subList(0, start));
            segments.addAll(writer.withMedium(partition.medium()).writeSegments(merged, isRemoval));
        }
        return partition.withRows(partition.positions(), segments);
    }

    private Partition writePartition(Partition template, long start, long end, SignedRows rows) {
        SegmentWriter target = writer.withMedium(template.medium());
        List<Segment> segments = new ArrayList<>();
        if (isKeyed && !rows.removed().isEmpty()) {
            Batching.divideByWeight(cancelRemovals(rows), RemainingRows::countRows, maxBatchRowCount)
                    .forEach(batches -> segments.addAll(
                            target.writeSegments(Transforms.mapList(batches, RemainingRows::selectRows), false)));
        } else {
            SignedRows remaining = rows.removed().isEmpty() ? rows : ErasedRows.cancelRemovals(rows, writer.layout());
            segments.addAll(target.writeSegments(remaining.added(), false));
            segments.addAll(target.writeSegments(remaining.removed(), true));
        }
        return new Partition(
                start,
                end,
                template.positions(),
                template.columns(),
                segments,
                template.medium(),
                new AtomicLong(template.lastUseNanos().get()));
    }

    /** A removal has the time of the version that it removes, so both are in one partition. */
    private List<RemainingRows> cancelRemovals(SignedRows rows) {
        int column = writer.layout().columns().indexOf(HiddenColumn.ROW_IDENTITY.getIndex());
        List<RemainingRows> remaining =
                Transforms.mapList(rows.added(), batch -> new RemainingRows(batch, new BitSet(batch.rowCount())));
        ArrayPool pool = ArrayPool.createRecycling();
        // An identity in an index takes several times the heap of a row number.
        for (List<EncodedBatch> removals :
                Batching.divideByWeight(rows.removed(), EncodedBatch::rowCount, maxBatchRowCount / 2)) {
            Vector identities = new ColumnConcatenator().readColumn(removals, column, DataType.BIGINT);
            GroupIndex removed = new GroupIndex(List.of(DataType.BIGINT));
            removed.setExpectedSize(identities.size());
            removed.addAll(Batch.of(identities), new int[identities.size()]);
            for (RemainingRows added : remaining) {
                int[] ids = removed.findAll(Batch.of(added.batch.decodeColumn(column, pool)));
                for (int row = 0; row < added.batch.rowCount(); row++) {
                    if (ids[row] != GroupIndex.ABSENT) {
                        added.canceledRows.set(row);
                    }
                }
                pool.releaseArrays();
            }
        }
        long removalCount = EncodedBatch.countRows(rows.removed());
        long canceledCount = remaining.stream()
                .mapToLong(added -> added.canceledRows.cardinality())
                .sum();
        checkState(canceledCount == removalCount, "%s removals matched %s rows", removalCount, canceledCount);
        return remaining;
    }

    private SignedRows listRows(List<Segment> segments) {
        return Segment.listRows(segments, writer.layout().columns(), excludedShards);
    }

    private static List<Segment> selectSegments(Partition partition, boolean isRemoval) {
        return partition.segments().stream()
                .filter(segment -> segment.isRemoval() == isRemoval)
                .toList();
    }
}
