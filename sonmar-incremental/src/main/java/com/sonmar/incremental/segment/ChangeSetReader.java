package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.ChangeReader;
import com.sonmar.union.SignedRows;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Reads windows of the log as {@link ChangeSet}s. A change of a key removes its previous version, which may be in any file. Only
 * the files of recent times are searched before the set is returned. A long window is read in batches. Thread-safe.
 */
final class ChangeSetReader {
    /** Files whose ages differ by less than a factor of 2 to this power are searched together. */
    private static final int AGE_CLASS_BIT_COUNT = 4;

    /** Beyond this, lookups are skipped. A request that needs them then reads a longer window again, which shares each file's cost. */
    private static final int MAX_PENDING_LOOKUP_COUNT = 64;

    private final StoreSource source;
    private final Supplier<TimeRanges> demandedTimes;
    private final long maxSetBytes;
    private final long maxBatchBytes;
    private final AtomicInteger pendingLookupCount = new AtomicInteger();

    /**
     * @param demandedTimes gives the times whose removals some later request probably needs
     * @param maxSetBytes of the segments of one set
     * @param maxBatchBytes of the heap
     */
    ChangeSetReader(StoreSource source, Supplier<TimeRanges> demandedTimes, long maxSetBytes, long maxBatchBytes) {
        this.source = source;
        this.demandedTimes = demandedTimes;
        this.maxSetBytes = maxSetBytes;
        this.maxBatchBytes = maxBatchBytes;
    }

    /** The result has {@code requiredColumns}, and skips no lookup for {@code requiredTimes}; unless it has discarded them. A window that exceeds the limit keeps at most its late rows. */
    ChangeSet readSet(TableCut cut, LogWindow window, List<Integer> requiredColumns, TimeRanges requiredTimes) {
        List<Integer> columns = source.listColumns(requiredColumns);
        return discardIfOversized(window, () -> {
            ChangeReader.Cursor cursor = openChanges(cut, window, columns);
            ChangeSet set = readBatch(cursor, window, columns, requiredTimes);
            while (cursor.hasNextBatch()) {
                if (isOversized(set, cursor)) {
                    return readLateRows(cut, window, columns);
                }
                set = set.absorbLookups().appendBatch(readBatch(cursor, window, columns, requiredTimes));
            }
            return set;
        });
    }

    /** Like {@link #readSet} for a window that exceeds the limit. */
    ChangeSet readLateSet(TableCut cut, LogWindow window, List<Integer> requiredColumns) {
        return discardIfOversized(window, () -> readLateRows(cut, window, source.listColumns(requiredColumns)));
    }

    /** An append-only window's size is extrapolated from its first batches, so that no more rows are written in vain. */
    private boolean isOversized(ChangeSet set, ChangeReader.Cursor cursor) {
        double factor = source.getTable().isKeyed()
                ? 1
                : (double) cursor.estimateChangeCount() / Math.max(1, Segment.countRows(set.segments()));
        return Segment.countBytes(set.segments()) * factor > maxSetBytes;
    }

    private ChangeReader.Cursor openChanges(TableCut cut, LogWindow window, List<Integer> columns) {
        return source.getContext()
                .changes()
                .openChanges(cut.entry(), window.start().listRanges(window.end(), source.getShards()), columns);
    }

    /** With the late rows, a state of older times can still catch up. */
    private ChangeSet readLateRows(TableCut cut, LogWindow window, List<Integer> columns) {
        SegmentLayout layout =
                source.createWriter(ChangeSet.appendLogColumns(columns)).layout();
        if (source.getTable().isKeyed() || layout.timeColumn() == SegmentLayout.NONE) {
            return ChangeSet.createDiscarded(window);
        }
        ChangeReader.Cursor cursor = openChanges(cut, window, columns);
        ChangeSet set = ChangeSet.create(window, columns, List.of(), TimeRanges.NONE);
        while (cursor.hasNextBatch()) {
            if (Segment.countBytes(set.segments()) > maxSetBytes) {
                return ChangeSet.createDiscarded(window);
            }
            try (ChangeBatchMemory memory = new ChangeBatchMemory(source, columns.size(), maxBatchBytes)) {
                SignedRows rows = cursor.readBatch(memory).rows();
                if (rows.countRows() > 0) {
                    long[] usualTimes = ChangeSet.findUsualTimes(rows.added(), layout);
                    List<SignedRows> parts = TimeFilter.divideRows(rows, layout, usualTimes);
                    parts.getFirst().addAll(parts.getLast());
                    set = set.appendBatch(ChangeSet.create(
                            window,
                            columns,
                            createSet(window, columns, parts.getFirst()).segments(),
                            TimeRanges.of(usualTimes[0], usualTimes[1])));
                }
            }
        }
        return set;
    }

