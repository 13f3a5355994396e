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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Reads windows of the log as {@link ChangeSet}s. A change of a key removes its previous version, which may be in any file. Only
 * the files of recent times are searched before the set is returned. Thread-safe.
 */
final class ChangeSetReader {
    /** Files whose ages differ by less than a factor of 2 to this power are searched together. */
    private static final int AGE_CLASS_BIT_COUNT = 4;

    /** Beyond this, lookups are skipped. A request that needs them then reads a longer window again, which shares each file's cost. */
    private static final int MAX_PENDING_LOOKUP_COUNT = 64;

    private final StoreSource source;
    private final Supplier<TimeRanges> demandedTimes;
    private final AtomicInteger pendingLookupCount = new AtomicInteger();

    /** {@code demandedTimes} gives the times whose removals some later request probably needs. */
    ChangeSetReader(StoreSource source, Supplier<TimeRanges> demandedTimes) {
        this.source = source;
        this.demandedTimes = demandedTimes;
    }

    /** The result has {@code requiredColumns}, and skips no lookup for {@code requiredTimes}. */
    ChangeSet readSet(TableCut cut, LogWindow window, List<Integer> requiredColumns, TimeRanges requiredTimes) {
        List<Integer> columns = source.listColumns(requiredColumns);
        return discardIfOversized(window, () -> {
            AtomicLong excessBytes = new AtomicLong();
            ChangeReader.Changes changes = source.getContext()
                    .changes()
                    .readChanges(
                            cut.entry(),
                            window.start().listRanges(window.end(), source.getShards()),
                            columns,
                            byteCount -> source.checkExcessBytes(excessBytes.addAndGet(byteCount)));
            List<ChangeSet.Lookup> lookups = new ArrayList<>();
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
        });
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

    /** Changes whose large values do not fit on the heap are discarded, so the views that need them start over. */
    private static ChangeSet discardIfOversized(LogWindow window, Supplier<ChangeSet> reader) {
        try {
            return reader.get();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.OUT_OF_MEMORY) {
                throw e;
            }
            return ChangeSet.create(window, List.of(), List.of(), TimeRanges.ALL);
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
