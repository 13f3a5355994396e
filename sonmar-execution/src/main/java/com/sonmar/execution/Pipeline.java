package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.RowRestriction;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.evaluate.FoldingLimit;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Rows that are not computed yet: a source, then filters and joins. All expressions read one list of columns, which is
 * the source's columns followed by those of each join's build side. Outputs and order keys are only expressions, so
 * they cost nothing unless a consumer asks for them.
 *
 * @param order a total order of the rows, which is the same at every run on one cut
 */
record Pipeline(Source source, List<Step> steps, List<Expression> outputs, List<OrderKey> order) {
    sealed interface Step {
        Expression predicate();
    }

    record FilterStep(Expression predicate) implements Step {}

    record JoinStep(JoinType joinType, int firstBuildColumn, Batch build, Expression predicate) implements Step {
        /** Returns whether each output row has a build row for which the predicate is true. */
        boolean requiresMatch() {
            return joinType == JoinType.INNER || joinType == JoinType.SEMI;
        }
    }

    /** Returns the rows of a scan, ordered by time descending and then by row identity. */
    static Pipeline createScan(PlanNode.Scan scan) {
        List<Integer> columns = new ArrayList<>();
        Function<Integer, Expression> toReference = column -> new Expression.ColumnReference(
                Lists.addIfAbsent(columns, column), scan.table().getColumnType(column));
        List<Expression> outputs = Transforms.mapList(scan.columns(), toReference);
        List<OrderKey> order = new ArrayList<>();
        Integer timeColumn = scan.table().timeColumn();
        if (timeColumn != null) {
            order.add(new OrderKey(toReference.apply(timeColumn), true, false));
        }
        order.add(OrderKey.createAscending(toReference.apply(HiddenColumn.ROW_IDENTITY.getIndex())));
        return new Pipeline(
                new Source.Table(scan.table(), columns, RowRestriction.NONE, false), List.of(), outputs, order);
    }

    /** Returns the rows of {@code source}, in its order. */
    static Pipeline createLocal(Source.Local source, List<DataType> types) {
        return new Pipeline(
                source,
                List.of(),
                ColumnMapping.createReferences(types, 0),
                List.of(OrderKey.createRowNumber(types.size())));
    }

    boolean runsOnWorkers() {
        return source instanceof Source.Table || source instanceof Source.Exchange;
    }

    int getColumnCount() {
        for (Step step : steps.reversed()) {
            if (step instanceof JoinStep join) {
                return join.firstBuildColumn() + join.build().columns().size();
            }
        }
        return source.getColumnCount();
    }

    /** Translates an expression over the outputs to the pipeline's columns, and folds it. */
    Expression bindExpression(Expression expression, EvaluationContext context) {
        return bindExpression(expression, context, new FoldingLimit());
    }

    Expression bindExpression(Expression expression, EvaluationContext context, FoldingLimit limit) {
        Expression bound = Plans.checkExpressionSize(Expressions.substituteColumns(expression, outputs));
        try {
            return ConstantFolder.fold(bound, context, limit);
        } catch (SonmarException e) {
            // Unless the expression fails by itself, the cause is a constant output, such as an outer join's NULL,
            // which no row may have.
            ConstantFolder.fold(expression, context);
            return ConstantFolder.foldDeferringErrors(bound, context, limit);
        }
    }

    Pipeline withOutputs(List<Expression> newOutputs) {
        return new Pipeline(source, steps, newOutputs, order);
    }

    Pipeline withOrder(List<OrderKey> newOrder) {
        return new Pipeline(source, steps, outputs, newOrder);
    }

    Pipeline addStep(Step step) {
        return step instanceof FilterStep && step.predicate().equals(Expressions.TRUE)
                ? this
                : new Pipeline(source, Lists.concatenate(steps, List.of(step)), outputs, order);
    }

    /** Makes the filters of a scan, which has no other steps, a part of its source. {@code identity} is that of their barrier. */
    Pipeline restrictSource(List<Expression> identity) {
        List<Expression> conjuncts =
                Expressions.splitConjuncts(Expressions.and(Transforms.mapList(steps, Step::predicate)));
        return new Pipeline(((Source.Table) source).addRestriction(conjuncts, identity), List.of(), outputs, order);
    }

    RowRestriction getRestriction() {
        return source instanceof Source.Table table ? table.restriction() : RowRestriction.NONE;
    }

    /** Returns false if computing {@code output} could reveal a hidden row, by an error or by the size of a join. */
    boolean canCompute(FragmentOutput output) {
        return !(source instanceof Source.Table table && table.hasHiddenRows())
                || (Iterables.all(steps, FilterStep.class::isInstance)
                        && output instanceof FragmentOutput.PartialAggregate aggregation
                        && Iterables.all(
                                Iterables.concat(getConjuncts(), aggregation.listExpressions()),
                                RowRestriction::isLeakproof));
    }

    /** Returns the steps as they run, with the restriction at the start of the first filter. */
    List<Step> listRestrictedSteps() {
        List<Expression> conjuncts = getRestriction().listMarkedConjuncts();
        if (conjuncts.isEmpty()) {
            return steps;
        }
        List<Step> restricted = new ArrayList<>(steps);
        if (!steps.isEmpty() && steps.getFirst() instanceof FilterStep) {
            conjuncts = Lists.concatenate(
                    conjuncts,
                    Expressions.splitConjuncts(restricted.removeFirst().predicate()));
        }
        restricted.addFirst(new FilterStep(Expressions.and(conjuncts)));
        return restricted;
    }

    /** Returns the conjuncts that are true for every output row. */
    List<Expression> getConjuncts() {
        List<Expression> conjuncts = new ArrayList<>(getRestriction().conjuncts());
        for (Step step : steps) {
            if (!(step instanceof JoinStep join) || join.requiresMatch()) {
                conjuncts.addAll(Expressions.splitConjuncts(step.predicate()));
            }
        }
        return conjuncts;
    }

    /** Returns whether a constant predicate or an empty join side rules out every row. */
    boolean isEvidentlyEmpty() {
        return Iterables.any(
                        getConjuncts(),
                        conjunct -> conjunct instanceof Expression.Constant && !conjunct.equals(Expressions.TRUE))
                || Iterables.any(
                        steps,
                        step -> step instanceof JoinStep join
                                && join.requiresMatch()
                                && join.build().rowCount() == 0);
    }
}
