package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.execution.Lists;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** A fragment's stages and output, in which a group key that reads only a small build side is evaluated once for each build row. */
record PrecomputedKeys(List<Stage> stages, FragmentOutput output) {
    /** A refresh may join fewer rows than a larger build side has. */
    private static final int MAX_BUILD_ROW_COUNT = 1024;

    static PrecomputedKeys create(List<Stage> stages, FragmentOutput output, EvaluationContext context) {
        PrecomputedKeys original = new PrecomputedKeys(stages, output);
        if (stages.isEmpty()
                || !(stages.getLast() instanceof Stage.Join join)
                || join.joinType() != JoinType.INNER
                || join.build().rowCount() > MAX_BUILD_ROW_COUNT
                || !(output instanceof FragmentOutput.PartialAggregate aggregate)
                || aggregate.groupKeys().stream().noneMatch(key -> isComputedFromBuild(key, join))) {
            return original;
        }
        List<Expression> buildKeys = new ArrayList<>();
        List<Integer> outputColumns = new ArrayList<>(join.outputColumns());
        List<Expression> keys = new ArrayList<>();
        for (Expression key : aggregate.groupKeys()) {
            if (isComputedFromBuild(key, join)) {
                keys.add(new Expression.ColumnReference(outputColumns.size(), key.type()));
                outputColumns.add(
                        join.probeColumnCount() + join.build().columns().size() + buildKeys.size());
                buildKeys.add(
                        Expressions.remapColumns(key, column -> outputColumns.get(column) - join.probeColumnCount()));
            } else {
                keys.add(key);
            }
        }
        if (!(appendResults(join.build(), buildKeys, context).orElse(null) instanceof Batch build)) {
            return original;
        }
        return new PrecomputedKeys(
                Lists.concatenate(
                        stages.subList(0, stages.size() - 1),
                        List.of(new Stage.Join(
                                join.joinType(), join.probeColumnCount(), build, join.condition(), outputColumns))),
                new FragmentOutput.PartialAggregate(keys, aggregate.aggregates(), aggregate.limit()));
    }

    /** Returns nothing if an expression fails, because the failing build row may have no match. */
    static Optional<Batch> appendResults(Batch build, List<Expression> expressions, EvaluationContext context) {
        try {
            return Optional.of(Batches.appendColumns(build, new Projection(expressions, context).evaluate(build)));
        } catch (SonmarException _) {
            Cancellation.checkInterrupted();
            return Optional.empty();
        }
    }

    private static boolean isComputedFromBuild(Expression key, Stage.Join join) {
        BitSet columns = Expressions.getReferencedColumns(key);
        return !(key instanceof Expression.ColumnReference)
                && !columns.isEmpty()
                && columns.stream().allMatch(column -> join.outputColumns().get(column) >= join.probeColumnCount())
                && !FunctionResolver.isVolatile(key);
    }
}
