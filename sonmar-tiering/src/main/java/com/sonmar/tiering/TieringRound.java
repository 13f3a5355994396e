package com.sonmar.tiering;

import com.google.common.collect.Iterables;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.log.ShardPositions;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.tiering.summary.RoundSummarizer;
import com.sonmar.union.LogRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Copies a range of each shard's log into data files, deletion vectors and cells, in bounded memory and without committing them. */
final class TieringRound {
    /** An append-only table's shards share a file until it has this many rows. */
    private static final long MIN_JOB_ROW_COUNT = DataFileWriter.MAX_ROW_COUNT / 3;

    /** Each lookup decodes a row group on the heap, so their number follows that of the writers, which the heap bounds. */
    private static final int KEY_LOOKUPS_PER_WRITER = 4;

    /** A shard that waits for the log or for a writer uses no core. */
    private static final int SHARDS_PER_WRITER = 2;

    /** A keyed change takes this many times the memory of an appended row, with its digest and the arrays of its sort. */
    private static final int KEYED_ROW_WEIGHT = 3;

    /** A pass is sorted on the heap of one writer, and becomes one file. */
    private static final int MAX_PASS_ROW_COUNT = 1_400_000;

    private static final int SLICE_ROW_COUNT = DataFileWriter.MAX_ROW_COUNT * 5 / 8;

    /** A shorter remainder joins the previous slice, so that it does not need compaction. */
    private static final int MAX_SLICE_ROW_COUNT = SLICE_ROW_COUNT + DataFileWriter.SMALL_FILE_ROW_COUNT * 3 / 2;

    private static final int MAX_PENDING_SLICE_COUNT = 1;

    /** A shard holds up to three slices, and the rest of the memory and the spill files is for garbage, key indexes and other tables. */
    private static final int CAPACITY_TO_SLICE_RATIO = 8;

    private final TieringContext context;
    private final ObjectLocations locations;
    private final TableEntry base;
    private final TableDefinition table;
    private final LogCoverage start;
    private final Duration spreadPeriod;
    private final long[] offsets;
    private final RoundSummarizer summarizer;

    /** The size at which a slice or a pass of wide rows ends. */
    private final long maxSliceBytes;

    /** If all shards read at once, their slices would be complete at once too, and the network and the writers would take turns. */
    private final Semaphore readPermits;

    private final Queue<WrittenFile> files = new ConcurrentLinkedQueue<>();
    private final Queue<List<ChangeBlock>> smallSlices = new ConcurrentLinkedQueue<>();

    /** All deleted rows of each file from which the round deletes a row that is still live. */
    private final Map<ArchiveFile, RoaringBitmap> deletedRows = new ConcurrentHashMap<>();

    /** {@code change} lacks the cells. */
    record Part(SnapshotChange.Tiering change, RoundSummarizer.PartCells cells) {}

    /** The round works on one shard at a time, unless that would take longer than {@code spreadPeriod}. */
    TieringRound(TieringContext context, ObjectLocations locations, TableEntry base, Duration spreadPeriod) {
        this.spreadPeriod = spreadPeriod;
        this.context = context;
        this.locations = locations;
        this.base = base;
        table = base.definition();
        start = context.archive().loadCoverage(base);
        offsets = start.offsets().clone();
        summarizer = context.createSummarizer(locations, base);
        readPermits = new Semaphore(context.writerPool().getThreadCount(), true);
        maxSliceBytes = context.memory().getCapacityBytes()
                / CAPACITY_TO_SLICE_RATIO
                / BucketRouter.getUsedShardCount(table, start.positions().size());
    }

    /** Returns how many changes of a keyed table's shard are in memory at once, plus one reply of the log. */
    private static long getMaxPassRowCount(int maxShardRowCount) {
        return Math.min(MAX_PASS_ROW_COUNT, Math.ceilDiv(maxShardRowCount, KEYED_ROW_WEIGHT));
    }

    /** Returns the change that advances the archive to {@code endPositions}, which are committed. Call it once. */
    SnapshotChange.Tiering writeChange(List<Long> endPositions) {
        Part part = writePart(endPositions);
        return summarizer.attachCells(part.change, List.of(part.cells));
    }

    /** Like {@link #writeChange}, for some shards of a round. */
    Part writePart(List<Long> endPositions) {
        return summarizer.runRound(context.crashGuard(), () -> writeRows(endPositions));
    }

