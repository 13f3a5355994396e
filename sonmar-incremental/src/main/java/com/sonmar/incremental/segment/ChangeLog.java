package com.sonmar.incremental.segment;

import com.google.common.collect.Lists;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.common.metrics.RefreshStage;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.LogRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table's recent changes in some shards, as a chain of {@link ChangeSet}s that is read from the tails on demand. Thread-safe. */
final class ChangeLog {
    /** A refresh filters the set in which it starts by position, so sets stop growing at about this size. */
    private static final int FINAL_ROW_COUNT = SegmentWriter.MAX_ROW_COUNT / 8;

    /** A smaller set is a rare remainder of the merges. Its one segment has the late rows too, which a trim must keep. */
    private static final int MIN_TRIMMED_WEIGHT = FINAL_ROW_COUNT / 8;

    /** After this, the read itself waits, and asks the log if the poll is stuck. */
    private static final Duration ARRIVAL_TIMEOUT = Duration.ofMillis(30);

    /** Of the changes that the snapshot has. New views start from its positions, so the later ones stay however old they are. */
    private static final Duration RETENTION = Duration.ofMinutes(15);

    /** The late rows of this many trimmed sets are worth a merge. */
    private static final int MIN_TRIMMED_RUN_LENGTH = 16;

    /** A load that outlasts the retained changes is wasted, and so would be its repetition. */
    private static final int REQUIRED_BYTES_FACTOR = 5;

    /** Each new view would read the freed late rows of a long tail again. */
    private static final int UNTIERED_BYTES_FACTOR = 2;

    private final StoreSource source;
    private final ChangeSetReader reader;
    private final ChangeReads appends;
    private final LongAdder requestCount = new LongAdder();

    private final SingleFlight repairs = new SingleFlight();

    /** Guards {@link #repairEnd}, and is held during a merge. */
    private final Lock mergeLock = new ReentrantLock();

    /** The end of the window that a repair is reading. That may take a minute, and only the later sets are merged meanwhile. */
    private @Nullable Positions repairEnd;

    /** Never empty. Each set starts where the previous one ends. */
    private volatile List<ChangeSet> sets;

    /** The end of the sets that {@link #mergeSets} has seen. */
    private Positions mergedEnd;

    /** See {@link ChangeSetReader} for {@code demandedTimes}. */
    ChangeLog(StoreSource source, Supplier<TimeRanges> demandedTimes, SegmentBudget budget) {
        this.source = source;
        reader = new ChangeSetReader(source, demandedTimes, budget.getMaxChangeBytes(), ChangeBatchMemory.MAX_BYTES);
        mergedEnd = source.getCut().positions();

        sets = List.of(ChangeSet.create(new LogWindow(mergedEnd, mergedEnd), List.of(), List.of(), TimeRanges.NONE));
        appends = new ChangeReads(
                this::getEnd,
                window -> SnapshotReads.runRead(source, cut -> reader.readSet(cut, window, List.of(), TimeRanges.NONE)),
                this::appendSet);
    }

    /** Starts with the sets of {@code predecessor}, except for their rows within {@code invalidTimes}. Call it before any other method. */
    void inheritSets(ChangeLog predecessor, ColumnTranslation translation, TimeRanges invalidTimes) {
        sets = predecessor.sets.stream()
                .map(ChangeSet::absorbLookups)
                .map(set -> new ChangeSet(
                        set.window(),
                        translation.retainColumns(set.columns()),
                        translation.translateSegments(set.segments()),
                        set.discardedTimes().unite(invalidTimes),
                        Transforms.mapList(set.lookups(), lookup -> ChangeSet.Lookup.createSkipped(lookup.times())),
                        set.createdNanos()))
                .toList();
        mergedEnd = getEnd();
    }

    /** See {@link ChangeSetReader#createSearchFilter}. */
    Predicate<ArchiveFile> createSearchFilter() {
        return reader.createSearchFilter();
    }

    Positions getEnd() {
        return getLastSet().window().end();
    }

    ChangeSet getLastSet() {
        return sets.getLast();
    }

    /** Returns how many calls of {@link #planReads} have needed changes. */
    long getRequestCount() {
        return requestCount.sum();
    }

    long getSizeInBytes() {
        return sets.stream()
                .mapToLong(set -> Segment.countBytes(set.segments()))
                .sum();
    }

    /** Returns whether the changes from {@code positions} on are held, or can be read from the tails. */
    boolean reaches(Positions positions) {
        return sets.getFirst().window().start().isAtOrBefore(positions) || isInTails(source.getCut(), positions);
    }

