package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.aggregate.SpillingGroupTable;
import com.sonmar.execution.aggregate.StateRollup;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.join.BroadcastJoin;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Aggregates a table before its join to a large dimension, or to a small one of rates. A view keeps the states of each join key, so it does not depend on
 * the dimension's rows; the gateway joins those states and merges them. See journal/varied-panels.md.
 */
final class DeferredJoin {
    /** A smaller build side is cheap to send, is unlikely to change between refreshes, and often prunes the scan. */
    static final int MIN_BUILD_ROW_COUNT = 3000;

    /** A join to so few rows adds few groups, so it is deferred if an aggregate reads them, as it does exchange rates. */
    private static final int MAX_SMALL_BUILD_ROW_COUNT = 256;

    private final Pipeline branch;
    private final FragmentOutput.PartialAggregate output;
    private final List<Pipeline.Step> viewSteps = new ArrayList<>();
    private final List<Pipeline.Step> deferredSteps = new ArrayList<>();
    private final BitSet deferredColumns = new BitSet();
    private final LinearSum linearSum = new LinearSum(deferredColumns);
    /** The columns that the deferred joins look up, and then the group keys that read no deferred column. */
    private final List<Expression> viewKeys = new ArrayList<>();

    private final List<AggregateCall> mergedCalls = new ArrayList<>();
    private final List<AggregateCall> termSums = new ArrayList<>();

    private DeferredJoin(Pipeline branch, FragmentOutput.PartialAggregate output) {
        this.branch = branch;
        this.output = output;
        BitSet argumentColumns = new BitSet();
        output.aggregates().forEach(call -> argumentColumns.or(ColumnMapping.findColumns(call.arguments())));
        for (Pipeline.Step step : branch.steps()) {
            boolean isDeferred = isLargeJoin(step) || readsDeferredColumn(step.predicate());
            if (!isDeferred
                    && step instanceof Pipeline.JoinStep join
                    && isSmallJoin(join)
                    && getBuildColumns(join).intersects(argumentColumns)) {
                viewSteps.add(createKeyFilter(join));
                isDeferred = true;
            }
            (isDeferred ? deferredSteps : viewSteps).add(step);
            if (isDeferred && step instanceof Pipeline.JoinStep join) {
                addJoinKeys(join);
                deferredColumns.or(getBuildColumns(join));
            }
        }
    }

    static boolean isCandidate(PipelineRelation input) {
        return input.isTableScan()
                && input.branches().getFirst().steps().stream()
                        .anyMatch(step -> isLargeJoin(step) || isSmallJoin(step));
    }

    /** Returns the groups of {@code output} over a candidate's {@code branch}, or nothing unless a view has their states. */
    static Optional<SpillingGroupTable> aggregateFromView(
            Pipeline branch, FragmentOutput.PartialAggregate output, PipelineRunner runner) {
        DeferredJoin join = new DeferredJoin(branch, output);
        return join.isSeparable()
                ? runner.readView(new Pipeline(branch.source(), join.viewSteps, List.of(), List.of()), join.planView())
                        .flatMap(states -> join.tryJoinStates(states, runner))
                : Optional.empty();
    }

    static boolean isLargeJoin(Pipeline.Step step) {
        return step instanceof Pipeline.JoinStep join
                && join.build().rowCount() >= MIN_BUILD_ROW_COUNT
                && join.build().rowCount() <= JoinExecutor.MAX_DIMENSION_ROW_COUNT;
    }

    private static boolean isSmallJoin(Pipeline.Step step) {
        return step instanceof Pipeline.JoinStep join
                && join.joinType() == JoinType.INNER
                && join.build().rowCount() <= MAX_SMALL_BUILD_ROW_COUNT;
    }

    private static BitSet getBuildColumns(Pipeline.JoinStep join) {
        BitSet columns = new BitSet();
        columns.set(
                join.firstBuildColumn(),
                join.firstBuildColumn() + join.build().columns().size());
        return columns;
    }