    private Part writeRows(List<Long> endPositions) {
        List<Long> positions = ShardPositions.getMax(start.positions(), endPositions);
        List<LogRange> ranges = IntStream.range(0, BucketRouter.getUsedShardCount(table, positions.size()))
                .mapToObj(shard -> new LogRange(shard, start.positions().get(shard), positions.get(shard)))
                .filter(range -> !range.isEmpty())
                .toList();
        int writerCount = context.writerPool().getThreadCount();
        int lookupsPerShard =
                KEY_LOOKUPS_PER_WRITER * writerCount / Math.clamp(ranges.size(), 1, SHARDS_PER_WRITER * writerCount);
        try (TaskGroup shards = new TaskGroup(SHARDS_PER_WRITER * writerCount)) {
            shards.submitSpread(
                    Transforms.mapList(
                            ranges,
                            range -> table.isKeyed()
                                    ? () -> copyKeyedShard(range, lookupsPerShard)
                                    : () -> copyAppendOnlyShard(range)),
                    spreadPeriod);
            shards.awaitCompletion();
        }
        context.writerPool()
                .runJobs(
                        groupSmallSlices(),
                        slice -> writeSlice(slice, ArchiveFile.ANY_SHARD),
                        uploads -> files.addAll(Futures.getResult(uploads)));
        SnapshotChange.Tiering change =
                new SnapshotChange.Tiering(start, new LogCoverage(positions, offsets), List.copyOf(files), deletedRows);
        if (table.isKeyed()) {
            summarizer.addFiles(change);
        }
        return new Part(change, summarizer.finishCells());
    }

    /** A pass is read whole, since its last change may supersede its first. It deletes from the files of the earlier passes. */
    private void copyKeyedShard(LogRange range, int maxLookupCount) {
        long maxRowCount = getMaxPassRowCount(context.settings().get(TieringSettings.ROUND_ROWS_PER_SHARD));
        List<WrittenFile> shardFiles = new ArrayList<>();
        for (long position = range.start(); position < range.end(); ) {
            List<ChangeBlock> blocks = new ArrayList<>();
            position =
                    readBlocks(new LogRange(range.shard(), position, range.end()), maxRowCount, maxSliceBytes, blocks);
            if (!blocks.isEmpty()) {
                shardFiles.addAll(writePass(
                        range.shard(), blocks, Transforms.mapList(shardFiles, WrittenFile::file), maxLookupCount));
            }
        }
        files.addAll(shardFiles);
    }

    private List<WrittenFile> writePass(
            int shard, List<ChangeBlock> blocks, List<ArchiveFile> earlierFiles, int maxLookupCount) {
        try (TaskGroup lookups = new TaskGroup(maxLookupCount)) {
            Future<List<WrittenFile>> uploads = context.writerPool().runJob(() -> {
                LatestChanges changes = new LatestChanges(table, blocks);
                KeyDigests keys = changes.getKeys();
                ScanBounds keyBounds = changes.getKeyBounds();
                lookups.submit(() -> Stream.concat(
                                context.archive().loadSnapshot(base).planFiles(keyBounds).stream(),
                                earlierFiles.stream())
                        .filter(file -> file.shard() == shard && file.getLiveRowCount() > 0)
                        .forEach(file -> lookups.submit(() -> addDeletedRows(file, keys))));
                DataFileWriter writer = context.createWriter(locations, table, shard);
                changes.forEachLiveBatch(writer::appendEncodedRows);
                return context.writerPool().finishFilesAsync(writer);
            });
            lookups.awaitCompletion();
            return Futures.getResult(uploads);
        }
    }