    /** Returns the times whose rows the sets between the positions of {@code window} and {@code to} have freed. */
    ChangeWindow findDiscardedRows(ChangeWindow window, Positions to) {
        LogWindow span =
                new LogWindow(window.positions().min(to), window.positions().max(to));
        return new ChangeWindow(
                selectSets(sets, span).stream()
                        .map(ChangeSet::discardedTimes)
                        .reduce(TimeRanges.NONE, TimeRanges::unite),
                window.positions());
    }

    /** Reads the changes up to the committed {@code positions}, and those that other callers wait for. */
    void readUpTo(Positions positions) {
        awaitArrival(positions);
        appends.readUpTo(positions, positions);
    }

    /** Like {@link #readUpTo}, but the chain may end earlier if the rest is known to have only other tables' entries. */
    void readEntriesBefore(Positions positions) {
        if (positions.isAtOrBefore(getEnd())) {
            return;
        }
        awaitArrival(positions);
        Positions end = getEnd();
        long[] required = end.values().clone();
        for (LogRange range : end.listRanges(positions, source.getShards())) {
            required[range.shard()] =
                    source.getContext().changes().findTableEnd(source.getTable().id(), range);
        }
        appends.readUpTo(new Positions(required), positions);
    }

    /** A read ends at the latest requested cut. If it then waited for the log, so would the requests whose entries have arrived. */
    private void awaitArrival(Positions positions) {
        source.getContext().changes().awaitArrival(getEnd().listRanges(positions, source.getShards()), ARRIVAL_TIMEOUT);
    }

    private synchronized boolean appendSet(ChangeSet set) {
        boolean isNext = set.window().start().equals(getEnd());
        if (isNext) {
            updateSets(chain -> chain.add(set));
        }
        return isNext;
    }

    /**
     * Adds the reads that turn the rows of {@code from} into those at {@code to}, forwards or backwards in each shard.
     * Returns false if some of those changes are gone.
     */
    boolean planReads(ChangeWindow from, Positions to, List<Integer> columns, List<SegmentRead> reads) {
        if (from.times().isEmpty() || from.positions().equals(to)) {
            return true;
        }
        LogWindow span =
                new LogWindow(from.positions().min(to), from.positions().max(to));
        requestCount.increment();
        long startNanos = System.nanoTime();
        readEntriesBefore(span.end());
        RefreshStage.CHANGES_WAIT.recordSince(startNanos);
        List<ChangeSet> chain = sets;
        while (!isComplete(chain, span, columns, from.times())) {
            TableCut cut = source.getCut();
            if (!isInTails(cut, span.start())
                    || selectSets(chain, span).stream().anyMatch(set -> set.hasDiscarded(from.times()))) {
                return false;
            }
            repairs.startOrAwait(() -> repairSets(cut, span, columns, from.times()));
            chain = sets;
        }
        for (ChangeSet set : selectSets(chain, span)) {
            if (!planSet(set, from, to, reads)) {
                return false;
            }
        }
        return true;
    }

    /** Like {@link #planReads} for one set. It waits only for the lookups in files of the times of {@code from}. */
    private static boolean planSet(ChangeSet set, ChangeWindow from, Positions to, List<SegmentRead> reads) {
        if (set.hasDiscarded(from.times())) {
            return false;
        }
        addReads(set, new LogWindow(from.positions(), to), false, from.times(), reads);
        addReads(set, new LogWindow(to, from.positions()), true, from.times(), reads);
        for (ChangeSet.Lookup lookup : set.lookups()) {
            if (lookup.removals() instanceof CompletableFuture<ChangeSet> removals
                    && lookup.overlaps(from.times())
                    && !planSet(Futures.getResult(removals), from, to, reads)) {
                return false;
            }
        }
        return true;
    }

    /** Merges the newest sets, and those that have only late rows left. One thread calls it. */
    void mergeSets() {
        mergeLock.lock();
        try {
            updateSets(chain -> chain.replaceAll(ChangeSet::absorbLookups));
            List<ChangeSet> chain = sets;
            if (repairEnd instanceof Positions end) {
                chain = chain.subList(countSetsUpTo(chain, end), chain.size());
            }
            if (!chain.isEmpty()) {
                mergeNewSets(chain);
                mergeTrimmedSets(chain);
            }
        } finally {
            mergeLock.unlock();
        }
    }

    /** Keeps the chain short while tiering lags. */
    private void mergeTrimmedSets(List<ChangeSet> chain) {
        int trimmedCount = Lists.transform(chain, ChangeSet::isTrimmed).lastIndexOf(true) + 1;
        Batching.divideByWeight(chain.subList(0, trimmedCount), ChangeSet::getWeight, FINAL_ROW_COUNT).stream()
                .map(run -> run.getLast().getWeight() < FINAL_ROW_COUNT ? run : run.subList(0, run.size() - 1))
                .filter(run -> run.size() >= MIN_TRIMMED_RUN_LENGTH
                        && run.stream().allMatch(set -> set.isTrimmed() || set.getWeight() < MIN_TRIMMED_WEIGHT))
                .forEach(this::mergeRun);
    }

