package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.aggregate.Percentiles;
import com.sonmar.execution.aggregate.SpillingGroupTable;
import com.sonmar.execution.aggregate.ValueSummary;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.exchange.PartitionOperator;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.execution.sort.SortedGroups;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.functions.evaluate.FoldingLimit;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs aggregations: each branch of the input computes partial states, which are merged here. A DISTINCT or
 * ordered-set aggregate instead groups by its argument too, in a concurrent pass of its own.
 */
final class AggregateExecutor {
    static final AggregateCall COUNT_ROWS =
            new AggregateCall(AggregateFunction.COUNT.getId(), List.of(), false, null, DataType.BIGINT);

    /** With more groups than this, the results of several passes are merged in bounded memory instead of sorted. */
    private static final long MAX_SORTED_GROUP_COUNT = 50_000;

    /** The same holds for groups that take more than this fraction of the memory limit. */
    private static final double MAX_SORTED_LIMIT_FRACTION = 1.0 / 16;

    private final PipelineRunner runner;
    private final EvaluationContext context;
    private final MemoryBudget budget;

    AggregateExecutor(PipelineRunner runner, EvaluationContext context, MemoryBudget budget) {
        this.runner = runner;
        this.context = context;
        this.budget = budget;
    }

    /** Returns the groups, ordered by key. */
    PipelineRelation executeAggregate(PipelineRelation input, List<Expression> keys, List<AggregateCall> calls) {
        Map<List<Expression>, List<AggregateCall>> passes = groupIntoPasses(calls);
        List<PipelineRelation> passResults = Lists.mapConcurrently(
                List.copyOf(passes.entrySet()),
                pass -> pass.getKey().isEmpty()
                        ? mergePartials(input, keys, pass.getValue(), null)
                        : readValueSummary(input, keys, pass.getKey().getFirst(), pass.getValue())
                                .orElseGet(() -> aggregateDistinctValues(
                                        input, keys, pass.getKey().getFirst(), pass.getValue())));
        return combinePasses(passResults, keys.size(), findResultIndexes(calls, passes));
    }

    /** Returns whether each pass of {@code calls} has states, or is a {@link ValueSummary}. */
    static boolean canUseViews(List<AggregateCall> calls) {
        return groupIntoPasses(calls).entrySet().stream()
                .allMatch(pass -> pass.getKey().isEmpty()
                        || ValueSummary.isSupported(
                                new FragmentOutput.PartialAggregate(List.of(), pass.getValue(), null)));
    }

    static boolean hasPartialState(AggregateCall call) {
        return findGroupedArgument(call).isEmpty();
    }

    /** Like {@link #executeAggregate}, if {@code passExecutor} returns the keys and the results of each pass. */
    Optional<PipelineRelation> executePasses(
            FragmentOutput.PartialAggregate aggregation,
            Function<FragmentOutput.PartialAggregate, Optional<Batch>> passExecutor) {
        List<Expression> keys = aggregation.groupKeys();
        Map<List<Expression>, List<AggregateCall>> passes = groupIntoPasses(aggregation.aggregates());
        List<FragmentOutput.PartialAggregate> outputs = new ArrayList<>();
        for (Map.Entry<List<Expression>, List<AggregateCall>> pass : passes.entrySet()) {
            outputs.add(
                    pass.getKey().isEmpty()
                            ? new FragmentOutput.PartialAggregate(
                                    keys, pass.getValue(), passes.size() == 1 ? aggregation.limit() : null)
                            : new FragmentOutput.PartialAggregate(
                                    keys,
                                    replaceArguments(
                                            pass.getValue(), pass.getKey().getFirst()),
                                    null));
            if (!pass.getKey().isEmpty() && !ValueSummary.isSupported(outputs.getLast())) {
                return Optional.empty();
            }
        }
        List<PipelineRelation> passResults = Lists.mapConcurrently(
                        outputs,
                        output -> passExecutor
                                .apply(output)
                                .map(results -> orderResults(results, keys, output.aggregates())))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        return passResults.size() < passes.size()
                ? Optional.empty()
                : Optional.of(
                        combinePasses(passResults, keys.size(), findResultIndexes(aggregation.aggregates(), passes)));
    }