    /** Each slice of the range is written while the next ones are read. */
    private void copyAppendOnlyShard(LogRange range) {
        List<ChangeBlock> blocks = new ArrayList<>();
        Deque<Future<Future<List<WrittenFile>>>> writes = new ArrayDeque<>();
        try {
            for (long position = range.start(); position < range.end(); ) {
                position = readBlocks(
                        new LogRange(range.shard(), position, range.end()),
                        MAX_SLICE_ROW_COUNT - ChangeBlock.countRows(blocks),
                        maxSliceBytes + 1 - ChangeBlock.countBytes(blocks),
                        blocks);
                while (ChangeBlock.countRows(blocks) >= MAX_SLICE_ROW_COUNT
                        || ChangeBlock.countBytes(blocks) > maxSliceBytes) {
                    List<ChangeBlock> slice = removeFirstSlice(blocks);
                    writes.addLast(context.writerPool().submitJob(() -> writeSlice(slice, range.shard())));
                    awaitWrites(writes, MAX_PENDING_SLICE_COUNT);
                }
            }
            if (ChangeBlock.countRows(blocks) >= MIN_JOB_ROW_COUNT || !writes.isEmpty()) {
                writes.addLast(context.writerPool().submitJob(() -> writeSlice(blocks, range.shard())));
            } else if (!blocks.isEmpty()) {
                smallSlices.add(blocks);
            }
            awaitWrites(writes, 0);
        } finally {
            writes.forEach(write -> write.cancel(true));
        }
    }

    /** Adds the changes of {@code range} to {@code blocks} until they reach {@code maxRowCount} or {@code maxByteCount}, and returns the position reached. */
    private long readBlocks(LogRange range, long maxRowCount, long maxByteCount, List<ChangeBlock> blocks) {
        ChangeBlockWriter writer = new ChangeBlockWriter(table, offsets, context.memory());
        TableLogReader reader = new TableLogReader(context.log(), table.id(), range.shard());
        try {
            readPermits.acquire();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        long end;
        try {
            end = reader.readRange(
                    range.start(),
                    range.end(),
                    maxRowCount,
                    maxByteCount,
                    result -> blocks.addAll(writer.writeBlocks(result.entries().stream()
                            .filter(entry -> entry.position() < range.end() && !RowChanges.isTruncated(table, entry))
                            .toList())));
        } finally {
            readPermits.release();
        }
        for (int bucket = range.shard();
                bucket < offsets.length;
                bucket += context.log().getShardCount()) {
            offsets[bucket] = writer.getNextOffset(bucket);
        }
        return Math.min(range.end(), end);
    }

    private static List<ChangeBlock> removeFirstSlice(List<ChangeBlock> blocks) {
        int blockCount = 0;
        for (long rowCount = 0; rowCount < SLICE_ROW_COUNT && blockCount < blocks.size(); blockCount++) {
            rowCount += blocks.get(blockCount).rowCount();
        }
        List<ChangeBlock> slice = List.copyOf(blocks.subList(0, blockCount));
        blocks.subList(0, blockCount).clear();
        return slice;
    }

    private void awaitWrites(Deque<Future<Future<List<WrittenFile>>>> writes, int maxPendingCount) {
        while (writes.size() > maxPendingCount) {
            files.addAll(Futures.getResult(Futures.getResult(writes.getFirst())));
            var _ = writes.removeFirst();
        }
    }

    private List<List<ChangeBlock>> groupSmallSlices() {
        List<List<ChangeBlock>> jobs = new ArrayList<>();
        for (List<ChangeBlock> slice : smallSlices) {
            if (jobs.isEmpty() || ChangeBlock.countRows(jobs.getLast()) >= MIN_JOB_ROW_COUNT) {
                jobs.add(new ArrayList<>());
            }
            jobs.getLast().addAll(slice);
        }
        return jobs;
    }

    private Future<List<WrittenFile>> writeSlice(List<ChangeBlock> slice, int shard) {
        DataFileWriter writer = context.createWriter(locations, table, shard);
        Iterable<EncodedBatch> batches =
                Iterables.transform(slice, block -> block.openChanges(table).rows());
        batches.forEach(writer::appendEncodedRows);
        Future<List<WrittenFile>> uploads = context.writerPool().finishFilesAsync(writer);
        summarizer.addRows(batches);
        return uploads;
    }

    private void addDeletedRows(ArchiveFile file, KeyDigests sortedKeys) {
        KeyLocator locator = context.keyLocator();
        RoaringBitmap rows =
                locator.findRows(table, file, locator.getSearcher(table, file).prepareSearch(sortedKeys));
        if (!rows.isEmpty()) {
            RoaringBitmap earlierRows = context.reader().loadDeletedRows(file);
            if (!earlierRows.contains(rows)) {
                deletedRows.merge(
                        file, RoaringBitmap.or(earlierRows, rows), (first, second) -> RoaringBitmap.or(first, second));
            }
        }
    }
}
