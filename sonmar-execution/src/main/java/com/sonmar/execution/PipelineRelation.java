package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The rows of one or more pipelines, whose outputs and order keys have equal types. */
record PipelineRelation(List<Pipeline> branches) implements PlanNode.Evaluated.Rows {
    static PipelineRelation of(Pipeline pipeline) {
        return new PipelineRelation(List.of(pipeline));
    }

    /** Returns the rows of {@code batch}, in its order. */
    static PipelineRelation of(Batch batch, List<DataType> types) {
        return of(Pipeline.createLocal(Source.Local.of(batch), types));
    }

    static PipelineRelation of(SpillBuffer rows, List<DataType> types) {
        return of(Pipeline.createLocal(new Source.Local(rows::readRows, types.size(), rows.getRowCount()), types));
    }

    /** Returns the inputs one after another: ordered by the input's index, and then by that input's own keys. */
    static PipelineRelation concatenate(List<PipelineRelation> inputs) {
        // Rows of different inputs differ in the first key, so inputs share the keys of equal type and direction.
        List<OrderKey> sharedKeys = new ArrayList<>();
        List<List<Integer>> keyIndexes =
                Transforms.mapList(inputs, input -> addSubsequence(sharedKeys, input.getNullOrder()));
        List<Pipeline> branches = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            for (Pipeline branch : inputs.get(index).branches()) {
                List<OrderKey> order = new ArrayList<>(sharedKeys);
                for (int key = 0; key < branch.order().size(); key++) {
                    order.set(keyIndexes.get(index).get(key), branch.order().get(key));
                }
                order.addFirst(OrderKey.createAscending(new Expression.Constant(Value.ofBigint(index))));
                branches.add(branch.withOrder(order));
            }
        }
        return new PipelineRelation(branches);
    }

    /** Extends {@code sequence} until {@code keys} is a subsequence of it, and returns their indexes. */
    private static List<Integer> addSubsequence(List<OrderKey> sequence, List<OrderKey> keys) {
        List<Integer> indexes = new ArrayList<>();
        int start = 0;
        for (OrderKey key : keys) {
            indexes.add(start + Lists.addIfAbsent(sequence.subList(start, sequence.size()), key));
            start = indexes.getLast() + 1;
        }
        return indexes;
    }

    @Override
    public List<DataType> getTypes() {
        return ColumnMapping.getTypes(branches.getFirst().outputs());
    }

    /** Returns order keys of this relation's shape that sort after all of its rows. */
    List<OrderKey> getNullOrder() {
        return Transforms.mapList(branches.getFirst().order(), OrderKey::withNullValue);
    }

    /** Returns whether the rows are one pipeline over a table, which a view can aggregate. */
    boolean isTableScan() {
        return branches.size() == 1 && branches.getFirst().source() instanceof Source.Table;
    }

    boolean isLocal() {
        return !Iterables.any(branches, Pipeline::runsOnWorkers);
    }

    boolean runsOnWorkers() {
        return Iterables.all(branches, Pipeline::runsOnWorkers);
    }

    /** Returns the rows for a consumer whose result does not depend on their order. */
    PipelineRelation withoutOrder() {
        return mapBranches(branch -> branch.withOrder(List.of()));
    }

    PipelineRelation mapBranches(UnaryOperator<Pipeline> mapper) {
        return new PipelineRelation(Transforms.mapList(branches, mapper));
    }
}
