package com.sonmar.execution;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The stages of a {@link Pipeline} in which every column is dropped after its last use.
 *
 * @param sourceColumns the source's columns that the first stage takes
 */
record PrunedPipeline(List<Integer> sourceColumns, List<Stage> stages, FragmentOutput output) {
    /** The expressions of {@code output} read the pipeline's columns. Every fragment is created here, so none lacks its restriction. */
    static PrunedPipeline create(Pipeline pipeline, FragmentOutput output) {
        checkArgument(pipeline.canCompute(output), "the fragment would evaluate an expression on hidden rows");
        BitSet liveColumns = new BitSet();
        rewriteOutput(output, expression -> {
            liveColumns.or(Expressions.getReferencedColumns(expression));
            return expression;
        });
        FragmentOutput prunedOutput = rewriteOutput(output, new ColumnMapping(liveColumns)::mapExpression);
        List<Stage> stages = new ArrayList<>();
        for (Pipeline.Step step : pipeline.listRestrictedSteps().reversed()) {
            List<Integer> columnsAfter = new ColumnMapping(liveColumns).getColumns();
            liveColumns.or(Expressions.getReferencedColumns(step.predicate()));
            ColumnMapping mapping = new ColumnMapping(liveColumns);
            Expression predicate = mapping.mapExpression(step.predicate());
            List<Integer> outputColumns = Transforms.mapList(columnsAfter, mapping::mapColumn);
            if (step instanceof Pipeline.JoinStep join) {
                int end = join.firstBuildColumn() + join.build().columns().size();
                Batch build = join.build()
                        .selectColumns(new ColumnMapping(liveColumns.get(join.firstBuildColumn(), end)).getColumns());
                liveColumns.clear(join.firstBuildColumn(), end);
                stages.addFirst(
                        new Stage.Join(join.joinType(), liveColumns.cardinality(), build, predicate, outputColumns));
            } else {
                stages.addFirst(new Stage.Filter(predicate, outputColumns));
            }
        }
        return new PrunedPipeline(new ColumnMapping(liveColumns).getColumns(), stages, prunedOutput);
    }

    private static FragmentOutput rewriteOutput(FragmentOutput output, UnaryOperator<Expression> rewriter) {
        return switch (output) {
            case FragmentOutput.Rows rows -> new FragmentOutput.Rows(Plans.rewriteAll(rows.expressions(), rewriter));
            case FragmentOutput.PartitionTopN topN ->
                new FragmentOutput.PartitionTopN(
                        Plans.rewriteAll(topN.expressions(), rewriter),
                        topN.partitionColumns(),
                        topN.keys(),
                        topN.count());
            case FragmentOutput.TopN topN ->
                new FragmentOutput.TopN(
                        Plans.rewriteAll(topN.expressions(), rewriter),
                        topN.outputCount(),
                        topN.keys(),
                        topN.count(),
                        topN.orderedByTime(),
                        topN.minTime());
            case FragmentOutput.SlicedAggregates _, FragmentOutput.MergedStates _, FragmentOutput.WeightedAggregate _ ->
                throw new IllegalArgumentException("a plan has no output " + output);
            case FragmentOutput.PartialAggregate aggregate -> aggregate.rewriteExpressions(rewriter);
        };
    }
}
