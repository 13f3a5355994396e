package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.incremental.request.ChangeWindow;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.SignedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A table's recent changes in some shards, as a chain of {@link ChangeSet}s that is read from the tails on demand. Thread-safe. */
final class ChangeLog {
    /** A refresh filters the set in which it starts by position, so sets stop growing at about this size. */
    private static final int FINAL_ROW_COUNT = SegmentWriter.MAX_ROW_COUNT / 8;

    private static final Duration RETENTION = Duration.ofMinutes(15);

    /** A load that outlasts the retained changes is wasted, and so would be its repetition. */
    private static final int REQUIRED_BYTES_FACTOR = 5;

    private final StoreSource source;
    private final SingleFlight appends = new SingleFlight();
    private final SingleFlight repairs = new SingleFlight();
    private final AtomicReference<Positions> requestedEnd;

    /** Never empty. Each set starts where the previous one ends. */
    private volatile List<ChangeSet> sets;

    /** The end of the sets that {@link #mergeSets} has seen. */
    private Positions mergedEnd;

    ChangeLog(StoreSource source) {
        this.source = source;
        mergedEnd = source.getCut().positions();
        requestedEnd = new AtomicReference<>(mergedEnd);
        sets = List.of(new ChangeSet(
                new LogWindow(mergedEnd, mergedEnd), List.of(), List.of(), TimeRanges.NONE, System.nanoTime()));
    }

    /** Starts with the sets of {@code predecessor}, except for their rows within {@code invalidTimes}. Call it before any other method. */
    void inheritSets(ChangeLog predecessor, TimeRanges invalidTimes) {
        sets = predecessor.sets.stream()
                .map(set -> new ChangeSet(
                        set.window(),
                        set.columns(),
                        set.segments(),
                        set.discardedTimes().unite(invalidTimes),
                        set.createdNanos()))
                .toList();
        mergedEnd = getEnd();
        requestedEnd.set(mergedEnd);
    }

