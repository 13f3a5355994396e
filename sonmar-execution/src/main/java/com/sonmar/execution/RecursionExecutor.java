package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.key.GroupIndex;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a recursive query one iteration at a time, as its rows are read, so that a LIMIT can end it. */
final class RecursionExecutor {
    /** The objects of one iteration's batch, which its size leaves out. */
    private static final long ITERATION_OVERHEAD_BYTES = 512;

    private static final long ESTIMATED_ROW_COUNT = 1000;

    private final SubplanRunner plans;
    private final PlanNode.Recursion node;
    private final MemoryBudget.Reservation memory;
    private final Projection distinctKeys;
    private final GroupIndex seenRows;
    private final List<Batch> iterations = new ArrayList<>();

    RecursionExecutor(SubplanRunner plans, EvaluationContext context, MemoryBudget budget, PlanNode.Recursion node) {
        this.plans = plans;
        this.node = node;
        memory = budget.createReservation();
        distinctKeys = new Projection(node.distinctKeys(), context);
        seenRows = new GroupIndex(ColumnMapping.getTypes(node.distinctKeys()));
    }

    PipelineRelation execute() {
        List<DataType> types = node.getOutputTypes();
        return PipelineRelation.of(
                Pipeline.createLocal(new Source.Local(this::openStream, types.size(), ESTIMATED_ROW_COUNT), types));
    }

    private BatchStream openStream() {
        return new BatchStream() {
            private int index;

            @Override
            public @Nullable Batch readNext() {
                Batch rows = getIteration(index);
                if (rows.rowCount() == 0) {
                    return null;
                }
                index++;
                return rows;
            }
        };
    }

    private synchronized Batch getIteration(int index) {
        if (index == iterations.size()) {
            Cancellation.checkInterrupted();
            PlanNode plan = index == 0
                    ? node.seed()
                    : substituteWorkingTable(
                            bindIteration(index),
                            SubplanRunner.createLeaf(iterations.getLast(), node.getOutputTypes()));
            iterations.add(selectNewRows(plans.collectRows(plan)));
            memory.resize(seenRows.getSizeInBytes() + ITERATION_OVERHEAD_BYTES * iterations.size());
        }
        return iterations.get(index);
    }

    private PlanNode substituteWorkingTable(PlanNode plan, PlanNode rows) {
        return node.isWorkingTable(plan)
                ? rows
                : Plans.rewriteInputs(plan, input -> substituteWorkingTable(input, rows));
    }

    private PlanNode bindIteration(int index) {
        List<PlanNode.Binding> iteration = List.of(
                new PlanNode.Binding(node.getIterationParameter(), new Expression.Constant(Value.ofBigint(index))));
        return Plans.rewriteExpressions(
                node.step(), expression -> OuterReferences.substituteValues(expression, iteration));
    }

    private Batch selectNewRows(Batch rows) {
        if (node.distinctKeys().isEmpty()) {
            return rows;
        }
        int nextId = seenRows.size();
        int[] ids = new int[rows.rowCount()];
        seenRows.addAll(distinctKeys.evaluate(rows), ids);
        int[] selected = new int[ids.length];
        int count = 0;
        for (int row = 0; row < ids.length; row++) {
            if (ids[row] == nextId + count) {
                selected[count++] = row;
            }
        }
        return rows.select(selected, count);
    }
}
