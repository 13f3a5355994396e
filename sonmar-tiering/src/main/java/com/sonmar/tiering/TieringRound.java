package com.sonmar.tiering;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.LogRange;
import com.sonmar.union.tail.ShardTail;
import com.sonmar.union.tail.TailView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Copies a bounded range of each shard's log into data files and deletion vectors, without committing them. */
final class TieringRound {
    /** An append-only table's shards share a file until it has this many rows. */
    private static final long MIN_JOB_ROW_COUNT = DataFileWriter.MAX_ROW_COUNT / 3;

    /** Each lookup decodes a row group on the heap, so their number follows that of the writers, which the heap bounds. */
    private static final int KEY_LOOKUPS_PER_WRITER = 4;

    /** A shard that waits for the log or for a writer uses no core. */
    private static final int SHARDS_PER_WRITER = 2;

    /** A keyed change takes this many times the memory of an appended row, with its mark and its index slots. */
    private static final int KEYED_ROW_WEIGHT = 3;

    private static final int SLICE_ROW_COUNT = DataFileWriter.MAX_ROW_COUNT * 5 / 8;

    /** A shorter remainder joins the previous slice, so that it does not need compaction. */
    private static final int MIN_LAST_SLICE_ROW_COUNT = DataFileWriter.SMALL_FILE_ROW_COUNT * 3 / 2;

    private static final int MAX_PENDING_SLICE_COUNT = 1;

    private final TieringContext context;
    private final ObjectLocations locations;
    private final TableEntry base;
    private final TableDefinition table;
    private final LogCoverage start;
    private final long[] offsets;
    private final Queue<WrittenFile> files = new ConcurrentLinkedQueue<>();
    private final Queue<CountedView> smallViews = new ConcurrentLinkedQueue<>();

    /** All deleted rows of each file from which the round deletes a row that is still live. */
    private final Map<ArchiveFile, RoaringBitmap> deletedRows = new ConcurrentHashMap<>();

    private record CountedView(TailView view, long rowCount) {}

    TieringRound(TieringContext context, ObjectLocations locations, TableEntry base) {
        this.context = context;
        this.locations = locations;
        this.base = base;
        table = base.definition();
        start = context.archive().loadCoverage(base);
        offsets = start.offsets().clone();
    }

    /** Returns the change that advances the archive towards {@code endPositions}, which are committed. Call it once. */
    SnapshotChange.Tiering writeChange(List<Long> endPositions) {
        List<Long> positions = new ArrayList<>();
        for (int shard = 0; shard < endPositions.size(); shard++) {
            positions.add(Math.max(start.positions().get(shard), endPositions.get(shard)));
        }
        List<LogRange> ranges = IntStream.range(0, BucketRouter.getUsedShardCount(table, positions.size()))
                .mapToObj(shard -> new LogRange(shard, start.positions().get(shard), positions.get(shard)))
                .filter(range -> !range.isEmpty())
                .toList();
        int writerCount = context.writerPool().getThreadCount();
        try (TaskGroup shards = new TaskGroup(SHARDS_PER_WRITER * writerCount);
                TaskGroup lookups = new TaskGroup(KEY_LOOKUPS_PER_WRITER * writerCount)) {
            for (LogRange range : ranges) {
                shards.submit(() -> positions.set(
                        range.shard(), table.isKeyed() ? copyKeyedShard(range, lookups) : copyAppendOnlyShard(range)));
            }
            shards.awaitCompletion();
            lookups.awaitCompletion();
        }
        context.writerPool().runJobs(groupSmallViews(), this::writeFiles, files::addAll);
        return new SnapshotChange.Tiering(start, new LogCoverage(positions, offsets), List.copyOf(files), deletedRows);
    }

    /** Returns the position reached. The whole range is read first, since its last change may supersede its first. */
    private long copyKeyedShard(LogRange range, TaskGroup lookups) {
        ShardTail tail = createTail(range);
        long end = tail.readUpTo(range.end(), Math.ceilDiv(getMaxShardRowCount(), KEYED_ROW_WEIGHT));
        TailView view = tail.getView().narrow(new LogRange(range.shard(), range.start(), end));
        if (advanceOffsets(view) > 0) {
            // Computing the bounds sorts all keys on the heap.
            ScanBounds keyBounds = context.writerPool().runJob(view::getKeyBounds);
            lookups.submit(() -> context.archive().loadSnapshot(base).planFiles(keyBounds).stream()
                    .filter(file -> file.shard() == range.shard() && file.getLiveRowCount() > 0)
                    .forEach(file -> lookups.submit(() -> addDeletedRows(file, view))));
            files.addAll(context.writerPool().runJob(() -> writeFiles(List.of(view))));
        }
        return end;
    }

