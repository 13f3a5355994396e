package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.exchange.PartitionOperator;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.explain.PlanExplainer;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.PredicatePushdown;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.execution.window.RankLimit;
import com.sonmar.execution.window.WindowEvaluator;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.evaluate.FoldingLimit;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes the plan of one query on a gateway.
 *
 * <p>Each node becomes a {@link PipelineRelation}. Scans, filters, projections, sorts and the probe sides of joins only extend
 * its pipelines. An aggregation, a limit, the build side of a join and the end of the plan run them, as fragments
 * where they read a table. Every relation carries a total order, so the rows and their order depend only on the plan
 * and the cut.
 */
public final class PlanExecutor {
    private final FragmentRunner fragmentRunner;
    private final TableFunctionResolver tableFunctions;
    private final EvaluationContext context;
    private final PipelineRunner runner;
    private final AggregateExecutor aggregateExecutor;
    private final MemoryBudget budget;
    private final SharedResults sharedResults = new SharedResults();

    private final SubplanRunner subplans = new Subplans(RowOrder.REQUIRED);

    public PlanExecutor(
            FragmentRunner fragmentRunner,
            TableFunctionResolver tableFunctions,
            EvaluationContext context,
            long memoryLimitBytes) {
        this(fragmentRunner, tableFunctions, context, new MemoryBudget(memoryLimitBytes));
    }

    /** The caller closes {@code budget} after the result. */
    public PlanExecutor(
            FragmentRunner fragmentRunner,
            TableFunctionResolver tableFunctions,
            EvaluationContext context,
            MemoryBudget budget) {
        this(fragmentRunner, tableFunctions, context, budget, JoinSideCache.DISABLED);
    }

    public PlanExecutor(
            FragmentRunner fragmentRunner,
            TableFunctionResolver tableFunctions,
            EvaluationContext context,
            MemoryBudget budget,
            JoinSideCache.Scope joinSides) {
        this.fragmentRunner = fragmentRunner;
        this.tableFunctions = tableFunctions;
        this.context = context;
        this.budget = budget;
        runner = new PipelineRunner(fragmentRunner, context, budget, joinSides);
        aggregateExecutor = new AggregateExecutor(runner, context, budget);
    }

    /** Runs {@code plan}, which has no parameters, to completion. Interrupting the thread cancels it. */
    public BatchStream execute(PlanNode plan) {
        return runner.streamRows(executeNode(subplans.prepareQuery(plan)));
    }

    private PipelineRelation executeNode(PlanNode plan) {
        return executeNode(plan, RowOrder.REQUIRED);
    }