    /** The aggregates that share a pass have one distinct argument; the empty list stands for none. */
    private static Map<List<Expression>, List<AggregateCall>> groupIntoPasses(List<AggregateCall> calls) {
        Map<List<Expression>, List<AggregateCall>> passes = new LinkedHashMap<>();
        for (AggregateCall call : calls) {
            passes.computeIfAbsent(findGroupedArgument(call), _ -> new ArrayList<>())
                    .add(call);
        }
        if (passes.isEmpty()) {
            passes.put(List.of(), List.of());
        }
        return passes;
    }

    private static List<Integer> findResultIndexes(
            List<AggregateCall> calls, Map<List<Expression>, List<AggregateCall>> passes) {
        return Transforms.mapList(
                calls, passes.values().stream().flatMap(List::stream).toList()::indexOf);
    }

    /** {@code argument} includes the filter of each call. */
    private static List<AggregateCall> replaceArguments(List<AggregateCall> calls, Expression argument) {
        return Transforms.mapList(calls, call -> call.withArgument(argument).withFilter(Expressions.TRUE));
    }

    private PipelineRelation orderResults(Batch results, List<Expression> keys, List<AggregateCall> calls) {
        return orderGroups(
                Source.Local.of(runner.retainRows(results)),
                ColumnMapping.createReferences(getResultTypes(keys, calls), 0),
                keys.size());
    }

    /**
     * Joins relations of keys and results by their keys. The first has every group, and a result that another lacks is NULL.
     *
     * @param resultIndexes the results to return, which are numbered across all {@code passes}
     */
    PipelineRelation mergePasses(List<PipelineRelation> passes, int keyCount, List<Integer> resultIndexes) {
        List<PipelineRelation> padded = new ArrayList<>();
        for (PipelineRelation pass : passes) {
            int passIndex = padded.size();
            padded.add(pass.withoutOrder()
                    .mapBranches(branch -> branch.withOutputs(concatenatePasses(
                            IntStream.range(0, passes.size())
                                    .mapToObj(index -> index == passIndex
                                            ? branch.outputs()
                                            : createNulls(passes.get(index), branch, keyCount))
                                    .toList(),
                            keyCount,
                            resultIndexes))));
        }
        List<Expression> columns =
                ColumnMapping.createReferences(padded.getFirst().getTypes(), 0);
        return mergePartials(
                PipelineRelation.concatenate(padded),
                columns.subList(0, keyCount),
                columns.stream()
                        .skip(keyCount)
                        .map(result -> new AggregateCall(
                                AggregateFunction.MAX.getId(), List.of(result), false, null, result.type()))
                        .toList(),
                null);
    }

    /** Returns the columns of {@code pass} as the keys of {@code branch} and NULL results. */
    private static List<Expression> createNulls(PipelineRelation pass, Pipeline branch, int keyCount) {
        return Lists.concatenate(
                branch.outputs().subList(0, keyCount),
                pass.getTypes().stream()
                        .skip(keyCount)
                        .<Expression>map(type -> new Expression.Constant(Value.ofNull(type)))
                        .toList());
    }

    /** Like {@link #mergePasses}, for passes that all have the same groups, so that sorting aligns their rows. */
    private PipelineRelation combinePasses(List<PipelineRelation> passes, int keyCount, List<Integer> resultIndexes) {
        if (passes.size() == 1) {
            return passes.getFirst();
        }
        if (runner.estimateSourceRowCount(passes.getFirst()) > MAX_SORTED_GROUP_COUNT) {
            return mergePasses(passes, keyCount, resultIndexes);
        }
        List<Batch> results = new ArrayList<>();
        for (PipelineRelation pass : passes) {
            Batch groups = tryCollectGroups(pass, keyCount);
            if (groups == null) {
                return mergePasses(passes, keyCount, resultIndexes);
            }
            results.add(groups);
        }
        return PipelineRelation.of(
                new Batch(
                        concatenatePasses(Transforms.mapList(results, Batch::columns), keyCount, resultIndexes),
                        results.getFirst().rowCount()),
                concatenatePasses(Transforms.mapList(passes, PipelineRelation::getTypes), keyCount, resultIndexes));
    }

