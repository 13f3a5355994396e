package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.aggregate.WeightedRollup;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Discriminators;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/**
 * Divides an aggregation of table rows into a view's and a {@link DerivedPlan} over its groups (eager aggregation). What reads another
 * input or a moving time is deferred to the plan. The largest other subexpressions that it needs are the view's group keys.
 *
 * <p>Expressions read the columns of the table's pipeline and then those of the joined sides. While planning, the view's keys and
 * term sums are numbered from bases beyond those, because their counts are known only at the end.
 */
final class SeparatedAggregation {
    private static final int KEY_BASE = 1 << 20;
    private static final int SUM_BASE = 2 << 20;

    private final int tableColumnCount;
    private final MovingTimes times;
    private final List<Expression> viewKeys = new ArrayList<>();
    private final List<AggregateCall> termSums = new ArrayList<>();
    private final List<AggregateCall> mergedCalls = new ArrayList<>();
    private final List<DerivedPlan.Step> steps = new ArrayList<>();
    private final List<Expression> outputs = new ArrayList<>();

    /** One for each output after the keys. They are resolved once the view's layout is known. */
    private final List<Function<RetractableAggregation, WeightedRollup.Term>> terms = new ArrayList<>();

    private final FragmentOutput.PartialAggregate aggregation;

    /** The {@link DerivedPlan.MirroredSide#driverKeys} of {@code deferredSteps} read the table's pipeline. */
    SeparatedAggregation(
            int tableColumnCount,
            MovingTimes times,
            List<DerivedPlan.Step> deferredSteps,
            FragmentOutput.PartialAggregate requested) {
        this.tableColumnCount = tableColumnCount;
        this.times = times;
        deferredSteps.forEach(this::addStep);
        BitSet joinedColumns = ColumnMapping.findColumns(requested.listExpressions());
        joinedColumns.clear(0, tableColumnCount);
        LinearSum linearSum = new LinearSum(joinedColumns);
        List<AggregateCall> calls = Transforms.mapList(requested.aggregates(), AggregateExecutor::narrowBoundArgument);
        aggregation = new FragmentOutput.PartialAggregate(
                requested.groupKeys(),
                // A factored sum is an unconstrained numeric.
                Transforms.mapList(
                        calls,
                        call -> isFactored(call, linearSum)
                                ? call.withArgument(
                                        Expressions.cast(call.arguments().getFirst(), DataType.NUMERIC))
                                : call),
                null);
        RetractableAggregation retractable = new RetractableAggregation(aggregation);
        retractable.getOutput().groupKeys().forEach(key -> outputs.add(lowerExpression(key)));
        List<AggregateCall> stateCalls = retractable.getOutput().aggregates();
        for (int index = 0; index < stateCalls.size(); index++) {
            if (index < calls.size() && isFactored(calls.get(index), linearSum)) {
                addFactoredSum(index, calls.get(index), linearSum);
            } else {
                AggregateCall call = Iterables.get(retractable.getOriginalAggregates(), index, stateCalls.get(index));
                addCall(index, call, Expressions.splitConjuncts(call.getFilter()));
            }
        }
    }

    FragmentOutput.PartialAggregate createViewOutput() {
        return new FragmentOutput.PartialAggregate(
                Discriminators.appendTo(viewKeys), Lists.concatenate(termSums, mergedCalls), null);
    }

    /** Returns the plan over the view's groups. The driver's columns are those of {@link #createReader}. */
    DerivedPlan createPlan() {
        RetractableAggregation view = new RetractableAggregation(createViewOutput());
        int driverColumnCount = getKeyCount() + termSums.size() + 1;
        DerivedPlan plan = DerivedPlan.create(
                        ColumnMapping.createReferences(
                                ColumnMapping.getTypes(view.getOutput().groupKeys()), 0),
                        steps,
                        outputs,
                        Transforms.mapList(terms, term -> term.apply(view)),
                        aggregation)
                .rewriteExpressions(expression -> Expressions.remapColumns(
                        expression,
                        column -> column >= SUM_BASE
                                ? getKeyCount() + column - SUM_BASE
                                : column >= KEY_BASE
                                        ? column - KEY_BASE
                                        : driverColumnCount + column - tableColumnCount));
        return plan.appendOutput(new Expression.ColumnReference(driverColumnCount - 1, DataType.BIGINT));
    }

    int getKeyCount() {
        return viewKeys.size();
    }