    private void mergeRun(List<ChangeSet> run) {
        ChangeSet result = combineSets(run);
        updateSets(current -> replaceSets(current, run, result));
    }

    private void mergeNewSets(List<ChangeSet> chain) {
        int newStart = countSetsUpTo(chain, mergedEnd);
        mergedEnd = chain.getLast().window().end();
        long newRowCount = chain.stream()
                .skip(newStart)
                .mapToLong(ChangeLog::getMergeWeight)
                .sum();
        int start = Batching.findMergeStart(
                chain.subList(0, newStart), ChangeLog::getMergeWeight, newRowCount, FINAL_ROW_COUNT);
        for (List<ChangeSet> run : Batching.divideByWeight(
                chain.subList(start, chain.size()), ChangeLog::getMergeWeight, FINAL_ROW_COUNT)) {
            List<ChangeSet> merged =
                    getMergeWeight(run.getLast()) < FINAL_ROW_COUNT ? run : run.subList(0, run.size() - 1);
            if (merged.size() > 1) {
                mergeRun(merged);
            }
        }
    }

    /**
     * Frees the oldest changes beyond {@code maxBytes}. Late rows have a quarter of it to themselves, and more
     * if the snapshot lacks them. The changes after {@code requiredStart} may take {@link #REQUIRED_BYTES_FACTOR} times as much.
     */
    void trimSets(long maxBytes, Positions requiredStart) {
        trimSets(maxBytes, requiredStart, System.nanoTime());
    }

    void trimSets(long maxBytes, Positions requiredStart, long nowNanos) {
        Positions coverage = loadCoverage(source.getCut());
        updateSets(chain -> {
            long byteCount = 0;
            for (int index = chain.size() - 2; index >= 0; index--) {
                long limitBytes = chain.get(index).window().end().isAtOrBefore(requiredStart)
                        ? maxBytes
                        : REQUIRED_BYTES_FACTOR * maxBytes;
                if (byteCount > limitBytes * 3 / 4
                        && !chain.get(index).isTrimmed()
                        && chain.get(index).getWeight() >= MIN_TRIMMED_WEIGHT) {
                    chain.set(index, chain.get(index).discardLargeSegments());
                }
                byteCount += Segment.countBytes(chain.get(index).segments());
                if (chain.get(index).window().end().isAtOrBefore(coverage)
                        ? byteCount > limitBytes || nowNanos - chain.get(index).createdNanos() > RETENTION.toNanos()
                        : byteCount > Math.max(limitBytes, UNTIERED_BYTES_FACTOR * maxBytes)) {
                    chain.subList(0, index + 1).clear();
                    break;
                }
            }
        });
    }

    private boolean isInTails(TableCut cut, Positions positions) {
        return loadCoverage(cut).isAtOrBefore(positions);
    }

    private Positions loadCoverage(TableCut cut) {
        return source.getContext().snapshots().loadCoverage(cut.entry());
    }

    private static int countSetsUpTo(List<ChangeSet> chain, Positions end) {
        return BinarySearch.findPartitionPoint(
                0, chain.size(), index -> chain.get(index).window().end().isAtOrBefore(end));
    }

    private static void addReads(
            ChangeSet set, LogWindow window, boolean isBackward, TimeRanges times, List<SegmentRead> reads) {
        if (window.overlaps(set.window())) {
            LogWindow filter = window.encloses(set.window()) ? null : window;
            for (Segment segment : set.segments()) {
                if (times.overlaps(segment.minTime(), segment.maxTime())) {
                    reads.add(new SegmentRead(segment, segment.isRemoval() != isBackward, times, filter));
                }
            }
        }
    }

    private static List<ChangeSet> selectSets(List<ChangeSet> chain, LogWindow span) {
        int start = countSetsUpTo(chain, span.start());
        return chain.subList(
                start,
                BinarySearch.findPartitionPoint(
                        start,
                        chain.size(),
                        index -> !span.end()
                                .isAtOrBefore(chain.get(index).window().start())));
    }

    private static boolean isComplete(List<ChangeSet> chain, LogWindow span, List<Integer> columns, TimeRanges times) {
        for (ChangeSet set : selectSets(chain, span)) {
            if (set.lacksRows(columns, times)) {
                return false;
            }
        }
        return chain.getFirst().window().start().isAtOrBefore(span.start());
    }