    private static <T> List<T> concatenatePasses(
            List<List<T>> columnsByPass, int keyCount, List<Integer> resultIndexes) {
        List<T> results = columnsByPass.stream()
                .flatMap(columns -> columns.stream().skip(keyCount))
                .toList();
        return Lists.concatenate(
                columnsByPass.getFirst().subList(0, keyCount), Transforms.mapList(resultIndexes, results::get));
    }

    /** Like {@link #executeAggregate}, but may omit the groups beyond {@code limit}. */
    PipelineRelation executeLimitedAggregate(
            PipelineRelation input, List<Expression> keys, List<AggregateCall> calls, FragmentOutput.GroupLimit limit) {
        return input.branches().size() == 1
                        && calls.stream()
                                .allMatch(call -> findGroupedArgument(call).isEmpty())
                ? mergePartials(input, keys, calls, limit)
                : executeAggregate(input, keys, calls);
    }

    /** Returns each distinct value of {@code keys} with its row count. */
    PipelineRelation countRows(PipelineRelation input, List<Expression> keys) {
        return mergePartials(input, keys, List.of(COUNT_ROWS), null);
    }

    /** Returns the keys and then the results of {@code calls}, ordered by key. */
    private PipelineRelation mergePartials(
            PipelineRelation input,
            List<Expression> keys,
            List<AggregateCall> calls,
            FragmentOutput.@Nullable GroupLimit limit) {
        ConditionalSums sums = new ConditionalSums(input, calls, context);
        List<AggregateCall> parts = Transforms.mapList(sums.getParts(), call -> narrowArgument(sums.getInput(), call));
        return orderGroups(
                computeGroups(sums.getInput(), keys, parts, sums.getParts().equals(calls) ? limit : null),
                sums.combineResults(ColumnMapping.createReferences(getResultTypes(keys, parts), 0)),
                keys.size());
    }

    private Source computeGroups(
            PipelineRelation input,
            List<Expression> keys,
            List<AggregateCall> calls,
            FragmentOutput.@Nullable GroupLimit limit) {
        int columnCount = keys.size() + calls.size();
        if (DeferredJoin.isCandidate(input)) {
            Pipeline scan = input.branches().getFirst();
            Optional<SpillingGroupTable> groups =
                    DeferredJoin.aggregateFromView(scan, createPartialAggregate(scan, keys, calls, null), runner);
            if (groups.isPresent()) {
                return bufferResults(groups.get(), columnCount);
            }
        }
        List<DataType> keyTypes = ColumnMapping.getTypes(keys);
        SpillingGroupTable table = new SpillingGroupTable(keyTypes, calls, budget);
        Shuffle states = runner.shuffleBranches(
                input,
                branch -> createPartialAggregate(branch, keys, calls, limit),
                new Partitioning(
                        table.getStateTypes(),
                        IntStream.range(0, keys.size()).boxed().toList()),
                table::mergeStates);
        return states == null
                ? bufferResults(table, columnCount)
                : Source.Exchange.of(new PartitionOperator.Aggregation(states, keyTypes, calls), columnCount);
    }

    private static PipelineRelation orderGroups(Source source, List<Expression> outputs, int keyCount) {
        List<Expression> order =
                keyCount == 0 ? List.of(new Expression.Constant(Value.ofBigint(0))) : outputs.subList(0, keyCount);
        return PipelineRelation.of(
                new Pipeline(source, List.of(), outputs, Transforms.mapList(order, OrderKey::createAscending)));
    }

