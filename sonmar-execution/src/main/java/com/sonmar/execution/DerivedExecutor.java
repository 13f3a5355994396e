package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.TopRows;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.mirror.ViewMirror;
import com.sonmar.execution.mirror.ViewMirrors;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.ColumnPruner;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers from mirrors of views the aggregations that one view cannot: those over joins of large tables, over windows, over other
 * aggregations, and with moving times beside the time column's. Without a result, the caller runs the ordinary plan.
 */
record DerivedExecutor(ViewMirrors mirrors, SubplanRunner plans, AggregateExecutor aggregates, PipelineRunner runner) {
    /** Returns the groups of {@code node}, or at least those within {@code limit}. */
    Optional<PipelineRelation> executeAggregate(PlanNode.Aggregate node, FragmentOutput.@Nullable GroupLimit limit) {
        if (AgeAggregates.rewriteAggregate(node, runner.getContext()) instanceof PlanNode rewritten) {
            return Optional.of(plans.executeNode(rewritten));
        }
        if (findScalarFilter(node.input()) instanceof PlanNode.Filter filter
                && !Iterables.any(node.aggregates(), TopRows::isCall)) {
            return new ApplyExecutor(plans, runner.getContext(), (PlanNode.Apply) filter.input())
                    .inlineScalar(filter.predicate())
                    .map(inlined ->
                            plans.executeNode(ColumnPruner.pruneColumns(Plans.replaceNode(node, filter, inlined))));
        }
        return AggregateExecutor.canUseViews(node.aggregates())
                        && StarJoinPlanner.planJoin(node, runner) instanceof StarJoin join
                ? catchFailure(() -> executeJoin(node, join, limit))
                : Optional.empty();
    }

    /** Like {@link #executeAggregate}, for table rows whose filters or {@code aggregation} have moving times. */
    Optional<PipelineRelation> executeWithMovingTimes(
            PipelineRelation input, FragmentOutput.PartialAggregate aggregation) {
        if (!input.isTableScan()) {
            return Optional.empty();
        }
        Pipeline branch = input.branches().getFirst();
        MovingTimes times = MovingTimes.forTable(branch, runner.getContext());
        List<Expression> expressions = Lists.concatenate(
                branch.getConjuncts(),
                Plans.rewriteAll(
                        aggregation.listExpressions(),
                        expression -> Expressions.substituteColumns(expression, branch.outputs())));
        return Iterables.any(expressions, times::isMoving)
                        && !Iterables.any(expressions, FunctionResolver::dependsOnStatement)
                        && AggregateExecutor.canUseViews(aggregation.aggregates())
                ? catchFailure(() -> aggregateTableRows(branch, List.of(), List.of(), List.of(), aggregation))
                : Optional.empty();
    }

    /** Returns the input of {@code node} from a mirror, if an aggregate lists table rows in their {@link ValueOrder}. */
    Optional<PipelineRelation> readListedRows(PlanNode.Aggregate node) {
        return Iterables.any(node.aggregates(), CollectingAggregateExecutor::dependsOnRowOrder)
                        && ValueOrder.findTotalSort(node.input()) instanceof PlanNode.Sort sort
                        && new InputSizes(runner).hasOneLargeScan(sort)
                ? catchFailure(() -> MirroredInput.read(
                                node.input(), new ViewLeaf.Rows(sort.input(), List.of(), false), plans, runner)
                        .map(rows -> PipelineRelation.of(
                                rows.readGroups(rows.version().filterRows(Expressions.TRUE), runner))))
                : Optional.empty();
    }

    private Optional<PipelineRelation> executeJoin(
            PlanNode.Aggregate node, StarJoin join, FragmentOutput.@Nullable GroupLimit limit) {
        List<Optional<MirroredInput>> found = Lists.mapConcurrently(
                join.mirroredSides(), side -> MirroredInput.read(side.plan(), side.leaf(), plans, runner));
        if (found.contains(Optional.<MirroredInput>empty())) {
            return Optional.empty();
        }
        List<MirroredInput> sides = Transforms.mapList(found, Optional::orElseThrow);
        for (int index = 0; index < sides.size(); index++) {
            PlanNode plan = join.mirroredSides().get(index).plan();
            if (findStableRows(plan, sides.get(index)) instanceof PlanNode rows) {
                return Optional.of(plans.executeNode(Plans.replaceNode(node, plan, rows)));
            }
        }
        List<Batch> constants = new ArrayList<>();
        for (PlanNode side : join.constantSides()) {
            if (!(runner.tryCollectRows(plans.executeNode(side)) instanceof Batch rows)) {
                return Optional.empty();
            }
            constants.add(rows);
        }
        FragmentOutput.PartialAggregate aggregation = new FragmentOutput.PartialAggregate(
                join.aggregation().groupKeys(), join.aggregation().aggregates(), limit);
        if (ValueOrder.isTableRows(join.driver())) {
            PipelineRelation driver = plans.executeNode(join.driver());
            return driver.isTableScan()
                    ? aggregateTableRows(driver.branches().getFirst(), join.steps(), sides, constants, aggregation)
                    : Optional.empty();
        }
        return MirroredInput.read(join.driver(), join.driverLeaf(), plans, runner)
                .flatMap(driver -> aggregates.executePasses(
                        aggregation,
                        pass -> Optional.of(new DerivedQuery(
                                        DerivedPlan.createForValues(
                                                join.driverLeaf().keys(), join.steps(), pass),
                                        Lists.concatenate(List.of(driver), sides),
                                        constants,
                                        0,
                                        runner)
                                .computeResults(mirrors, pass.limit()))));
    }