    /** The lookups hold the keys of the batch, so its memory stays reserved until they have ended. */
    private ChangeSet readBatch(
            ChangeReader.Cursor cursor, LogWindow window, List<Integer> columns, TimeRanges requiredTimes) {
        ChangeBatchMemory memory = new ChangeBatchMemory(source, columns.size(), maxBatchBytes);
        List<ChangeSet.Lookup> lookups = new ArrayList<>();
        try {
            ChangeReader.Changes changes = cursor.readBatch(memory);
            for (Map.Entry<Integer, List<ArchiveFile>> ageClass :
                    classifyFiles(changes.files()).entrySet()) {
                if (ageClass.getKey() == 0) {
                    changes.rows().removed().addAll(changes.versionReader().apply(ageClass.getValue()));
                } else {
                    lookups.addAll(startLookups(
                            ageClass.getValue(),
                            requiredTimes,
                            files -> discardIfOversized(
                                    window,
                                    () -> createSet(
                                            window,
                                            columns,
                                            new SignedRows(
                                                    List.of(),
                                                    changes.versionReader().apply(files))))));
                }
            }
            return createSet(window, columns, changes.rows()).withLookups(lookups);
        } finally {
            var _ = CompletableFuture.allOf(lookups.stream()
                            .map(ChangeSet.Lookup::removals)
                            .filter(Objects::nonNull)
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((_, _) -> memory.close());
        }
    }

    /** Returns whether {@link #readSet} searches a file with the current demand. */
    Predicate<ArchiveFile> createSearchFilter() {
        TimeRanges times = demandedTimes.get();
        return file -> times.overlaps(getStartTime(file), getEndTime(file) - 1)
                || classifyFiles(List.of(file)).containsKey(0);
    }

    ChangeSet createSet(LogWindow window, List<Integer> columns, SignedRows rows) {
        return ChangeSet.create(
                window,
                columns,
                rows.countRows() == 0
                        ? List.of()
                        : ChangeSet.writeSegments(
                                rows,
                                source.createWriter(ChangeSet.appendLogColumns(columns)),
                                source.getContext().scheduler()),
                TimeRanges.NONE);
    }

    /** Changes that find no room on the heap are discarded, so the views that need them start over. */
    private static ChangeSet discardIfOversized(LogWindow window, Supplier<ChangeSet> reader) {
        try {
            return reader.get();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.OUT_OF_MEMORY) {
                throw e;
            }
            return ChangeSet.createDiscarded(window);
        }
    }

    /** Groups {@code files} by the logarithm of their age. Those that have a recent time are class 0. */
    private Map<Integer, List<ArchiveFile>> classifyFiles(List<ArchiveFile> files) {
        TableDefinition table = source.getTable();
        long nowMicros = TimeColumn.toMicros(table, source.getDemand().getNow());
        return files.stream()
                .collect(Collectors.groupingBy(
                        file -> {
                            long ageRatio = table.timeColumn() == null
                                    ? 0
                                    : LongMath.saturatedSubtract(
                                                    nowMicros, TimeColumn.toMicros(table, getEndTime(file)))
                                            / TimeUnit.MICROSECONDS.convert(TimeColumn.RECENT_PERIOD);
                            return ageRatio <= 0
                                    ? 0
                                    : 1 + LongMath.log2(ageRatio, RoundingMode.DOWN) / AGE_CLASS_BIT_COUNT;
                        },
                        () -> new TreeMap<>(Comparator.<Integer>reverseOrder()),
                        Collectors.toList()));
    }

    /** Returns lookups that together cover {@code files}. Only the files of times in demand are searched. */
    private List<ChangeSet.Lookup> startLookups(
            List<ArchiveFile> files, TimeRanges requiredTimes, Function<List<ArchiveFile>, ChangeSet> reader) {
        TimeRanges searchedTimes = pendingLookupCount.get() < MAX_PENDING_LOOKUP_COUNT
                ? demandedTimes.get().unite(requiredTimes)
                : requiredTimes;
        List<ChangeSet.Lookup> lookups = new ArrayList<>();
        files.stream()
                .collect(
                        Collectors.groupingBy(file -> searchedTimes.overlaps(getStartTime(file), getEndTime(file) - 1)))
                .forEach((isSearched, part) -> {
                    TimeRanges times = TimeRanges.of(
                            part.stream()
                                    .mapToLong(ChangeSetReader::getStartTime)
                                    .min()
                                    .orElseThrow(),
                            part.stream()
                                    .mapToLong(ChangeSetReader::getEndTime)
                                    .max()
                                    .orElseThrow());
                    lookups.add(
                            isSearched
                                    ? new ChangeSet.Lookup(times, runAsync(() -> reader.apply(part)))
                                    : ChangeSet.Lookup.createSkipped(times.subtract(searchedTimes)));
                });
        return lookups;
    }

    private CompletableFuture<ChangeSet> runAsync(Supplier<ChangeSet> lookup) {
        pendingLookupCount.incrementAndGet();
        return CompletableFuture.supplyAsync(lookup, Thread::startVirtualThread)
                .whenComplete((_, _) -> pendingLookupCount.decrementAndGet());
    }

    /** A file without a day may have NULL times, which its range omits. */
    private static long getStartTime(ArchiveFile file) {
        return file.day() == null ? TimeRanges.NULL_TIME : file.sortRange().min();
    }

    private static long getEndTime(ArchiveFile file) {
        return Math.max(
                TimeRanges.MIN_TIME, LongMath.saturatedAdd(file.sortRange().max(), 1));
    }
}
