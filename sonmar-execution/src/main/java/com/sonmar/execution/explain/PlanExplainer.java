package com.sonmar.execution.explain;

import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.type.Value;
import com.sonmar.execution.bounds.ScanBoundsBuilder;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** Produces the rows of EXPLAIN and EXPLAIN ANALYZE. */
public record PlanExplainer(FragmentRunner runner, EvaluationContext context) {
    /** {@code executor} runs the explained plan with the given runner. */
    public PlanNode explainPlan(PlanNode.Explain node, Function<FragmentRunner, BatchStream> executor) {
        List<String> lines = new ArrayList<>(List.of("Cut: " + context.cutToken()));
        boolean hidesCounts = Plans.hidesRows(node);
        lines.addAll(new PlanFormatter(
                        context,
                        (scan, predicate) -> node.analyzes() || hidesCounts ? null : summarizeScan(scan, predicate))
                .formatPlan(node.input()));
        if (node.analyzes()) {
            StageRecorder recorder = new StageRecorder(runner, hidesCounts);
            LongAdder rowCount = new LongAdder();
            executor.apply(recorder).forEach(batch -> rowCount.add(batch.rowCount()));
            lines.addAll(recorder.formatStages(rowCount.sum()));
        }
        return new PlanNode.Values(
                node.getOutputTypes(),
                lines.stream()
                        .map(line -> List.<Expression>of(new Expression.Constant(Value.ofText(line))))
                        .toList());
    }

    private String summarizeScan(PlanNode.Scan scan, Expression predicate) {
        List<Expression> conjuncts = Expressions.splitConjuncts(ConstantFolder.fold(predicate, context)).stream()
                .filter(conjunct -> !Expressions.anyMatch(conjunct, OuterReferences::isOuterReference))
                .toList();
        return runner.summarizeScan(
                        scan.table(), new ScanBoundsBuilder(scan.table(), scan.columns(), conjuncts, context).build())
                .format();
    }
}