    /** Returns a semi-join that selects the same table rows, and stays equal while the keys of the build side do. */
    private static Pipeline.JoinStep createKeyFilter(Pipeline.JoinStep join) {
        List<SortKey> keys = Expressions.getReferencedColumns(join.predicate()).stream()
                .filter(column -> column >= join.firstBuildColumn())
                .mapToObj(column -> new SortKey(column - join.firstBuildColumn(), false, false))
                .toList();
        Batch build = join.build();
        return new Pipeline.JoinStep(
                JoinType.SEMI,
                join.firstBuildColumn(),
                build.select(RowSorter.sortRows(build, keys), build.rowCount()),
                join.predicate());
    }

    /** Omits the types whose equal values an expression can tell apart, such as 1.0 and 1.00. */
    private void addJoinKeys(Pipeline.JoinStep join) {
        for (Comparison key : BroadcastJoin.findKeys(join.predicate(), join.firstBuildColumn())) {
            Expression operand = key.left() instanceof Expression.Cast cast ? cast.operand() : key.left();
            Representation representation = operand.type().getRepresentation();
            if (operand instanceof Expression.ColumnReference
                    && !readsDeferredColumn(operand)
                    && (representation == Representation.LONG || representation == Representation.BYTES)) {
                Lists.addIfAbsent(viewKeys, operand);
            }
        }
    }

    /** Returns whether all that follows the view depends on a table row only through the join keys and the aggregates' states. */
    private boolean isSeparable() {
        List<Expression> deferred = new ArrayList<>(Transforms.mapList(deferredSteps, Pipeline.Step::predicate));
        output.groupKeys().stream().filter(this::readsDeferredColumn).forEach(deferred::add);
        BitSet otherColumns = ColumnMapping.findColumns(deferred);
        otherColumns.andNot(deferredColumns);
        otherColumns.andNot(ColumnMapping.findColumns(viewKeys));
        return !viewKeys.isEmpty()
                && otherColumns.isEmpty()
                && output.aggregates().stream().allMatch(this::isSeparable);
    }

    private boolean isSeparable(AggregateCall call) {
        return !readsDeferredColumn(call.getFilter())
                && (isMerged(call)
                        || (AggregateFunction.forCall(call) == AggregateFunction.SUM
                                && linearSum.canFactor(call.arguments().getFirst())));
    }

    private FragmentOutput.PartialAggregate planView() {
        output.groupKeys().stream()
                .filter(key -> !readsDeferredColumn(key))
                .forEach(key -> Lists.addIfAbsent(viewKeys, key));
        for (AggregateCall call : output.aggregates()) {
            if (isMerged(call)) {
                mergedCalls.add(call);
            } else {
                linearSum
                        .listTerms(call)
                        .forEach(term -> Lists.addIfAbsent(termSums, linearSum.createTermSum(call, term)));
            }
        }
        return new FragmentOutput.PartialAggregate(viewKeys, Lists.concatenate(termSums, mergedCalls), null);
    }

