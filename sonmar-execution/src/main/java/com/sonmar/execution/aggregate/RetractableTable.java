package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The states of a {@link RetractableAggregation} over a changing set of rows. Used by one thread at a time. */
public final class RetractableTable {
    /** Empty groups are dropped once they are more than one in this many. */
    private static final int GROUPS_PER_EMPTY_GROUP = 4;

    private static final int CANDIDATE_GROWTH_FACTOR = 4;
    private static final long MIN_SAMPLED_BYTES = 1 << 20;
    private static final int SAMPLED_GROUP_COUNT = 64;

    private final RetractableAggregation aggregation;
    private final int rowCountIndex;
    private final boolean isGlobal;
    private final @Nullable ValueSummary summary;
    private GroupTable table;
    private int emptyGroupCount;

    /** The size of the table when its layout was last chosen. */
    private int examinedGroupCount;

    /** Null until changes are first read. */
    private @Nullable ChangeTracker changeTracker;

    RetractableTable(RetractableAggregation aggregation) {
        this.aggregation = aggregation;
        summary = aggregation.createSummary();
        rowCountIndex = aggregation.getRowCountIndex();
        isGlobal = aggregation.getOutput().groupKeys().isEmpty();
        table = aggregation.createGroupTable();
    }

    /**
     * Merges the states of added rows and subtracts those of removed rows, each of which is in the table or in {@code added}.
     * Returns false if a group lost more rows than it had; the table must then be discarded.
     */
    public boolean applyDelta(List<Batch> added, List<Batch> removed) {
        added.forEach(this::addStates);
        boolean isExact = subtractStates(removed);
        if (isExact) {
            dropEmptyGroups(_ -> {});
        }
        return isExact;
    }

    /** The second step of {@link #applyDelta}, with its result. */
    public boolean subtractStates(List<Batch> removed) {
        for (Batch states : removed) {
            table.subtractStates(states);
            recordChanges(states, true);
            int[] groups = table.getAssignedGroups();
            long[] rowCounts = getRowCounts();
            for (int row = 0; row < states.rowCount(); row++) {
                if (rowCounts[groups[row]] < 0) {
                    return false;
                }
                emptyGroupCount += rowCounts[groups[row]] == 0 && !isGlobal ? 1 : 0;
            }
        }
        return true;
    }

    /** Returns what the last reader of changes lacks, or null if there is none, or it should read all groups. */
    public @Nullable UnreadChanges findUnreadChanges() {
        long[] rowCounts = getRowCounts();
        return changeTracker == null ? null : changeTracker.findUnreadChanges(table, group -> rowCounts[group] != 0);
    }

    /** Reports {@code unread} and later changes to their reader. This table replaces the one that had them, and has the same states. */
    public void resumeChanges(UnreadChanges unread) {
        changeTracker = new ChangeTracker(unread, table);
    }

    public void addStates(Batch states) {
        if (table.getGroupCount() == 0 && states.rowCount() > Batch.TARGET_ROW_COUNT) {
            table = table.createTableFor(states);
            examinedGroupCount = Math.max(table.getGroupCount(), states.rowCount());
        }
        table.mergeStates(states);
        recordChanges(states, false);
    }

    /** Returns the retractable states of the nonempty groups, or of the global group. Adding them to a new table copies this one. */
    public Batch getStates() {
        return getStates(_ -> {});
    }

    /** {@code reserver} receives the estimated size of the result before it is computed, and may throw. */
    public Batch getStates(LongConsumer reserver) {
        int[] groups = findNonemptyGroups();
        reserver.accept(
                estimateBatchBytes(groups, sample -> table.selectStates(sample).getSizeInBytes()));
        return table.selectStates(groups);
    }

    /**
     * Returns the original aggregation's partial states of the groups that {@link #getStates} has, or only of those that {@code
     * limit} admits. The result is empty if a state depends on values that were not kept, such as the runner-up of many removed maximums.
     * Such a group is known again after one delta removes all of its rows and the next adds them. With a {@link ValueSummary}, it
     * returns that summary's results.
     */
    public Optional<Batch> computeOriginalStates(FragmentOutput.@Nullable GroupLimit limit) {
        return computeOriginalStates(limit, _ -> {});
    }

