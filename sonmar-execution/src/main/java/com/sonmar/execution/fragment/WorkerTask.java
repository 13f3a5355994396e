package com.sonmar.execution.fragment;

import com.sonmar.functions.expression.EvaluationContext;
import java.util.List;

/** The part of a query that runs on workers: the batches of an input pass through {@code stages} into {@code output}. */
public sealed interface WorkerTask permits Fragment, ExchangeFragment {
    EvaluationContext context();

    List<Stage> stages();

    FragmentOutput output();

    /** Returns the size of the rows that the stages join to. */
    default long countBuildBytes() {
        return stages().stream()
                .mapToLong(
                        stage -> stage instanceof Stage.Join join ? join.build().getSizeInBytes() : 0)
                .sum();
    }

    /** Returns about the heap of the decoded, folded and compiled expressions, or 0 if that is too little to reserve. */
    default long estimateExpressionBytes() {
        return ExpressionSizes.estimateBytes(stages(), output());
    }
}