    /** Reads some sets of {@code span} again that lack a column or a lookup, or the changes that precede the chain. */
    private void repairSets(TableCut cut, LogWindow span, List<Integer> columns, TimeRanges times) {
        Positions coverage = loadCoverage(cut);
        LogWindow window;
        boolean isTrimmed;
        mergeLock.lock();
        try {
            List<ChangeSet> chain = sets;
            if (isComplete(chain, span, columns, times)) {
                return;
            }
            window = planRepair(chain, span, coverage, set -> set.lacksRows(columns, times));
            repairEnd = window.end();
            // The next trim would free all but the late rows before a trimmed set.
            isTrimmed = !source.getTable().isKeyed()
                    && chain.subList(countSetsUpTo(chain, window.start()), chain.size()).stream()
                            .anyMatch(ChangeSet::isTrimmed);
        } finally {
            mergeLock.unlock();
        }
        try {
            ChangeSet set =
                    isTrimmed ? reader.readLateSet(cut, window, columns) : reader.readSet(cut, window, columns, times);
            updateSets(current -> installRepairedSet(current, set));
        } finally {
            mergeLock.lock();
            repairEnd = null;
            mergeLock.unlock();
        }
    }

    /** Trimmed sets are read apart from complete ones, since a window that does not fit would lose the rows of both. */
    private static LogWindow planRepair(
            List<ChangeSet> chain, LogWindow span, Positions coverage, Predicate<ChangeSet> isStale) {
        Positions chainStart = chain.getFirst().window().start();
        if (!chainStart.isAtOrBefore(span.start())) {
            return new LogWindow(
                    chainStart.min(span.start()).max(coverage),
                    coverage.isAtOrBefore(chainStart)
                            ? chainStart
                            : chain.getLast().window().end());
        }
        List<ChangeSet> stale = selectSets(chain, span).stream().filter(isStale).toList();
        Positions end = stale.stream()
                .takeWhile(set -> set.isTrimmed() == stale.getFirst().isTrimmed())
                .toList()
                .getLast()
                .window()
                .end();
        return new LogWindow(
                stale.getFirst().window().start().max(coverage),
                coverage.isAtOrBefore(end) ? end : chain.getLast().window().end());
    }

    /** Does nothing if a trim has removed the end of {@code set}, and the caller then tries again. */
    private static void installRepairedSet(List<ChangeSet> chain, ChangeSet set) {
        int end = countSetsUpTo(chain, set.window().end());
        if (end < chain.size()
                && !chain.get(end).window().start().equals(set.window().end())) {
            return;
        }
        // A set that starts at the snapshot, within another one, replaces all earlier ones too.
        int start = countSetsUpTo(chain, set.window().start());
        if (start >= end
                || !chain.get(start).window().start().equals(set.window().start())) {
            start = 0;
        }
        chain.subList(start, end).clear();
        chain.add(start, set);
    }

    private ChangeSet combineSets(List<ChangeSet> merged) {
        LogWindow window = new LogWindow(
                merged.getFirst().window().start(), merged.getLast().window().end());
        List<Integer> columns = merged.stream()
                .filter(ChangeSet::mayHaveRows)
                .map(ChangeSet::columns)
                .reduce((left, right) -> left.stream().filter(right::contains).toList())
                .orElse(List.of());
        List<Segment> segments =
                merged.stream().flatMap(set -> set.segments().stream()).toList();
        if (merged.stream().filter(set -> !set.segments().isEmpty()).count() > 1) {
            segments = reader.createSet(
                            window,
                            columns,
                            Segment.listRows(segments, ChangeSet.appendLogColumns(columns), source.getExcludedShards()))
                    .segments();
        }
        return new ChangeSet(
                        window,
                        columns,
                        segments,
                        merged.stream().map(ChangeSet::discardedTimes).reduce(TimeRanges.NONE, TimeRanges::unite),
                        List.of(),
                        merged.getLast().createdNanos())
                .withLookups(
                        merged.stream().flatMap(set -> set.lookups().stream()).toList());
    }

    /** A set that has lost segments is not merged with a complete one. */
    private static long getMergeWeight(ChangeSet set) {
        return set.isTrimmed() ? FINAL_ROW_COUNT : set.getWeight();
    }

    private static void replaceSets(List<ChangeSet> chain, List<ChangeSet> replaced, ChangeSet replacement) {
        int start = Collections.lastIndexOfSubList(
                Lists.transform(chain, ChangeSet::window), Lists.transform(replaced, ChangeSet::window));
        if (start >= 0) {
            chain.subList(start, start + replaced.size()).clear();
            chain.add(start, replacement);
        }
    }

    private synchronized void updateSets(Consumer<List<ChangeSet>> update) {
        List<ChangeSet> chain = new ArrayList<>(sets);
        update.accept(chain);
        sets = chain;
    }
}
