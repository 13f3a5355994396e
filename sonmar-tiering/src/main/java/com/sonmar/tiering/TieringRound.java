package com.sonmar.tiering;

import com.google.common.collect.Streams;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.LogRange;
import com.sonmar.union.tail.ShardTail;
import com.sonmar.union.tail.TailView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Copies a bounded range of each shard's log into data files and deletion vectors, without committing them. */
final class TieringRound {
    /** An append-only table's shards share a file until it has this many rows. */
    private static final long MIN_JOB_ROW_COUNT = DataFileWriter.MAX_ROW_COUNT / 3;

    /** Each lookup decodes a row group on the heap, so their number follows that of the writers, which the heap bounds. */
    private static final int KEY_LOOKUPS_PER_WRITER = 4;

    private final TieringContext context;
    private final ObjectLocations locations;
    private final TableEntry base;
    private final TableDefinition table;
    private final LogCoverage start;

    TieringRound(TieringContext context, ObjectLocations locations, TableEntry base) {
        this.context = context;
        this.locations = locations;
        this.base = base;
        table = base.definition();
        start = context.archive().loadCoverage(base);
    }

    /** Returns the change that advances the archive towards {@code endPositions}, which are committed. */
    SnapshotChange.Tiering writeChange(List<Long> endPositions) {
        List<Long> positions = new ArrayList<>();
        for (int shard = 0; shard < endPositions.size(); shard++) {
            positions.add(Math.max(start.positions().get(shard), endPositions.get(shard)));
        }
        List<LogRange> ranges = IntStream.range(0, BucketRouter.getUsedShardCount(table, positions.size()))
                .mapToObj(shard -> new LogRange(shard, start.positions().get(shard), positions.get(shard)))
                .filter(range -> !range.isEmpty())
                .toList();
        long[] offsets = start.offsets().clone();
        List<TailView> changedViews = new ArrayList<>();
        List<List<TailView>> jobs = new ArrayList<>();
        long jobRowCount = 0;
        for (TailView view : context.writerPool().runJobs(ranges, this::readRange)) {
            positions.set(view.getRange().shard(), view.getEndPosition());
            long rowCount = -Arrays.stream(offsets).sum();
            view.advanceOffsets(offsets);
            rowCount += Arrays.stream(offsets).sum();
            if (rowCount == 0) {
                continue;
            }
            if (jobs.isEmpty() || table.isKeyed() || jobRowCount >= MIN_JOB_ROW_COUNT) {
                jobs.add(new ArrayList<>());
                jobRowCount = 0;
            }
            jobs.getLast().add(view);
            jobRowCount += rowCount;
            changedViews.add(view);
        }
        List<WrittenFile> files = new ArrayList<>();
        context.writerPool().runJobs(jobs, this::writeFiles, files::addAll);
        Map<ArchiveFile, RoaringBitmap> deletedRows = table.isKeyed() ? findDeletedRows(changedViews) : Map.of();
        return new SnapshotChange.Tiering(start, new LogCoverage(positions, offsets), files, deletedRows);
    }

    private TailView readRange(LogRange range) {
        ShardTail tail =
                new ShardTail(table, range.shard(), range.start(), start.offsets(), context.log(), context.memory());
        long end = tail.readUpTo(range.end(), context.settings().get(TieringSettings.ROUND_ROWS_PER_SHARD));
        return tail.getView().narrow(new LogRange(range.shard(), range.start(), end));
    }

    private List<WrittenFile> writeFiles(List<TailView> views) {
        DataFileWriter writer = context.createWriter(
                locations, table, table.isKeyed() ? views.getFirst().getRange().shard() : ArchiveFile.ANY_SHARD);
        List<Integer> columns = StoredColumns.getWholeRowColumns(table);
        for (TailView view : views) {
            view.getRuns(ScanBounds.ALL).forEach(run -> run.readRows(columns, writer::appendRows));
        }
        return writer.finishFiles();
    }

    /** Returns all deleted rows of each file from which one of {@code views} deletes a row that is still live. */
    private Map<ArchiveFile, RoaringBitmap> findDeletedRows(List<TailView> views) {
        ArchiveSnapshot snapshot = context.archive().loadSnapshot(base);
        Map<ArchiveFile, RoaringBitmap> deletedRows = new ConcurrentHashMap<>();
        // Computing a view's bounds sorts all of its keys on the heap.
        List<ScanBounds> keyBounds = context.writerPool().runJobs(views, TailView::getKeyBounds);
        try (TaskGroup lookups =
                new TaskGroup(KEY_LOOKUPS_PER_WRITER * context.writerPool().getThreadCount())) {
            Streams.forEachPair(
                    views.stream(),
                    keyBounds.stream(),
                    (view, bounds) -> lookups.submit(() -> snapshot.planFiles(bounds).stream()
                            .filter(file -> file.shard() == view.getRange().shard() && file.getLiveRowCount() > 0)
                            .forEach(file -> lookups.submit(() -> addDeletedRows(file, view, deletedRows)))));
            lookups.awaitCompletion();
        }
        return deletedRows;
    }

    private void addDeletedRows(ArchiveFile file, TailView view, Map<ArchiveFile, RoaringBitmap> deletedRows) {
        RoaringBitmap rows = context.keyLocator().findSupersededRows(table, file, view);
        if (!rows.isEmpty()) {
            RoaringBitmap earlierRows = context.reader().loadDeletedRows(file);
            if (!earlierRows.contains(rows)) {
                deletedRows.put(file, RoaringBitmap.or(earlierRows, rows));
            }
        }
    }
}