    /** Returns the filter at the top of {@code plan} that reads a scalar subquery above an aggregation, as {@code NOT IN} does. */
    private static PlanNode.@Nullable Filter findScalarFilter(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Project project -> findScalarFilter(project.input());
            case PlanNode.Filter filter
            when filter.input() instanceof PlanNode.Apply apply
                    && ApplyExecutor.isUncorrelatedScalar(apply)
                    && Plans.containsNode(apply.input(), PlanNode.Aggregate.class::isInstance) -> filter;
            default -> null;
        };
    }

    /** Returns the rows of a filtered dimension if they are few and rarely change. As a build side, they prune the driver's scan. */
    private @Nullable PlanNode findStableRows(PlanNode plan, MirroredInput side) {
        if (!ValueOrder.isTableRows(plan)
                || side.version().rowCount() >= DeferredJoin.MIN_BUILD_ROW_COUNT
                || side.version().mirror().isVolatile(runner.getContext().nowMicros())) {
            return null;
        }
        Batch states = side.version().filterRows(Expressions.TRUE);
        // A view's key has a digest of its build sides, so their order must not depend on the mirror's.
        int[] order = RowSorter.sortRows(
                states, RowSorter.createAscendingKeys(states.columns().size()));
        Batch rows = side.readRows(states.select(order, order.length), runner);
        return rows.rowCount() < DeferredJoin.MIN_BUILD_ROW_COUNT
                ? SubplanRunner.createLeaf(rows, plan.getOutputTypes())
                : null;
    }

    /** {@code steps} and {@code aggregation} read the outputs of {@code branch}, and then the columns of the sides. */
    private Optional<PipelineRelation> aggregateTableRows(
            Pipeline branch,
            List<DerivedPlan.Step> steps,
            List<MirroredInput> sides,
            List<Batch> constants,
            FragmentOutput.PartialAggregate aggregation) {
        MovingTimes times = MovingTimes.forTable(branch, runner.getContext());
        List<Expression> deferredRestriction = branch.getRestriction().conjuncts().stream()
                .filter(times::isMoving)
                .toList();
        List<DerivedPlan.Step> deferredSteps =
                new ArrayList<>(Transforms.mapList(deferredRestriction, DerivedPlan.Step::createFilter));
        Pipeline viewBranch = new Pipeline(
                ((Source.Table) branch.source()).deferConjuncts(deferredRestriction), List.of(), List.of(), List.of());
        for (Pipeline.Step step : branch.steps()) {
            if (step instanceof Pipeline.FilterStep(Expression predicate)) {
                List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
                conjuncts.stream()
                        .filter(times::isMoving)
                        .map(DerivedPlan.Step::createFilter)
                        .forEach(deferredSteps::add);
                viewBranch = viewBranch.addStep(new Pipeline.FilterStep(Expressions.and(conjuncts.stream()
                        .filter(conjunct -> !times.isMoving(conjunct))
                        .toList())));
            } else if (times.isMoving(step.predicate())) {
                return Optional.empty();
            } else {
                viewBranch = viewBranch.addStep(step);
            }
        }
        List<DataType> sideTypes = steps.stream()
                .flatMap(step -> step.side() instanceof DerivedPlan.Side side ? side.types().stream() : Stream.empty())
                .toList();
        Pipeline pairs = branch.withOutputs(Lists.concatenate(
                branch.outputs(), ColumnMapping.createReferences(sideTypes, branch.getColumnCount())));
        UnaryOperator<Expression> binder = expression -> pairs.bindExpression(expression, runner.getContext());
        for (DerivedPlan.Step step : steps) {
            deferredSteps.add(new DerivedPlan.Step(
                    binder.apply(step.predicate()),
                    step.joinType(),
                    step.side() instanceof DerivedPlan.MirroredSide side
                            ? side.withDriverKeys(Plans.rewriteAll(side.driverKeys(), binder))
                            : step.side()));
        }
        Pipeline rows = viewBranch;
        return aggregates.executePasses(aggregation.rewriteExpressions(binder), pass -> {
            SeparatedAggregation separated =
                    new SeparatedAggregation(branch.getColumnCount(), times, deferredSteps, pass);
            FragmentOutput.PartialAggregate output = separated.createViewOutput();
            DerivedPlan plan = separated.createPlan();
            if (output.groupKeys().isEmpty()
                    || !rows.canCompute(output)
                    || !(deferredRestriction.isEmpty()
                            || DerivedQuery.canReadHiddenGroups(plan, runner.getContext()))) {
                return Optional.empty();
            }
            return runner.refreshMirror(rows, output)
                    .map(version -> new DerivedQuery(
                                    plan,
                                    Lists.concatenate(
                                            List.of(new MirroredInput(version, separated.createReader(), plans)),
                                            sides),
                                    constants,
                                    separated.getKeyCount(),
                                    runner)
                            .computeResults(mirrors, pass.limit()));
        });
    }

    /** The views may evaluate rows and hold groups that the ordinary plan does not, so only that can tell whether an error counts. */
    private static Optional<PipelineRelation> catchFailure(Supplier<Optional<PipelineRelation>> work) {
        try {
            return work.get();
        } catch (ViewMirror.ExpiredVersionException _) {
            return Optional.empty();
        } catch (SonmarException e) {
            // A value too can be unsupported, such as the name of an encoding.
            if (e.getState().isDataError()
                    || e.getState() == SqlState.OUT_OF_MEMORY
                    || e.getState() == SqlState.FEATURE_NOT_SUPPORTED) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
