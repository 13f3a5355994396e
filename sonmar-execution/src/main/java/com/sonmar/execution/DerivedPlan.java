package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.aggregate.TopRows;
import com.sonmar.execution.aggregate.WeightedRollup;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation of the rows of one mirror, the driver, after filters and joins. Its expressions read the driver's columns, and
 * then those of each join's right side. The result for all rows is the sum of those for each partition of the driver.
 *
 * @param partitionKeys over the driver's group keys
 * @param outputs the input of {@code rollup}, and then the index of the driver's group if a term needs its state
 */
record DerivedPlan(
        List<Expression> partitionKeys,
        List<Step> steps,
        List<Expression> outputs,
        WeightedRollup rollup,
        FragmentOutput.PartialAggregate aggregation) {
    /** A join or, without a {@code side}, a filter. */
    record Step(
            Expression predicate,
            JoinType joinType,
            @Nullable Side side) {
        static Step createFilter(Expression predicate) {
            return new Step(predicate, JoinType.INNER, null);
        }

        Step withPredicate(Expression newPredicate) {
            return new Step(newPredicate, joinType, side);
        }
    }

    /** The right side of a join. */
    sealed interface Side {
        List<DataType> types();
    }

    /**
     * The rows of the input at {@code inputIndex}. A driver's group can only match those whose {@code keys} equal its {@code
     * driverKeys}; both read group keys.
     */
    record MirroredSide(int inputIndex, List<DataType> types, List<Expression> driverKeys, List<Expression> keys)
            implements Side {
        MirroredSide withDriverKeys(List<Expression> newKeys) {
            return new MirroredSide(inputIndex, types, newKeys, keys);
        }
    }

    /** The few rows at {@code batchIndex}, which each refresh reads again. */
    record ConstantSide(int batchIndex, List<DataType> types) implements Side {}

    /** {@code terms} index the aggregates of the retractable form of {@code requested}. */
    static DerivedPlan create(
            List<Expression> partitionKeys,
            List<Step> steps,
            List<Expression> outputs,
            List<WeightedRollup.Term> terms,
            FragmentOutput.PartialAggregate requested) {
        // Only the types matter to a state, and an expression may have a time that moves.
        List<Expression> distinct = new ArrayList<>();
        FragmentOutput.PartialAggregate states = new RetractableAggregation(requested).getOutput();
        UnaryOperator<Expression> eraser = expression -> Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Constant && TimeGranules.isTimestamp(node.type())
                        ? new Expression.Parameter(Lists.addIfAbsent(distinct, node), node.type())
                        : node);
        return new DerivedPlan(
                partitionKeys,
                steps,
                outputs,
                new WeightedRollup(
                        ColumnMapping.getTypes(states.groupKeys()),
                        Plans.rewriteCalls(states.aggregates(), eraser),
                        terms),
                new FragmentOutput.PartialAggregate(requested.groupKeys(), requested.aggregates(), null)
                        .rewriteExpressions(eraser));
    }

    /** Returns the plan for a driver whose rows each count once. */
    static DerivedPlan createForValues(
            List<Expression> partitionKeys, List<Step> steps, FragmentOutput.PartialAggregate requested) {
        FragmentOutput.PartialAggregate states = new RetractableAggregation(requested).getOutput();
        List<Expression> outputs = new ArrayList<>(states.groupKeys());
        List<WeightedRollup.Term> terms = new ArrayList<>();
        for (AggregateCall call : states.aggregates()) {
            if (TopRows.isCall(call)) {
                List<Expression> columns = TopRows.fromCall(call).columns();
                outputs.addAll(columns);
                terms.add(new WeightedRollup.Rows(terms.size(), columns.size()));
            } else {
                outputs.add(guardValue(call.getFilter(), Iterables.getFirst(call.arguments(), Expressions.TRUE)));
                terms.add(new WeightedRollup.Values(terms.size()));
            }
        }
        return create(partitionKeys, steps, outputs, terms, requested);
    }

    /** Returns {@code value} where {@code condition} is true, and otherwise NULL. */
    static Expression guardValue(Expression condition, Expression value) {
        return condition.equals(Expressions.TRUE)
                ? value
                : new Expression.Case(
                        List.of(condition), List.of(value), new Expression.Constant(Value.ofNull(value.type())));
    }

    List<MirroredSide> listMirroredSides() {
        return steps.stream()
                .map(Step::side)
                .filter(MirroredSide.class::isInstance)
                .map(MirroredSide.class::cast)
                .toList();
    }

    DerivedPlan appendOutput(Expression output) {
        return new DerivedPlan(partitionKeys, steps, Lists.concatenate(outputs, List.of(output)), rollup, aggregation);
    }

    DerivedPlan rewriteExpressions(UnaryOperator<Expression> rewriter) {
        return new DerivedPlan(
                partitionKeys,
                Transforms.mapList(steps, step -> step.withPredicate(rewriter.apply(step.predicate))),
                Plans.rewriteAll(outputs, rewriter),
                rollup,
                aggregation);
    }
}
