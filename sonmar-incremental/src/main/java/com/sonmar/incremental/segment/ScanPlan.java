package com.sonmar.incremental.segment;

import com.google.common.base.Suppliers;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A fragment's stages, divided into the conjuncts that a {@link SegmentScanner} tests and what its executor still has to run.
 *
 * @param conjuncts each is a disjunction
 * @param products conjuncts that {@code remainingStages} test, but the stages of {@code cells} do not
 * @param cells computed once, when a scan first has enough rows
 */
record ScanPlan(
        List<List<ColumnPredicate>> conjuncts,
        List<ProductPredicate> products,
        List<Stage> remainingStages,
        Supplier<@Nullable CellPlan> cells) {
    static ScanPlan create(Fragment fragment) {
        List<List<ColumnPredicate>> conjuncts = new ArrayList<>();
        List<ProductPredicate> products = new ArrayList<>();
        List<Stage> stages = new ArrayList<>(fragment.stages());
        List<Stage> cellStages = new ArrayList<>(stages);
        if (!stages.isEmpty() && stages.getFirst() instanceof Stage.Filter filter) {
            List<Expression> remaining = new ArrayList<>();
            List<Expression> remainingForCells = new ArrayList<>();
            for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
                if (matchAlternatives(conjunct, fragment.context()) instanceof List<ColumnPredicate> alternatives) {
                    conjuncts.add(alternatives);
                } else if (ProductPredicate.match(conjunct) instanceof ProductPredicate product) {
                    products.add(product);
                    remaining.add(conjunct);
                } else {
                    remaining.add(conjunct);
                    remainingForCells.add(conjunct);
                }
            }
            stages.set(0, new Stage.Filter(Expressions.and(remaining), filter.outputColumns()));
            cellStages.set(0, new Stage.Filter(Expressions.and(remainingForCells), filter.outputColumns()));
        }
        return new ScanPlan(
                conjuncts, products, stages, Suppliers.memoize(() -> CellPlan.create(fragment, cellStages)));
    }

    /** A disjunction on one column usually selects a few runs of a segment, whose rows the executor tests together. */
    private static @Nullable List<ColumnPredicate> matchAlternatives(Expression conjunct, EvaluationContext context) {
        List<Expression> operands = conjunct instanceof Expression.Logical logical
                        && logical.operator() == Expression.LogicalOperator.OR
                        && Expressions.getReferencedColumns(conjunct).cardinality() > 1
                ? logical.operands()
                : List.of(conjunct);
        List<ColumnPredicate> alternatives = new ArrayList<>();
        for (Expression operand : operands) {
            if (!(ColumnPredicate.match(operand, context) instanceof ColumnPredicate predicate)) {
                return null;
            }
            alternatives.add(predicate);
        }
        return alternatives;
    }
}
