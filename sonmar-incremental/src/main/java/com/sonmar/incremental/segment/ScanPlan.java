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
 * @param cells computed once, when a scan first has enough rows
 */
record ScanPlan(
        List<List<ColumnPredicate>> conjuncts, List<Stage> remainingStages, Supplier<@Nullable CellPlan> cells) {
    static ScanPlan create(Fragment fragment) {
        List<List<ColumnPredicate>> conjuncts = new ArrayList<>();
        List<Stage> stages = new ArrayList<>(fragment.stages());
        if (!stages.isEmpty() && stages.getFirst() instanceof Stage.Filter filter) {
            List<Expression> remaining = new ArrayList<>();
            for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
                if (matchAlternatives(conjunct, fragment.context()) instanceof List<ColumnPredicate> alternatives) {
                    conjuncts.add(alternatives);
                } else {
                    remaining.add(conjunct);
                }
            }
            stages.set(0, new Stage.Filter(Expressions.and(remaining), filter.outputColumns()));
        }
        return new ScanPlan(conjuncts, stages, Suppliers.memoize(() -> CellPlan.create(fragment, stages)));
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