    /** {@code reserver} receives the estimated size of the selected groups before they are copied, and may throw. */
    public Optional<Batch> computeOriginalStates(FragmentOutput.@Nullable GroupLimit limit, LongConsumer reserver) {
        return summary == null
                ? selectOriginalStates(limit, reserver)
                : summary.computeResults(() -> selectOriginalStates(null, reserver), this::findNonemptyGroups);
    }

    /**
     * Returns the groups that have changed since the one of {@code cursors} that is this table's, or else all groups. The result is
     * empty if a state is unknown, and {@code reserver} is called, as for {@link #computeOriginalStates}.
     */
    public Optional<GroupChanges> readChanges(List<ChangeCursor> cursors, LongConsumer reserver) {
        ChangeTracker tracker = changeTracker == null ? new ChangeTracker() : changeTracker;
        changeTracker = tracker;
        ChangeCursor start = tracker.findStart(cursors);
        int[] groups = start == null ? findNonemptyGroups() : tracker.findChangedGroups(start);
        reserver.accept(
                groups.length == 0
                        ? 0
                        : estimateBatchBytes(
                                groups, sample -> table.selectStates(sample).getSizeInBytes()));
        return copyOriginalStates(groups)
                .map(_ -> tracker.createChanges(start, table.selectStates(groups), table.getStateTypes()));
    }

    private void recordChanges(Batch states, boolean isRemoval) {
        if (changeTracker != null) {
            changeTracker.recordChanges(table.getAssignedGroups(), states.rowCount(), table.getGroupCount());
        }
        if (summary != null) {
            summary.recordChanges(states, table.getAssignedGroups(), getRowCounts(), isRemoval);
        }
    }

    private Optional<Batch> selectOriginalStates(FragmentOutput.@Nullable GroupLimit limit, LongConsumer reserver) {
        int[] groups = limit == null || isGlobal || limit.count() >= table.getGroupCount()
                ? findNonemptyGroups()
                : findPassingGroups(limit);
        if (groups == null) {
            return Optional.empty();
        }
        // An original state can be far smaller and cheaper than the retractable one, as a sketch's registers are.
        reserver.accept(estimateBatchBytes(
                groups,
                sample -> copyOriginalStates(sample).map(Batch::getSizeInBytes).orElse(0L)));
        return copyOriginalStates(groups);
    }

    private Optional<Batch> copyOriginalStates(int[] groups) {
        List<Vector> columns = table.selectKeys(groups);
        int originalCount = aggregation.getOriginalAggregates().size();
        List<Integer> ambiguousKeys = aggregation.getAmbiguousKeys();
        for (int index = 0; index < originalCount + ambiguousKeys.size(); index++) {
            List<Vector> states = table.getAccumulator(index).computeOriginalStates(groups);
            if (states == null) {
                return Optional.empty();
            } else if (index < originalCount) {
                columns.addAll(states);
            } else {
                columns.set(ambiguousKeys.get(index - originalCount), states.getFirst());
            }
        }
        return Optional.of(new Batch(columns, groups.length));
    }

    public long getSizeInBytes() {
        return table.getSizeInBytes()
                + (changeTracker == null ? 0 : changeTracker.getSizeInBytes())
                + (summary == null ? 0 : summary.getSizeInBytes());
    }

    /**
     * The last step of {@link #applyDelta}, which may be omitted. {@code reserver} receives the estimated size of the new table
     * before it is built, and may throw.
     */
    public void dropEmptyGroups(LongConsumer reserver) {
        int maxEmptyCount = table.getGroupCount() / GROUPS_PER_EMPTY_GROUP;
        boolean hasGrown = table.getGroupCount() > examinedGroupCount + examinedGroupCount / 4;
        if (emptyGroupCount <= maxEmptyCount && !hasGrown) {
            return;
        }
        // The count includes groups that have gained rows again.
        int[] groups = findNonemptyGroups();
        emptyGroupCount = table.countRemovableGroups(groups);
        boolean isSparse = emptyGroupCount > maxEmptyCount / 2;
        KeyRange range = isSparse || hasGrown ? table.findCompactKeyRange(groups) : null;
        if (isSparse || range != null) {
            reserver.accept(table.estimateIndexedBytes(groups.length));
            GroupTable previous = table;
            table = previous.createTable(range);
            table.setExpectedGroupCount(range == null ? groups.length : 0);
            // A table need not number new groups in the order of their rows.
            IntBuffer newGroups = IntBuffer.allocate(groups.length);
            new StateSlices(previous, groups, StateSlices.MAX_BATCH_BYTES).forEach(states -> {
                table.mergeStates(states);
                newGroups.put(table.getAssignedGroups(), 0, states.rowCount());
            });
            if (changeTracker != null) {
                changeTracker.recordDrop(previous, groups, newGroups.array());
            }
            emptyGroupCount = 0;
            if (summary != null) {
                summary.renumberPairs(newGroups.array());
            }
        }
        examinedGroupCount = table.getGroupCount();
    }

