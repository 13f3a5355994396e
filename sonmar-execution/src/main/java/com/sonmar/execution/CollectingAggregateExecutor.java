package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.CollectingAggregate;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.RowComparator;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.execution.sort.SortedGroups;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Runs an aggregation that has a {@link CollectingAggregate}: each such call sorts its arguments in a pass of its own. */
final class CollectingAggregateExecutor {
    /** The copies of shorter results in the output are bounded by the size of a batch. */
    private static final int MIN_RESERVED_COPY_BYTES = 64 << 10;

    private final SubplanRunner plans;
    private final PipelineRunner runner;
    private final PlanNode.Aggregate node;
    private final PlanNode input;
    private final int keyCount;

    /** {@code rows} are those of the input of {@code node}. */
    CollectingAggregateExecutor(
            SubplanRunner plans, PipelineRunner runner, PlanNode.Aggregate node, PipelineRelation rows) {
        this.runner = runner;
        this.plans = plans;
        this.node = node;
        input = new PlanNode.Evaluated(rows);
        keyCount = node.groupKeys().size();
    }

    static boolean isCollecting(AggregateCall call) {
        return CollectingAggregate.find(call.function()) != null;
    }

    static boolean dependsOnRowOrder(AggregateCall call) {
        return !call.distinct()
                && CollectingAggregate.find(call.function()) instanceof CollectingAggregate aggregate
                && aggregate.dependsOnRowOrder();
    }

    PipelineRelation execute(AggregateExecutor aggregates) {
        List<AggregateCall> mergeableCalls =
                node.aggregates().stream().filter(call -> !isCollecting(call)).toList();
        List<AggregateCall> callsInPassOrder = new ArrayList<>(mergeableCalls);
        List<PipelineRelation> passes = new ArrayList<>(
                List.of(plans.executeNode(new PlanNode.Aggregate(input, node.groupKeys(), mergeableCalls))));
        for (AggregateCall call : node.aggregates()) {
            if (CollectingAggregate.find(call.function()) instanceof CollectingAggregate aggregate) {
                callsInPassOrder.add(call);
                passes.add(runPass(aggregate, call));
            }
        }
        return aggregates.mergePasses(
                passes,
                keyCount,
                node.aggregates().stream().map(callsInPassOrder::indexOf).toList());
    }

    /** Returns the keys and the result of each group that has a row for {@code call}. */
    private PipelineRelation runPass(CollectingAggregate aggregate, AggregateCall call) {
        PlanNode selected = call.filter() == null ? input : new PlanNode.Filter(input, call.filter());
        List<Expression> expressions = Lists.concatenate(node.groupKeys(), call.arguments());
        PlanNode unsorted = !dependsOnRowOrder(call)
                ? new PlanNode.Aggregate(
                        selected,
                        expressions,
                        List.of(new AggregateCall("count", List.of(), false, null, DataType.BIGINT)))
                : new PlanNode.Project(selected, expressions);
        List<SortKey> groupKeys = RowSorter.createAscendingKeys(keyCount);
        List<SortKey> order = call.order().stream()
                .map(key -> key.withColumn(keyCount + key.column()))
                .toList();
        SpillBuffer results = new SpillBuffer(runner.getBudget());
        SortedGroups groups = new SortedGroups(unsorted.getOutputTypes(), groupKeys, runner.getBudget());
        groups.readGroups(
                runner.streamRows(plans.executeNode(new PlanNode.Sort(unsorted, Lists.concatenate(groupKeys, order)))),
                rows -> {
                    try (MemoryBudget copies = runner.getBudget().createCopyBudget()) {
                        results.addRows(computeResults(aggregate, call, rows, groups.findStarts(rows), order, copies));
                    }
                });
        List<DataType> types = Lists.concatenate(ColumnMapping.getTypes(node.groupKeys()), List.of(call.type()));
        return PipelineRelation.of(results, types);
    }

    private Batch computeResults(
            CollectingAggregate aggregate,
            AggregateCall call,
            Batch rows,
            int[] starts,
            List<SortKey> order,
            MemoryBudget copies) {
        MemoryBudget.Reservation memory = copies.createReservation();
        Batch arguments = Batches.sliceColumns(rows, keyCount, rows.columns().size());
        RowComparator valueComparator = RowComparator.create(rows, rows, order);
        VectorBuilder results = new VectorBuilder(call.type(), starts.length);
        for (int group = 0; group < starts.length; group++) {
            int start = starts[group];
            int[] groupRows = IntStream.range(start, group + 1 < starts.length ? starts[group + 1] : rows.rowCount())
                    .filter(row -> !call.distinct() || row == start || valueComparator.compareRows(row - 1, row) != 0)
                    .toArray();
            if (aggregate == CollectingAggregate.BIT_XOR && !call.distinct()) {
                groupRows = repeatRowsWithEvenCounts(
                        groupRows, (LongVector) rows.columns().getLast());
            }
            Object result = aggregate.computeResult(arguments, groupRows, memory);
            if (result instanceof ByteString text && text.bytes().length >= MIN_RESERVED_COPY_BYTES) {
                copies.reserveTransientBytes(text.bytes().length);
            }
            results.appendObject(result);
        }
        return Batches.appendColumns(
                Batches.sliceColumns(rows, 0, keyCount).select(starts, starts.length), Batch.of(results.build()));
    }

    private static int[] repeatRowsWithEvenCounts(int[] rows, LongVector counts) {
        return IntStream.concat(IntStream.of(rows), IntStream.of(rows).filter(row -> counts.values()[row] % 2 == 0))
                .toArray();
    }
}