    /** Returns the reader of the keys, the term sums and the index of each of the view's groups. */
    MirrorReader createReader() {
        List<DataType> types = new ArrayList<>(ColumnMapping.getTypes(viewKeys));
        types.addAll(Collections.nCopies(termSums.size(), DataType.NUMERIC));
        types.add(DataType.BIGINT);
        return new MirrorReader(
                new GroupDecoder.IndexedSums(getKeyCount(), termSums.size()), MirrorReader.createPlaceholder(types));
    }

    private void addStep(DerivedPlan.Step step) {
        DerivedPlan.Side side = step.side() instanceof DerivedPlan.MirroredSide mirrored
                ? mirrored.withDriverKeys(Plans.rewriteAll(
                        mirrored.driverKeys(), key -> ColumnMapping.shiftColumns(lowerExpression(key), -KEY_BASE)))
                : step.side();
        steps.add(new DerivedPlan.Step(lowerExpression(step.predicate()), step.joinType(), side));
    }

    /** Adds the terms of {@code call} for the rows that satisfy {@code conditions}, which replace its filter. */
    private void addCall(int index, AggregateCall call, List<Expression> conditions) {
        Expression argument = Iterables.getFirst(call.arguments(), Expressions.TRUE);
        if (!isDeferred(argument)) {
            AggregateCall merged = call.withFilter(Expressions.and(conditions.stream()
                    .filter(condition -> !isDeferred(condition))
                    .toList()));
            // Every view counts its rows.
            int mergedIndex =
                    merged.equals(RetractableAggregation.COUNT_ROWS) ? -1 : Lists.addIfAbsent(mergedCalls, merged);
            outputs.add(lowerExpression(
                    Expressions.and(conditions.stream().filter(this::isDeferred).toList())));
            terms.add(view -> new WeightedRollup.States(
                    index,
                    mergedIndex < 0 ? view.getRowCountColumn() : view.getStateColumn(termSums.size() + mergedIndex)));
        } else if (argument instanceof Expression.Case branches) {
            List<Expression> remaining = new ArrayList<>(conditions);
            for (int branch = 0; branch < branches.conditions().size(); branch++) {
                Expression condition = branches.conditions().get(branch);
                addCall(
                        index,
                        call.withArgument(branches.results().get(branch)),
                        Lists.concatenate(remaining, Expressions.splitConjuncts(condition)));
                remaining.add(Expressions.not(new Expression.Coalesce(List.of(condition, Expressions.FALSE))));
            }
            addCall(index, call.withArgument(branches.otherwise()), remaining);
        } else {
            outputs.add(lowerExpression(DerivedPlan.guardValue(Expressions.and(conditions), argument)));
            terms.add(view -> new WeightedRollup.RepeatedValues(index, view.getRowCountColumn()));
        }
    }

    private boolean isFactored(AggregateCall call, LinearSum linearSum) {
        return AggregateFunction.forCall(call) == AggregateFunction.SUM
                && isDeferred(call.arguments().getFirst())
                && !times.isMoving(call.arguments().getFirst())
                && !isDeferred(call.getFilter())
                && linearSum.canFactor(call.arguments().getFirst());
    }

    private void addFactoredSum(int index, AggregateCall call, LinearSum linearSum) {
        outputs.add(linearSum.factorSum(
                call.arguments().getFirst(),
                term -> new Expression.ColumnReference(
                        SUM_BASE + Lists.addIfAbsent(termSums, linearSum.createTermSum(call, term)),
                        DataType.NUMERIC)));
        terms.add(_ -> new WeightedRollup.Values(index));
    }

    /** Rewrites {@code expression} over the view's keys. An integer is a key rather than its cast, so that more panels share the view. */
    private Expression lowerExpression(Expression expression) {
        boolean isIntegerCast = expression instanceof Expression.Cast cast
                && Numerics.isInteger(cast.type().kind())
                && Numerics.isInteger(cast.operand().type().kind());
        if (!isDeferred(expression) && !isIntegerCast) {
            return Expressions.getReferencedColumns(expression).isEmpty()
                    ? expression
                    : new Expression.ColumnReference(
                            KEY_BASE + Lists.addIfAbsent(viewKeys, expression), expression.type());
        }
        return Expressions.withChildren(
                expression, Plans.rewriteAll(Expressions.getChildren(expression), this::lowerExpression));
    }

    private boolean isDeferred(Expression expression) {
        return !ColumnMapping.readsOnly(expression, 0, tableColumnCount) || times.isMoving(expression);
    }
}
