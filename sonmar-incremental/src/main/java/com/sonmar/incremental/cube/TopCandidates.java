package com.sonmar.incremental.cube;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RadixSorter;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.type.Representation;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.key.GroupIndex;
import com.sonmar.execution.key.LongIndex;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.RowSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The keys that led a top-N by a count or sum the last time. The next query merges only their states. Its answer is exact if its
 * last row exceeds what any other key can reach, which is the sum of the other keys' maximums in each run. Thread-safe.
 */
final class TopCandidates {
    private static final int CANDIDATES_PER_ROW = 8;
    private static final int MAX_ROW_COUNT = 1000;

    private final Ranking ranking;
    private final LongIndex keyHashes = new LongIndex();
    /** Runs are immutable, so each is divided once. */
    private volatile Map<RowSelection, Division> divisions = Map.of();

    /**
     * @param keyColumn in the cube's states
     * @param stateColumn the first one of the ranked aggregate in the cube's states
     * @param outputColumn the same in the fragment's states
     */
    record Ranking(int keyColumn, int stateColumn, int outputColumn, boolean isSum, int rowCount) {
        /** Returns null unless each run has at most one state for each key of the result, and that state is either added or dropped. */
        static @Nullable Ranking matchPlan(CubePlan plan, FragmentOutput.GroupLimit limit) {
            AggregateCall call = plan.outputAggregates().get(limit.key().column());
            AggregateFunction function = AggregateFunction.forCall(call);
            boolean isSum = function == AggregateFunction.SUM
                    && call.arguments().getFirst().type().getRepresentation() == Representation.LONG;
            int outputColumn = new GroupTable(
                            plan.keyTypes(),
                            plan.outputAggregates().subList(0, limit.key().column()))
                    .getStateTypes()
                    .size();
            Lookup lookup = plan.lookup();
            if ((isSum || function == AggregateFunction.COUNT)
                    && limit.key().descending()
                    && limit.count() > 0
                    && limit.count() <= MAX_ROW_COUNT
                    && plan.keyTypes().size() == 1
                    && plan.stages().stream().allMatch(Stage.Filter.class::isInstance)
                    && plan.outputs().getFirst() instanceof Expression.ColumnReference key
                    && plan.outputs().get(outputColumn) instanceof Expression.ColumnReference state
                    && plan.cube().dimensions().size() == (lookup == null ? 1 : 2)
                    && (lookup == null || (lookup.hashes().length == 1 && lookup.column() != key.index() - 1))) {
                return new Ranking(key.index() - 1, state.index() - 1, outputColumn, isSum, (int) limit.count());
            }
            return null;
        }

        /** Returns each state's result, or {@code unknown} if that is NULL or exceeds a long. */
        long[] readResults(IntFunction<Vector> states, int rowCount, long unknown) {
            long[] counts = ((LongVector) states.apply(0)).values();
            long[] results = Arrays.copyOf(counts, rowCount);
            if (isSum) {
                long[] lows = ((LongVector) states.apply(1)).values();
                long[] highs = ((LongVector) states.apply(2)).values();
                Arrays.setAll(results, row -> counts[row] == 0 || highs[row] != 0 ? unknown : lows[row]);
            }
            return results;
        }
    }

    /** @param maxOtherResult at least 0, which a key that is not in the run contributes */
    private record Division(RowSelection candidates, long maxOtherResult) {}

    /** @param states the fragment's states of all keys */
    TopCandidates(Ranking ranking, Batch states) {
        this.ranking = ranking;
        long[] hashes = VectorHashes.hashRows(List.of(states.getColumn(0)), states.rowCount());
        int[] order = RadixSorter.sortRows(LongVector.of(readOutputResults(states)));
        for (int rank = Math.max(0, order.length - CANDIDATES_PER_ROW * (ranking.rowCount + 1));
                rank < order.length;
                rank++) {
            keyHashes.add(hashes[order[rank]]);
        }
    }

    /** Returns the candidates' groups, or null if another key may be in the answer. */
    @Nullable
    GroupTable mergeCandidates(
            List<List<RowSelection>> segments, Function<List<List<RowSelection>>, GroupTable> merger) {
        Map<RowSelection, Division> previous = divisions;
        Map<RowSelection, Division> current = new HashMap<>();
        List<List<RowSelection>> candidates = new ArrayList<>();
        long maxOtherResult = 0;
        for (List<RowSelection> segment : segments) {
            candidates.add(new ArrayList<>());
            for (RowSelection run : segment) {
                Division division = Objects.requireNonNullElseGet(previous.get(run), () -> divideRun(run));
                current.put(run, division);
                candidates.getLast().add(division.candidates);
                maxOtherResult = LongMath.saturatedAdd(maxOtherResult, division.maxOtherResult);
            }
        }
        divisions = current;
        GroupTable groups = merger.apply(candidates);
        long bound = maxOtherResult;
        return Arrays.stream(readOutputResults(groups.getStates()))
                                .filter(result -> result > bound)
                                .count()
                        >= ranking.rowCount
                ? groups
                : null;
    }

    private long[] readOutputResults(Batch states) {
        return ranking.readResults(
                offset -> states.getColumn(ranking.outputColumn + offset), states.rowCount(), Long.MIN_VALUE);
    }

    private Division divideRun(RowSelection run) {
        int rowCount = run.getRowCount();
        long[] results =
                ranking.readResults(offset -> run.readColumn(ranking.stateColumn + offset), rowCount, Long.MAX_VALUE);
        int[] rows = new int[rowCount];
        keyHashes.findAll(
                LongVector.of(VectorHashes.hashRows(List.of(run.readColumn(ranking.keyColumn)), rowCount)), rows);
        int candidateCount = 0;
        long maxOtherResult = 0;
        for (int index = 0; index < rowCount; index++) {
            if (rows[index] == GroupIndex.ABSENT) {
                maxOtherResult = Math.max(maxOtherResult, results[index]);
            } else {
                rows[candidateCount++] = run.getRow(index);
            }
        }
        return new Division(
                new RowSelection(run.columns(), run.sign(), Arrays.copyOf(rows, candidateCount), 0, candidateCount),
                maxOtherResult);
    }
}