    private Source bufferResults(SpillingGroupTable table, int columnCount) {
        SpillBuffer groups = new SpillBuffer(budget);
        table.takeResults(results -> Batches.splitRows(results).forEach(groups::addRows));
        return new Source.Streamed(
                (columns, consumer) -> PipelineRunner.consumeInParallel(
                        groups.readRows(), rows -> consumer.accept(rows.selectColumns(columns))),
                columnCount,
                groups.getRowCount());
    }

    private Batch collectGroups(PipelineRelation groups) {
        return runner.collectRows(groups, TopNBuffer.UNLIMITED);
    }

    /** Returns null if the rows are too large to sort in memory. Without keys they are one group, which must fit. */
    private @Nullable Batch tryCollectGroups(PipelineRelation groups, int keyCount) {
        return keyCount == 0
                ? collectGroups(groups)
                : runner.tryCollectRows(
                        groups, sizeInBytes -> sizeInBytes <= MAX_SORTED_LIMIT_FRACTION * budget.getLimitBytes());
    }

    private FragmentOutput.PartialAggregate createPartialAggregate(
            Pipeline branch,
            List<Expression> keys,
            List<AggregateCall> calls,
            FragmentOutput.@Nullable GroupLimit limit) {
        FoldingLimit foldingLimit = new FoldingLimit(budget::reserveTransientBytes);
        return new FragmentOutput.PartialAggregate(
                Plans.rewriteAll(keys, key -> branch.bindExpression(key, context, foldingLimit)),
                Plans.rewriteCalls(calls, expression -> branch.bindExpression(expression, context, foldingLimit)),
                limit);
    }

    /** Like {@link #narrowBoundArgument}, if the argument has the same narrow type in each branch. */
    private AggregateCall narrowArgument(PipelineRelation input, AggregateCall call) {
        if (!sumsBoxedValues(call)) {
            return call;
        }
        Expression argument = call.arguments().getFirst();
        List<DataType> types = input.branches().stream()
                .map(branch -> narrowBoundArgument(call.withArgument(branch.bindExpression(argument, context))))
                .map(bound -> bound.arguments().getFirst().type())
                .distinct()
                .toList();
        // Folding removes the pair of casts.
        return types.size() > 1 ? call : call.withArgument(Expressions.cast(argument, types.getFirst()));
    }

    /** Lets a sum read a narrow decimal rather than its cast to the unconstrained type, which is boxed. */
    static AggregateCall narrowBoundArgument(AggregateCall call) {
        return sumsBoxedValues(call)
                        && call.arguments().getFirst()
                                instanceof Expression.Cast(Expression operand, DataType _, Expression.CastContext _)
                        && operand.type().kind() == TypeKind.NUMERIC
                        && operand.type().scale() >= 0
                ? call.withArgument(operand)
                : call;
    }

    private static boolean sumsBoxedValues(AggregateCall call) {
        AggregateFunction function = AggregateFunction.forCall(call);
        return (function == AggregateFunction.SUM || function == AggregateFunction.AVG)
                && call.arguments().getFirst().type().equals(DataType.NUMERIC);
    }

    /** Returns the result of {@link #aggregateDistinctValues} if a view can compute it without sending the values. */
    private Optional<PipelineRelation> readValueSummary(
            PipelineRelation input, List<Expression> keys, Expression argument, List<AggregateCall> calls) {
        Pipeline branch = input.branches().getFirst();
        if (input.branches().size() > 1
                || !(branch.source() instanceof Source.Table)
                || branch.steps().stream().anyMatch(DeferredJoin::isLargeJoin)) {
            return Optional.empty();
        }
        FragmentOutput.PartialAggregate output =
                createPartialAggregate(branch, keys, replaceArguments(calls, argument), null);
        return ValueSummary.isSupported(output)
                ? runner.readView(branch, output)
                        .map(results ->
                                orderResults(Batch.concatenate(getResultTypes(keys, calls), results), keys, calls))
                : Optional.empty();
    }