    private PipelineRelation executeNode(PlanNode plan, RowOrder order) {
        return switch (plan) {
            case PlanNode.Scan scan -> PipelineRelation.of(Pipeline.createScan(scan));
            case PlanNode.Values values -> PipelineRelation.of(evaluateValues(values), values.types());
            case PlanNode.TableFunction function ->
                PipelineRelation.of(Pipeline.createLocal(
                        TableFunctions.createSource(function, tableFunctions, context), function.types()));
            case PlanNode.Filter(PlanNode.Apply apply, Expression predicate)
            when ApplyExecutor.isUncorrelatedScalar(apply) ->
                new ApplyExecutor(new Subplans(order), context, apply).executeFiltered(predicate);
            case PlanNode.Filter filter ->
                executeFilterInput(filter, order)
                        .mapBranches(branch -> branch.addStep(new Pipeline.FilterStep(
                                branch.bindExpression(filter.predicate(), context, createFoldingLimit()))));
            case PlanNode.Project project ->
                checkInlinedSize(project, executeNode(project.input(), order)).mapBranches(branch -> {
                    FoldingLimit limit = createFoldingLimit();
                    return branch.withOutputs(Plans.rewriteAll(
                            project.expressions(), expression -> branch.bindExpression(expression, context, limit)));
                });
            case PlanNode.Sort sort -> executeNode(sort.input()).mapBranches(branch -> sortBranch(branch, sort.keys()));
            case PlanNode.Aggregate aggregate
            when aggregate.aggregates().stream().anyMatch(CollectingAggregateExecutor::isCollecting) ->
                new CollectingAggregateExecutor(
                                subplans,
                                runner,
                                aggregate,
                                findDerivedExecutor()
                                        .flatMap(derived -> derived.readListedRows(aggregate))
                                        .orElseGet(() -> executeNode(aggregate.input())))
                        .execute(aggregateExecutor);
            case PlanNode.Aggregate aggregate ->
                sharedResults.getOrEvaluate(aggregate, () -> executeAggregate(aggregate, null));
            case PlanNode.Apply apply -> new ApplyExecutor(new Subplans(order), context, apply).execute();
            case PlanNode.Numbering numbering ->
                // The input is one local source, whose only order key is the row's index.
                executeNode(numbering.input())
                        .mapBranches(branch -> branch.withOutputs(Lists.concatenate(
                                branch.outputs(),
                                List.of(Iterables.getOnlyElement(branch.order()).value()))));
            case PlanNode.Window window -> executeWindow(window, null);
            case PlanNode.Expansion expansion ->
                ExpansionStream.createRelation(
                        expansion, executeNode(expansion.input()), runner, tableFunctions, context);
            case PlanNode.Recursion recursion -> new RecursionExecutor(subplans, context, budget, recursion).execute();
            case PlanNode.WorkingTable table ->
                throw new IllegalArgumentException("no recursion has the ID " + table.id());
            case PlanNode.Evaluated evaluated -> (PipelineRelation) evaluated.rows();
            case PlanNode.Limit limit -> executeLimit(limit);
            case PlanNode.Barrier barrier
            when PlanNode.Barrier.isFilteredScan(barrier) ->
                executeNode(barrier.input()).mapBranches(branch -> branch.restrictSource(barrier.identity()));
            case PlanNode.Barrier barrier -> subplans.bufferRows(barrier.input());
            case PlanNode.UnionAll union -> PipelineRelation.concatenate(executeInputs(union.inputs(), order));
            case PlanNode.Explain explain ->
                executeNode(new PlanExplainer(fragmentRunner, context)
                        .explainPlan(
                                explain,
                                recorder -> new PlanExecutor(recorder, tableFunctions, context, budget)
                                        .execute(explain.input())));
            case PlanNode.Join join
            when SemiJoins.canReorder(join) ->
                executeNode(SemiJoins.rewriteJoin(join, executeNode(join.right(), RowOrder.IRRELEVANT), runner), order);
            case PlanNode.Join join
            when JoinOrderer.hasChoice(join) ->
                new JoinOrderer(
                                new Subplans(order),
                                runner,
                                new JoinExecutor(runner, aggregateExecutor, context, 0),
                                context,
                                join)
                        .execute();
            case PlanNode.Join join -> {
                List<PipelineRelation> sides = executeJoinSides(List.of(join.left(), join.right()), order);
                yield new JoinExecutor(runner, aggregateExecutor, context, 0)
                        .executeJoin(join.joinType(), sides.getFirst(), sides.getLast(), join.condition());
            }
        };
    }

    private List<PipelineRelation> executeInputs(List<PlanNode> inputs, RowOrder order) {
        Function<PlanNode, PipelineRelation> executor = input -> executeNode(input, order);
        return inputs.stream().filter(PlanExecutor::runsFragments).count() > 1
                ? Lists.mapConcurrently(inputs, executor)
                : inputs.stream().map(executor).toList();
    }