    Positions getEnd() {
        return sets.getLast().window().end();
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

    /** Reads the changes up to the committed {@code positions}, and those that other callers wait for. */
    void readUpTo(Positions positions) {
        while (!positions.isAtOrBefore(getEnd())) {
            requestedEnd.accumulateAndGet(positions, Positions::max);
            appends.startOrAwait(() -> {
                ChangeSet set = readSet(source.getCut(), new LogWindow(getEnd(), requireNonNull(requestedEnd.get())));
                updateSets(chain -> chain.add(set));
            });
        }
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
        readUpTo(span.end());
        List<ChangeSet> chain = sets;
        while (!isComplete(chain, span, columns)) {
            TableCut cut = source.getCut();
            if (!isInTails(cut, span.start())) {
                return false;
            }
            repairs.startOrAwait(() -> repairSets(cut, span, columns));
            chain = sets;
        }
        LogWindow forward = new LogWindow(from.positions(), to);
        LogWindow backward = new LogWindow(to, from.positions());
        for (ChangeSet set : selectSets(chain, span)) {
            if (!set.discardedTimes().isEmpty()
                    && !set.discardedTimes().intersect(from.times()).isEmpty()) {
                return false;
            }
            addReads(set, forward, false, from.times(), reads);
            addReads(set, backward, true, from.times(), reads);
        }
        return true;
    }

    /** Merges the newest sets. One thread calls it. */
    void mergeSets() {
        List<ChangeSet> chain = sets;
        int newStart = BinarySearch.findPartitionPoint(
                0, chain.size(), index -> chain.get(index).window().end().isAtOrBefore(mergedEnd));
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
                ChangeSet result = combineSets(merged);
                updateSets(current -> replaceSets(current, merged, result));
            }
        }
    }

    /**
     * Frees the oldest changes beyond {@code maxBytes}. Late rows have a quarter of it to themselves. The changes after
     * {@code requiredStart} may take {@link #REQUIRED_BYTES_FACTOR} times as much.
     */
    void trimSets(long maxBytes, Positions requiredStart) {
        long nowNanos = System.nanoTime();
        updateSets(chain -> {
            long byteCount = 0;
            for (int index = chain.size() - 2; index >= 0; index--) {
                long limitBytes = chain.get(index).window().end().isAtOrBefore(requiredStart)
                        ? maxBytes
                        : REQUIRED_BYTES_FACTOR * maxBytes;
                if (byteCount > limitBytes * 3 / 4
                        && chain.get(index).discardedTimes().isEmpty()) {
                    chain.set(index, chain.get(index).discardLargeSegments());
                }
                byteCount += Segment.countBytes(chain.get(index).segments());
                if (byteCount > limitBytes || nowNanos - chain.get(index).createdNanos() > RETENTION.toNanos()) {
                    chain.subList(0, index + 1).clear();
                    break;
                }
            }
        });
    }

    private boolean isInTails(TableCut cut, Positions positions) {
        return source.getContext().snapshots().loadCoverage(cut.entry()).isAtOrBefore(positions);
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
        int start = BinarySearch.findPartitionPoint(
                0, chain.size(), index -> chain.get(index).window().end().isAtOrBefore(span.start()));
        return chain.subList(
                start,
                BinarySearch.findPartitionPoint(
                        start,
                        chain.size(),
                        index -> !span.end()
                                .isAtOrBefore(chain.get(index).window().start())));
    }

    private static boolean isComplete(List<ChangeSet> chain, LogWindow span, List<Integer> columns) {
        for (ChangeSet set : selectSets(chain, span)) {
            if (lacksColumns(set, columns)) {
                return false;
            }
        }
        return chain.getFirst().window().start().isAtOrBefore(span.start());
    }

    private static boolean lacksColumns(ChangeSet set, List<Integer> columns) {
        return !set.segments().isEmpty() && !set.columns().containsAll(columns);
    }

    /**
     * Reads the changes of {@code span} that precede the chain. If a set lacks a column, that set and all earlier ones
     * are replaced by what the tails still have.
     */
    private void repairSets(TableCut cut, LogWindow span, List<Integer> columns) {
        List<ChangeSet> chain = sets;
        if (isComplete(chain, span, columns)) {
            return;
        }
        int staleCount = chain.size();
        while (staleCount > 0 && !lacksColumns(chain.get(staleCount - 1), columns)) {
            staleCount--;
        }
        Positions chainStart = chain.getFirst().window().start();
        Positions end = staleCount == 0
                ? chainStart
                : chain.get(staleCount - 1).window().end();
        Positions coverage = source.getContext().snapshots().loadCoverage(cut.entry());
        if (!coverage.isAtOrBefore(end)) {
            end = chain.getLast().window().end();
        }
        ChangeSet set = readSet(cut, new LogWindow(chainStart.min(span.start()).max(coverage), end));
        updateSets(current -> {
            int count = BinarySearch.findPartitionPoint(
                    0,
                    current.size(),
                    index -> current.get(index)
                            .window()
                            .end()
                            .isAtOrBefore(set.window().end()));
            // Otherwise a merge or a trim has moved the boundary, and the caller tries again.
            if (count == current.size()
                    || current.get(count).window().start().equals(set.window().end())) {
                current.subList(0, count).clear();
                current.addFirst(set);
            }
        });
    }

    /** Changes whose large values do not fit on the heap are discarded, so the views that need them start over. */
    private ChangeSet readSet(TableCut cut, LogWindow window) {
        List<Integer> columns = source.getColumns();
        AtomicLong excessBytes = new AtomicLong();
        SignedRows rows;
        try {
            rows = source.getContext()
                    .changes()
                    .readChanges(
                            cut.entry(),
                            window.start().listRanges(window.end(), source.getShards()),
                            columns,
                            byteCount -> source.checkExcessBytes(excessBytes.addAndGet(byteCount)));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.OUT_OF_MEMORY) {
                throw e;
            }
            return new ChangeSet(window, columns, List.of(), TimeRanges.ALL, System.nanoTime());
        }
        return new ChangeSet(window, columns, writeSegments(rows, columns), TimeRanges.NONE, System.nanoTime());
    }

    private ChangeSet combineSets(List<ChangeSet> merged) {
        List<ChangeSet> nonempty =
                merged.stream().filter(set -> !set.segments().isEmpty()).toList();
        List<Integer> columns = nonempty.stream()
                .map(ChangeSet::columns)
                .min(Comparator.comparingInt(List::size))
                .orElse(List.of());
        List<Segment> segments =
                nonempty.stream().flatMap(set -> set.segments().stream()).toList();
        return new ChangeSet(
                new LogWindow(
                        merged.getFirst().window().start(),
                        merged.getLast().window().end()),
                columns,
                nonempty.size() > 1
                        ? writeSegments(Segment.listRows(segments, ChangeSet.appendLogColumns(columns)), columns)
                        : segments,
                TimeRanges.NONE,
                merged.getLast().createdNanos());
    }

    private List<Segment> writeSegments(SignedRows rows, List<Integer> columns) {
        return rows.countRows() == 0
                ? List.of()
                : ChangeSet.writeSegments(
                        rows,
                        source.createWriter(ChangeSet.appendLogColumns(columns)),
                        source.getContext().scheduler());
    }

    /** A set that has lost segments is never merged. */
    private static long getMergeWeight(ChangeSet set) {
        return set.discardedTimes().isEmpty() ? set.getWeight() : FINAL_ROW_COUNT;
    }

    private static void replaceSets(List<ChangeSet> chain, List<ChangeSet> replaced, ChangeSet replacement) {
        int start = Collections.lastIndexOfSubList(chain, replaced);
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