    private PipelineRelation aggregateDistinctValues(
            PipelineRelation input, List<Expression> keys, Expression argument, List<AggregateCall> calls) {
        List<Expression> extendedKeys = Lists.concatenate(keys, List.of(argument));
        PipelineRelation valueCounts = countRows(input, extendedKeys);
        List<DataType> types = ColumnMapping.getTypes(extendedKeys);
        List<Expression> references = ColumnMapping.createReferences(types, 0);
        List<AggregateCall> distinctCalls = new ArrayList<>();
        for (AggregateCall call : calls) {
            if (!isOrderedSet(call)) {
                List<Expression> arguments = new ArrayList<>(call.arguments());
                arguments.set(0, references.getLast());
                distinctCalls.add(new AggregateCall(call.function(), arguments, false, null, call.type()));
            }
        }
        PipelineRelation groups = mergePartials(valueCounts, references.subList(0, keys.size()), distinctCalls, null);
        if (distinctCalls.size() == calls.size()) {
            return groups;
        }
        Batch sortedCounts = !keys.isEmpty() && runner.estimateSourceRowCount(valueCounts) > MAX_SORTED_GROUP_COUNT
                ? null
                : tryCollectGroups(valueCounts, keys.size());
        if (sortedCounts == null) {
            List<AggregateCall> callsInPassOrder = calls.stream()
                    .sorted(Comparator.comparing(AggregateExecutor::isOrderedSet))
                    .toList();
            PipelineRelation percentiles =
                    streamPercentiles(valueCounts, keys, callsInPassOrder.subList(distinctCalls.size(), calls.size()));
            return mergePasses(
                    List.of(groups, percentiles), keys.size(), Transforms.mapList(calls, callsInPassOrder::indexOf));
        }
        Batch sortedGroups = collectGroups(groups);
        List<Vector> columns = new ArrayList<>(sortedGroups.columns());
        for (int index = 0; index < calls.size(); index++) {
            if (isOrderedSet(calls.get(index))) {
                columns.add(keys.size() + index, Percentiles.computeResults(calls.get(index), sortedCounts));
            }
        }
        return PipelineRelation.of(new Batch(columns, sortedGroups.rowCount()), getResultTypes(keys, calls));
    }

    private PipelineRelation streamPercentiles(
            PipelineRelation valueCounts, List<Expression> keys, List<AggregateCall> calls) {
        SortedGroups groups =
                new SortedGroups(valueCounts.getTypes(), RowSorter.createAscendingKeys(keys.size()), budget);
        SpillBuffer results = new SpillBuffer(budget);
        groups.readGroups(runner.streamRows(valueCounts), rows -> {
            int[] starts = groups.findStarts(rows);
            List<Vector> percentiles = Transforms.mapList(calls, call -> Percentiles.computeResults(call, rows));
            results.addRows(Batches.appendColumns(
                    Batches.sliceColumns(rows, 0, keys.size()).select(starts, starts.length),
                    new Batch(percentiles, starts.length)));
        });
        return PipelineRelation.of(results, getResultTypes(keys, calls));
    }

    /** Returns the expression by which {@code call} must group, if any. It is NULL where the filter rejects a row. */
    private static List<Expression> findGroupedArgument(AggregateCall call) {
        if (!call.distinct() && !isOrderedSet(call)) {
            return List.of();
        }
        return List.of(DerivedPlan.guardValue(call.getFilter(), call.arguments().getFirst()));
    }

    private static boolean isOrderedSet(AggregateCall call) {
        return AggregateFunction.forCall(call).isOrderedSet();
    }

    private static List<DataType> getResultTypes(List<Expression> keys, List<AggregateCall> calls) {
        return Lists.concatenate(ColumnMapping.getTypes(keys), Transforms.mapList(calls, AggregateCall::type));
    }
}