    /** Drops an irrelevant order if at least two sides are large, because one of those will be built. */
    private List<PipelineRelation> executeJoinSides(List<PlanNode> inputs, RowOrder order) {
        List<PipelineRelation> sides = executeInputs(inputs, order);
        return order == RowOrder.IRRELEVANT
                        && sides.stream()
                                        .filter(side ->
                                                runner.estimateSourceRowCount(side) > JoinExecutor.LARGE_SIDE_ROW_COUNT)
                                        .count()
                                > 1
                ? sides.stream().map(PipelineRelation::withoutOrder).toList()
                : sides;
    }

    private PipelineRelation executeFilterInput(PlanNode.Filter filter, RowOrder order) {
        WindowLimit limit = WindowLimit.matchFilter(filter);
        if (limit == null) {
            return executeNode(filter.input(), order);
        }
        return executeWindow(
                findDerivedExecutor().orElse(null) instanceof DerivedExecutor derived
                                && TopRowsView.match(limit) instanceof TopRowsView view
                        ? (PlanNode.Window)
                                Plans.replaceNode(limit.window(), view.sort().input(), view.executeInput(derived))
                        : limit.window(),
                limit);
    }

    private PipelineRelation executeWindow(PlanNode.Window window, @Nullable WindowLimit limit) {
        PipelineRelation input = executeNode(new PlanNode.Sort(window.input(), window.getSortKeys()));
        RowLayout layout = RowLayout.create(input);
        BufferedRelation buffered = new BufferedRelation(layout, new SpillBuffer(budget));
        Partitioning partitioning = new Partitioning(layout.getTypes(), window.partitionColumns());
        RankLimit rankLimit = limit == null ? RankLimit.NONE : limit.rankLimit();
        Shuffle rows = runner.shuffleBranches(
                input,
                branch -> limit == null
                        ? layout.createOutput(branch, TopNBuffer.UNLIMITED)
                        : limit.createOutput(layout, branch),
                partitioning,
                buffered.rows()::addRows);
        if (rows == null) {
            BatchStream sortedRows = rankLimit.filterRows(window, runner.streamRows(buffered.toRelation()));
            buffered.rows().close();
            SpillBuffer results = new SpillBuffer(budget);
            WindowEvaluator.evaluateStream(window, sortedRows, context, budget, results::addRows);
            return PipelineRelation.of(results, window.getOutputTypes());
        }
        PlanNode.Window overLayout = new PlanNode.Window(
                new PlanNode.Values(rows.types(), List.of()),
                window.partitionColumns(),
                window.order(),
                window.calls());
        List<Expression> columns = Plans.getColumns(overLayout);
        Pipeline sorted = layout.createPipeline(Source.Exchange.of(
                new PartitionOperator.Window(rows, layout.keys(), overLayout, rankLimit), columns.size()));
        return PipelineRelation.of(sorted.withOutputs(
                Lists.concatenate(sorted.outputs(), columns.subList(rows.types().size(), columns.size()))));
    }

    private Optional<DerivedExecutor> findDerivedExecutor() {
        return fragmentRunner
                .findMirrors()
                .map(mirrors -> new DerivedExecutor(mirrors, subplans, aggregateExecutor, runner));
    }

    /** May omit the groups beyond {@code limit}. */
    private PipelineRelation executeAggregate(PlanNode.Aggregate node, FragmentOutput.@Nullable GroupLimit limit) {
        Optional<DerivedExecutor> derived = findDerivedExecutor();
        return derived.flatMap(executor -> executor.executeAggregate(node, limit))
                .orElseGet(() -> {
                    PipelineRelation input = checkInlinedSize(node, executeNode(node.input(), RowOrder.IRRELEVANT));
                    return derived.flatMap(executor -> executor.executeWithMovingTimes(
                                    input,
                                    new FragmentOutput.PartialAggregate(node.groupKeys(), node.aggregates(), limit)))
                            .orElseGet(() -> limit == null
                                    ? aggregateExecutor.executeAggregate(input, node.groupKeys(), node.aggregates())
                                    : aggregateExecutor.executeLimitedAggregate(
                                            input, node.groupKeys(), node.aggregates(), limit));
                });
    }

