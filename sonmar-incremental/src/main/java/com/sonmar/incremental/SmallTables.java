package com.sonmar.incremental;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.WideStepPermits;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableKey;
import com.sonmar.incremental.segment.StoreContext;
import com.sonmar.union.LogRange;
import com.sonmar.union.RowRun;
import com.sonmar.union.SplitPlanner;
import com.sonmar.union.tail.TailStore;
import com.sonmar.union.tail.TailView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies of small tables, such as a calendar or a list of stores, for the positions over which their tails have no change. Thread-safe. */
final class SmallTables {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
    private static final int MAX_CONCURRENT_SPLITS = 16;
    private static final int MAX_CONCURRENT_PRELOAD_COUNT = 16;

    private final long maxBytes;
    private final StoreContext context;
    private final Archive archive;
    private final TailStore tails;
    private final Cache<TableKey, Copy> copies;

    /** The table has {@code rows} from {@code start} to {@code end}. */
    private record Copy(List<Integer> columns, Batch rows, TableCut start, Positions end) {}

    SmallTables(StoreContext context, TailStore tails, long maxBytes) {
        this.maxBytes = maxBytes;
        this.context = context;
        archive = context.snapshots().archive();
        this.tails = tails;
        copies = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(IDLE_TIMEOUT)
                .maximumWeight(maxBytes)
                .<TableKey, Copy>weigher((_, copy) -> Ints.saturatedCast(copy.rows.getSizeInBytes()))
                .build();
    }

    /** Returns a miss, or throws SQLSTATE 53200, if the copy does not fit. */
    CacheResult runFragment(TableCut cut, Fragment fragment, MemoryBudget memory) {
        TableKey key = cut.createKey();
        Copy known = copies.getIfPresent(key);
        Copy copy = known != null && known.columns.containsAll(fragment.columns()) && isUnchanged(known, cut)
                ? new Copy(known.columns, known.rows, known.start, known.end.max(cut.positions()))
                : readTable(cut, fragment.columns(), known == null ? List.of() : known.columns, memory);
        if (copy == null) {
            return CacheResult.of(CacheOutcome.TOO_MANY_ROWS);
        }
        if (known == null
                || (known.end.isAtOrBefore(copy.end) && (copy.rows != known.rows || !known.end.equals(copy.end)))) {
            copies.put(key, copy);
        }
        FragmentExecutor executor =
                new FragmentExecutor(fragment.stages(), fragment.output(), fragment.context(), memory);
        WideStepPermits.PROCESS.runStep(() -> Batches.splitRows(copy.rows.selectColumns(
                        fragment.columns().stream().map(copy.columns::indexOf).toList()))
                .forEach(executor.createSink()));
        return CacheResult.of(CacheOutcome.SMALL_TABLE, copy.rows.rowCount(), executor.finish());
    }

    /** Caches the files of each copied table's newest snapshot, so that a change can be read while the object store is down. */
    void preloadFiles() {
        TaskGroup.mapConcurrently(
                List.copyOf(copies.asMap().values()),
                MAX_CONCURRENT_PRELOAD_COUNT,
                copy -> CacheResult.catchFailure(() -> preloadFiles(copy)));
    }

    private CacheResult preloadFiles(Copy copy) {
        context.snapshots()
                .findNewest(copy.start)
                .filter(this::hasSmallArchive)
                .ifPresent(cut -> context.changes()
                        .preloadFiles(
                                cut.entry(),
                                cut.listShards(),
                                copy.columns,
                                Long.MAX_VALUE,
                                _ -> true,
                                context.scheduler()::runInBackground));
        return CacheResult.of(CacheOutcome.SMALL_TABLE);
    }

    /** The table may have grown since it was copied. */
    private boolean hasSmallArchive(TableCut cut) {
        ArchiveSnapshot snapshot = archive.loadSnapshot(cut.entry());
        return snapshot.getRowCount() <= CacheRequest.SMALL_TABLE_ROW_COUNT
                && snapshot.findTotals()
                        .filter(totals -> totals.sizeInBytes() <= maxBytes)
                        .isPresent();
    }

    private boolean isUnchanged(Copy copy, TableCut cut) {
        if (!copy.start.positions().isAtOrBefore(cut.positions())
                || cut.positions().isAtOrBefore(copy.end)) {
            return copy.start.positions().isAtOrBefore(cut.positions());
        }
        Positions coverage = Positions.of(archive.loadCoverage(cut.entry()).positions());
        List<LogRange> ranges = copy.end.listRanges(cut.positions(), cut.listShards());
        if (!coverage.isAtOrBefore(copy.end)) {
            return false;
        }
        List<TailView> views = tails.getViews(
                cut.entry(),
                coverage.listRanges(
                        cut.positions(), ranges.stream().map(LogRange::shard).toList()));
        return IntStream.range(0, ranges.size())
                .allMatch(index -> views.get(index).narrow(ranges.get(index)).isEmpty());
    }

    /** Returns a copy with {@code requiredColumns} and, if they fit, {@code knownColumns}; null if it would exceed {@code maxBytes}. */
    private @Nullable Copy readTable(
            TableCut cut, List<Integer> requiredColumns, List<Integer> knownColumns, MemoryBudget memory) {
        List<RowRun> runs = TaskGroup.mapConcurrently(
                        SplitPlanner.planSplits(
                                archive, cut.entry(), cut.positions().toList(), ScanBounds.ALL),
                        MAX_CONCURRENT_SPLITS,
                        split -> context.splits()
                                .open(cut.entry(), split, ScanBounds.ALL)
                                .runs())
                .stream()
                .<RowRun>flatMap(List::stream)
                .toList();
        List<Integer> allColumns = Stream.concat(requiredColumns.stream(), knownColumns.stream())
                .distinct()
                .toList();
        List<Integer> columns = estimateSizeInBytes(runs, allColumns) <= maxBytes ? allColumns : requiredColumns;
        long estimatedBytes = estimateSizeInBytes(runs, columns);
        if (estimatedBytes > maxBytes) {
            return null;
        }
        MemoryBudget.Reservation reservation = memory.createReservation();
        reservation.resize(estimatedBytes);
        List<Batch> batches = TaskGroup.mapConcurrently(runs, MAX_CONCURRENT_SPLITS, run -> {
                    List<Batch> rows = new ArrayList<>();
                    run.readRows(columns, rows::add);
                    return rows;
                })
                .stream()
                .flatMap(List::stream)
                .toList();
        // Concatenation may give each row its own copy of a dictionary's entry.
        long flatBytes = batches.stream()
                .flatMap(batch -> batch.columns().stream())
                .mapToLong(Vector::getFlatSizeInBytes)
                .sum();
        if (flatBytes > maxBytes) {
            return null;
        }
        reservation.grow(flatBytes);
        return new Copy(
                columns,
                Batch.concatenate(
                        columns.stream().map(cut.getDefinition()::getColumnType).toList(), batches),
                cut,
                cut.positions());
    }

    private static long estimateSizeInBytes(List<RowRun> runs, List<Integer> columns) {
        return runs.stream().mapToLong(run -> run.estimateSizeInBytes(columns)).sum();
    }
}
