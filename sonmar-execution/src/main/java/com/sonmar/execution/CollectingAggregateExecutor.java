package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.CollectingAggregate;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.RowComparator;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Runs an aggregation that has a {@link CollectingAggregate}: each such call sorts its arguments in a pass of its own. */
final class CollectingAggregateExecutor {
    private final SubplanRunner plans;
    private final PlanNode.Aggregate node;
    private final PlanNode input;
    private final int keyCount;

    CollectingAggregateExecutor(SubplanRunner plans, PlanNode.Aggregate node) {
        this.plans = plans;
        this.node = node;
        input = new PlanNode.Evaluated(plans.executeNode(node.input()));
        keyCount = node.groupKeys().size();
    }

    static boolean isCollecting(AggregateCall call) {
        return CollectingAggregate.find(call.function()) != null;
    }

    Relation execute() {
        List<AggregateCall> mergeableCalls =
                node.aggregates().stream().filter(call -> !isCollecting(call)).toList();
        Batch groups = plans.collectRows(new PlanNode.Aggregate(input, node.groupKeys(), mergeableCalls));
        List<Vector> columns = new ArrayList<>(groups.columns());
        for (int index = 0; index < node.aggregates().size(); index++) {
            AggregateCall call = node.aggregates().get(index);
            CollectingAggregate aggregate = CollectingAggregate.find(call.function());
            if (aggregate != null) {
                columns.add(keyCount + index, computeResults(aggregate, call, groups));
            }
        }
        return Relation.of(new Batch(columns, groups.rowCount()), node.getOutputTypes());
    }

    /** {@code groups} are sorted by their keys. */
    private Vector computeResults(CollectingAggregate aggregate, AggregateCall call, Batch groups) {
        PlanNode selected = call.filter() == null ? input : new PlanNode.Filter(input, call.filter());
        List<Expression> expressions = Lists.concatenate(node.groupKeys(), call.arguments());
        PlanNode unsorted = call.distinct() || aggregate == CollectingAggregate.MODE
                ? new PlanNode.Aggregate(
                        selected,
                        expressions,
                        List.of(new AggregateCall("count", List.of(), false, null, DataType.BIGINT)))
                : new PlanNode.Project(selected, expressions);
        List<SortKey> groupKeys = RowSorter.createAscendingKeys(keyCount);
        List<SortKey> order = call.order().stream()
                .map(key -> key.withColumn(keyCount + key.column()))
                .toList();
        Batch rows = plans.collectRows(new PlanNode.Sort(unsorted, Lists.concatenate(groupKeys, order)));
        Batch arguments = Batches.sliceColumns(rows, keyCount, rows.columns().size());
        RowComparator groupComparator = RowComparator.create(rows, groups, groupKeys);
        RowComparator valueComparator = RowComparator.create(rows, rows, order);
        VectorBuilder results = new VectorBuilder(call.type(), groups.rowCount());
        int end = 0;
        for (int group = 0; group < groups.rowCount(); group++) {
            int start = end;
            while (end < rows.rowCount() && groupComparator.compareRows(end, group) == 0) {
                end++;
            }
            int[] groupRows = IntStream.range(start, end)
                    .filter(row -> !call.distinct() || row == start || valueComparator.compareRows(row - 1, row) != 0)
                    .toArray();
            results.appendObject(aggregate.computeResult(arguments, groupRows));
        }
        return results.build();
    }
}