    /** Returns the rows of {@code relation} from index {@code offset} to {@code endRow}, ordered by their row numbers. They may spill. */
    private PipelineRelation numberRows(PipelineRelation relation, long offset, long endRow) {
        SpillBuffer rows = new SpillBuffer(budget);
        try (BatchStream stream = runner.streamRows(relation, endRow)) {
            long remainingOffset = offset;
            for (Batch batch = stream.readNext(); batch != null; batch = stream.readNext()) {
                int skippedCount = (int) Math.min(remainingOffset, batch.rowCount());
                rows.addRows(batch.slice(skippedCount, batch.rowCount()));
                remainingOffset -= skippedCount;
            }
        }
        return PipelineRelation.of(rows, relation.getTypes());
    }

    private PipelineRelation executeLimit(PlanNode.Limit node) {
        long offset = evaluateRowCount(node.offset(), 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
        long count = evaluateRowCount(
                node.count(), TopNBuffer.UNLIMITED, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
        List<DataType> types = node.getOutputTypes();
        if (count == 0) {
            return PipelineRelation.of(Batch.concatenate(types, List.of()), types);
        }
        if (count == TopNBuffer.UNLIMITED) {
            return numberRows(executeNode(node.input()), offset, TopNBuffer.UNLIMITED);
        }
        long endRow = LongMath.saturatedAdd(offset, count);
        PipelineRelation firstRows = executeFirstRows(node.input(), null, endRow);
        return offset == 0
                ? PipelineRelation.of(runner.collectRows(firstRows, endRow), types)
                : numberRows(firstRows, offset, endRow);
    }

    /** Executes a plan of which only the first {@code count} rows by {@code key}, or else by its own order, are needed. */
    private PipelineRelation executeFirstRows(PlanNode plan, @Nullable SortKey key, long count) {
        Expression having = plan instanceof PlanNode.Filter filter ? filter.predicate() : Expressions.TRUE;
        PlanNode unfiltered = plan instanceof PlanNode.Filter filter ? filter.input() : plan;
        if (key != null
                && unfiltered
                        instanceof PlanNode.Aggregate(PlanNode input, List<Expression> keys, List<AggregateCall> calls)
                && key.column() >= keys.size()
                && calls.stream().noneMatch(CollectingAggregateExecutor::isCollecting)
                && !FunctionResolver.canFail(having)
                && ColumnMapping.readsOnly(having, keys.size(), keys.size() + calls.size())
                // The groups that nearly tie by an average need not be the next ones, so they must not be counted.
                && (having.equals(Expressions.TRUE)
                        || AggregateFunction.forCall(calls.get(key.column() - keys.size())) != AggregateFunction.AVG)) {
            FragmentOutput.GroupFilter groupFilter = having.equals(Expressions.TRUE)
                    ? null
                    : new FragmentOutput.GroupFilter(ColumnMapping.shiftColumns(having, -keys.size()), context);
            PipelineRelation groups = executeAggregate(
                    new PlanNode.Aggregate(input, keys, calls),
                    new FragmentOutput.GroupLimit(key.withColumn(key.column() - keys.size()), count, groupFilter));
            return executeNode(new PlanNode.Filter(new PlanNode.Evaluated(groups), having));
        }
        SortKey inputKey = switch (plan) {
            case PlanNode.Sort sort
            when key == null && !sort.keys().isEmpty() -> sort.keys().getFirst();
            // Any other expression could fail on a row that is omitted.
            case PlanNode.Project project
            when key != null && project.expressions().stream().allMatch(Expression.ColumnReference.class::isInstance) ->
                key.withColumn(
                        ((Expression.ColumnReference) project.expressions().get(key.column())).index());
            default -> null;
        };
        return executeNode(
                inputKey == null
                        ? plan
                        : Plans.rewriteNode(
                                plan,
                                input -> new PlanNode.Evaluated(executeFirstRows(input, inputKey, count)),
                                expression -> expression));
    }

    private long evaluateRowCount(Expression expression, long defaultCount, String clause, SqlState negativeState) {
        if (!(ConstantFolder.evaluate(expression, context).object() instanceof Long count)) {
            return defaultCount;
        }
        if (count < 0) {
            throw new SonmarException(negativeState, clause + " must not be negative, but is " + count);
        }
        return count;
    }

    private Batch evaluateValues(PlanNode.Values values) {
        List<Vector> columns = new ArrayList<>();
        for (DataType type : values.types()) {
            VectorBuilder builder = new VectorBuilder(type, values.rows().size());
            for (List<Expression> row : values.rows()) {
                Expression value = Expressions.cast(row.get(columns.size()), type);
                builder.appendObject(ConstantFolder.evaluate(value, context).object());
            }
            columns.add(builder.build());
        }
        return new Batch(columns, values.rows().size());
    }

    /** Applies the size limit to all expressions of {@code node} together, while they still share their inlined parts. */
    private static PipelineRelation checkInlinedSize(PlanNode node, PipelineRelation input) {
        Expression all = Expressions.and(Plans.getExpressions(node));
        input.branches()
                .forEach(branch -> Plans.checkExpressionSize(Expressions.substituteColumns(all, branch.outputs())));
        return input;
    }

    private static Pipeline sortBranch(Pipeline branch, List<SortKey> keys) {
        List<OrderKey> order = keys.stream()
                .map(key -> new OrderKey(branch.outputs().get(key.column()), key.descending(), key.nullsFirst()))
                .toList();
        return branch.withOrder(Lists.concatenate(order, branch.order()));
    }

    /** Returns whether turning {@code plan} into a relation can wait for workers. */
    private static boolean runsFragments(PlanNode plan) {
        return Plans.containsNode(
                plan,
                node -> (node instanceof PlanNode.Aggregate
                                || node instanceof PlanNode.Limit
                                || node instanceof PlanNode.Apply
                                || node instanceof PlanNode.Window
                                || node instanceof PlanNode.Join)
                        && Plans.containsNode(node, PlanNode.Scan.class::isInstance));
    }

    private FoldingLimit createFoldingLimit() {
        return new FoldingLimit(budget::reserveTransientBytes);
    }

    /** A subquery is folded when it runs, so that one that no row needs raises no error. */
    private PlanNode foldConstants(PlanNode plan, FoldingLimit limit) {
        Iterator<Boolean> isFolded =
                Stream.iterate(true, _ -> !(plan instanceof PlanNode.Apply)).iterator();
        PlanNode folded = Plans.rewriteNode(
                plan,
                input -> isFolded.next() ? foldConstants(input, limit) : input,
                expression -> ConstantFolder.fold(expression, context, limit));
        return folded instanceof PlanNode.Join join ? ConstantJoins.inlineTimeBounds(join, context) : folded;
    }

    private final class Subplans implements SubplanRunner {
        private final RowOrder order;

        Subplans(RowOrder order) {
            this.order = order;
        }

        @Override
        public PipelineRelation executeNode(PlanNode plan) {
            return PlanExecutor.this.executeNode(plan, order);
        }

        @Override
        public List<PipelineRelation> executeJoinSides(List<PlanNode> plans) {
            return PlanExecutor.this.executeJoinSides(plans, order);
        }

        @Override
        public PlanNode preparePlan(PlanNode plan) {
            return PredicatePushdown.pushPredicates(foldConstants(plan, createFoldingLimit()));
        }

        @Override
        public Batch collectRows(PlanNode plan) {
            return runner.collectRows(PlanExecutor.this.executeNode(plan), TopNBuffer.UNLIMITED);
        }

        @Override
        public PipelineRelation bufferRows(PlanNode plan) {
            return numberRows(PlanExecutor.this.executeNode(plan), 0, TopNBuffer.UNLIMITED);
        }
    }
}