    /** Returns the position reached. Each slice of the range is written while the next ones are read. */
    private long copyAppendOnlyShard(LogRange range) {
        ShardTail tail = createTail(range);
        Deque<Future<List<WrittenFile>>> writes = new ArrayDeque<>();
        try {
            long end = range.start();
            long sliceEndRow = 0;
            for (boolean isLast = false; !isLast; ) {
                sliceEndRow = Math.min(getMaxShardRowCount(), sliceEndRow + SLICE_ROW_COUNT);
                long sliceEnd = tail.readUpTo(range.end(), sliceEndRow);
                long readEndRow = Math.min(getMaxShardRowCount(), sliceEndRow + MIN_LAST_SLICE_ROW_COUNT);
                long readEnd = tail.readUpTo(range.end(), readEndRow);
                isLast = readEnd == range.end() || readEndRow == getMaxShardRowCount();
                TailView view = tail.getView().narrow(new LogRange(range.shard(), end, isLast ? readEnd : sliceEnd));
                end = view.getEndPosition();
                tail.trim(end);
                long rowCount = advanceOffsets(view);
                if (rowCount >= MIN_JOB_ROW_COUNT) {
                    writes.addLast(context.writerPool().submitJob(() -> writeFiles(List.of(view))));
                } else if (rowCount > 0) {
                    smallViews.add(new CountedView(view, rowCount));
                }
                while (writes.size() > (isLast ? 0 : MAX_PENDING_SLICE_COUNT)) {
                    files.addAll(Futures.getResult(writes.getFirst()));
                    var _ = writes.removeFirst();
                }
            }
            return end;
        } finally {
            writes.forEach(write -> write.cancel(true));
        }
    }

    private List<List<TailView>> groupSmallViews() {
        List<List<TailView>> jobs = new ArrayList<>();
        long jobRowCount = MIN_JOB_ROW_COUNT;
        for (CountedView small : smallViews) {
            if (jobRowCount >= MIN_JOB_ROW_COUNT) {
                jobs.add(new ArrayList<>());
                jobRowCount = 0;
            }
            jobs.getLast().add(small.view());
            jobRowCount += small.rowCount();
        }
        return jobs;
    }

    private ShardTail createTail(LogRange range) {
        return new ShardTail(table, range.shard(), range.start(), start.offsets(), context.log(), context.memory());
    }

    private int getMaxShardRowCount() {
        return context.settings().get(TieringSettings.ROUND_ROWS_PER_SHARD);
    }

    /** Adds the changes of {@code view} to the round's end offsets, and returns their number. */
    private synchronized long advanceOffsets(TailView view) {
        long previousSum = Arrays.stream(offsets).sum();
        view.advanceOffsets(offsets);
        return Arrays.stream(offsets).sum() - previousSum;
    }

    private List<WrittenFile> writeFiles(List<TailView> views) {
        DataFileWriter writer = context.createWriter(
                locations, table, table.isKeyed() ? views.getFirst().getRange().shard() : ArchiveFile.ANY_SHARD);
        List<Integer> columns = StoredColumns.getWholeRowColumns(table);
        for (TailView view : views) {
            view.getRuns(ScanBounds.ALL).forEach(run -> run.fetchRows(columns).scanRows(writer::appendEncodedRows));
        }
        return writer.finishFiles();
    }

    private void addDeletedRows(ArchiveFile file, TailView view) {
        RoaringBitmap rows = context.keyLocator().findSupersededRows(table, file, view);
        if (!rows.isEmpty()) {
            RoaringBitmap earlierRows = context.reader().loadDeletedRows(file);
            if (!earlierRows.contains(rows)) {
                deletedRows.put(file, RoaringBitmap.or(earlierRows, rows));
            }
        }
    }
}