    /** A coefficient is also evaluated for join keys whose rows a FILTER rejects. Only the ordinary plan can tell whether its error counts. */
    private Optional<SpillingGroupTable> tryJoinStates(List<Batch> states, PipelineRunner runner) {
        try {
            return Optional.of(joinStates(states, runner));
        } catch (SonmarException e) {
            if (e.getState().isDataError()) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private SpillingGroupTable joinStates(List<Batch> states, PipelineRunner runner) {
        List<Expression> inputs = new ArrayList<>();
        List<List<Expression>> stateColumns = new ArrayList<>();
        int columnCount = viewKeys.size() + termSums.size();
        for (AggregateCall call : mergedCalls) {
            stateColumns.add(ColumnMapping.createReferences(StateRollup.getStateTypes(call), columnCount));
            columnCount += stateColumns.getLast().size();
        }
        Source source = new Source.Local(
                () -> BatchStream.of(states)
                        .flatMap(Batches::splitRows)
                        .flatMap(rows -> BatchStream.of(List.of(finishTermSums(rows)))),
                columnCount,
                states.stream().mapToLong(Batch::rowCount).sum());
        Map<Integer, Integer> columns = new HashMap<>();
        Pipeline joined = addDeferredSteps(new Pipeline(source, List.of(), List.of(), List.of()), columns);
        for (Expression key : output.groupKeys()) {
            inputs.add(
                    readsDeferredColumn(key)
                            ? remapColumns(key, columns)
                            : new Expression.ColumnReference(viewKeys.indexOf(key), key.type()));
        }
        List<AggregateCall> calls = new ArrayList<>();
        BitSet valueInputs = new BitSet();
        for (AggregateCall call : output.aggregates()) {
            if (isMerged(call)) {
                inputs.addAll(stateColumns.get(mergedCalls.indexOf(call)));
                calls.add(call);
            } else {
                inputs.add(remapColumns(factorSum(call), columns));
                valueInputs.set(calls.size());
                calls.add(new AggregateCall(call.function(), List.of(inputs.getLast()), false, null, call.type()));
            }
        }
        StateRollup rollup = new StateRollup(ColumnMapping.getTypes(output.groupKeys()), calls, valueInputs);
        SpillingGroupTable groups = new SpillingGroupTable(rollup.keyTypes(), calls, runner.getBudget());
        runner.readRows(
                PipelineRelation.of(joined), _ -> inputs, rows -> groups.mergeStates(rollup.computeStates(rows)));
        return groups;
    }

    /** Fills {@code columns} with the result's index for each column of {@link #branch}, which the term sums follow. */
    private Pipeline addDeferredSteps(Pipeline states, Map<Integer, Integer> columns) {
        for (int index = 0; index < viewKeys.size(); index++) {
            if (viewKeys.get(index) instanceof Expression.ColumnReference key) {
                columns.put(key.index(), index);
            }
        }
        for (int index = 0; index < termSums.size(); index++) {
            columns.put(branch.getColumnCount() + index, viewKeys.size() + index);
        }
        Pipeline joined = states;
        for (Pipeline.Step step : deferredSteps) {
            if (step instanceof Pipeline.JoinStep join) {
                int firstColumn = joined.getColumnCount();
                for (int index = 0; index < join.build().columns().size(); index++) {
                    columns.put(join.firstBuildColumn() + index, firstColumn + index);
                }
                joined = joined.addStep(new Pipeline.JoinStep(
                        join.joinType(), firstColumn, join.build(), remapColumns(join.predicate(), columns)));
            } else {
                joined = joined.addStep(new Pipeline.FilterStep(remapColumns(step.predicate(), columns)));
            }
        }
        return joined;
    }

    /** Replaces the state columns of each term sum with its result. */
    private Batch finishTermSums(Batch states) {
        int column = viewKeys.size();
        List<Vector> columns = new ArrayList<>(states.columns().subList(0, column));
        for (AggregateCall sum : termSums) {
            columns.add(StateRollup.computeResults(sum, states, column));
            column += StateRollup.getStateTypes(sum).size();
        }
        columns.addAll(states.columns().subList(column, states.columns().size()));
        return new Batch(columns, states.rowCount());
    }

    private Expression factorSum(AggregateCall call) {
        return linearSum.factorSum(
                call.arguments().getFirst(),
                term -> new Expression.ColumnReference(
                        branch.getColumnCount() + termSums.indexOf(linearSum.createTermSum(call, term)),
                        DataType.NUMERIC));
    }

    private static Expression remapColumns(Expression expression, Map<Integer, Integer> columns) {
        return Expressions.remapColumns(expression, column -> Objects.requireNonNull(columns.get(column)));
    }

    private boolean isMerged(AggregateCall call) {
        return call.arguments().stream().noneMatch(this::readsDeferredColumn);
    }

    private boolean readsDeferredColumn(Expression expression) {
        return Expressions.getReferencedColumns(expression).intersects(deferredColumns);
    }
}
