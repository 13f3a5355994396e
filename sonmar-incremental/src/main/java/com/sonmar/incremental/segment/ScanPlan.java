package com.sonmar.incremental.segment;

import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;

/** A fragment's stages, divided into the conjuncts that a {@link SegmentScanner} tests and what its executor still has to run. */
record ScanPlan(List<ColumnPredicate> predicates, List<Stage> remainingStages) {
    static ScanPlan create(Fragment fragment) {
        if (fragment.stages().isEmpty() || !(fragment.stages().getFirst() instanceof Stage.Filter filter)) {
            return new ScanPlan(List.of(), fragment.stages());
        }
        List<ColumnPredicate> predicates = new ArrayList<>();
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
            if (ColumnPredicate.match(conjunct, fragment.context()) instanceof ColumnPredicate predicate) {
                predicates.add(predicate);
            } else {
                remaining.add(conjunct);
            }
        }
        List<Stage> stages = new ArrayList<>(fragment.stages());
        stages.set(0, new Stage.Filter(Expressions.and(remaining), filter.outputColumns()));
        return new ScanPlan(predicates, stages);
    }
}