    /** States that are boxed in a batch are larger than in the table, so a sample is measured. */
    private long estimateBatchBytes(int[] groups, ToLongFunction<int[]> sampleMeasurer) {
        long tableBytes = table.estimateIndexedBytes(groups.length);
        if (tableBytes < MIN_SAMPLED_BYTES) {
            return tableBytes;
        }
        int stride = Math.ceilDiv(groups.length, SAMPLED_GROUP_COUNT);
        int[] sample = IntStream.range(0, Math.ceilDiv(groups.length, stride))
                .map(index -> groups[index * stride])
                .toArray();
        return sampleMeasurer.applyAsLong(sample) / sample.length * groups.length;
    }

    private long[] getRowCounts() {
        return ((CountAccumulator) table.getAccumulator(rowCountIndex)).getCounts();
    }

    private int[] findNonemptyGroups() {
        long[] rowCounts = getRowCounts();
        int[] groups = new int[table.getGroupCount()];
        int count = 0;
        for (int group = 0; group < groups.length; group++) {
            if (isGlobal || rowCounts[group] != 0) {
                groups[count++] = group;
            }
        }
        return count == groups.length ? groups : Arrays.copyOf(groups, count);
    }

    /** Takes more and more of the first groups until enough of them pass the limit's filter. Returns null if a result is unknown. */
    private int @Nullable [] findPassingGroups(FragmentOutput.GroupLimit limit) {
        if (!(limit.filter() instanceof FragmentOutput.GroupFilter having)) {
            return findFirstGroups(limit);
        }
        RowFilter filter = ExpressionCompiler.compileFilter(having.predicate(), having.context());
        for (long count = CANDIDATE_GROWTH_FACTOR * limit.count();
                count < table.getGroupCount();
                count *= CANDIDATE_GROWTH_FACTOR) {
            int[] groups = findFirstGroups(new FragmentOutput.GroupLimit(limit.key(), count));
            Batch results = groups == null ? null : computeResults(groups);
            if (results == null) {
                return null;
            }
            if (filter.selectRows(results, null, results.rowCount(), new int[results.rowCount()]) >= limit.count()) {
                return groups;
            }
        }
        return findNonemptyGroups();
    }

    private @Nullable Batch computeResults(int[] groups) {
        List<Vector> results = new ArrayList<>();
        for (AggregateCall call : aggregation.getOriginalAggregates()) {
            List<Vector> states = table.getAccumulator(results.size()).computeOriginalStates(groups);
            if (states == null) {
                return null;
            }
            results.add(StateRollup.computeResults(call, new Batch(states, groups.length), 0));
        }
        return new Batch(results, groups.length);
    }

    /** Returns null if a result that {@code limit} orders by is unknown. */
    private int @Nullable [] findFirstGroups(FragmentOutput.GroupLimit limit) {
        if (limit.count() == 0) {
            return new int[0];
        }
        AggregateCall call = aggregation.getOriginalAggregates().get(limit.key().column());
        Accumulator accumulator = table.getAccumulator(limit.key().column());
        boolean isAverage = AggregateFunction.forCall(call) == AggregateFunction.AVG;
        Accumulator.Totals totals = accumulator.findTotals();
        int[] groups = totals == null
                ? findNonemptyGroups()
                : FirstGroups.selectByTotal(totals, isAverage, getRowCounts(), table.getGroupCount(), limit);
        if (totals != null && !isAverage) {
            return groups;
        }
        List<Vector> states = accumulator.computeOriginalStates(groups);
        return states == null
                ? null
                : FirstGroups.selectByResult(call, new Batch(states, groups.length), groups, limit);
    }
}
