package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Lets a plan read rows that its caller holds. Such a plan runs only in this process. */
public final class GivenRows {
    private GivenRows() {}

    /** Returns a leaf that outputs the {@code rowCount} rows of a stream, which it may open several times. */
    public static PlanNode createLeaf(Supplier<BatchStream> rows, List<DataType> types, long rowCount) {
        Source.Local source = new Source.Local(() -> rows.get().flatMap(Batches::splitRows), types.size(), rowCount);
        return new PlanNode.Evaluated(PipelineRelation.of(Pipeline.createLocal(source, types)));
    }

    /**
     * Returns a leaf that outputs {@code rows}.
     *
     * @param identities one for each row, which orders it
     */
    public static PlanNode createLeaf(Batch rows, List<DataType> types, long[] identities) {
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.add(new LongVector(identities, null, rows.rowCount()));
        List<DataType> allTypes = new ArrayList<>(types);
        allTypes.add(DataType.BIGINT);
        Pipeline source = Pipeline.createLocal(Source.Local.of(new Batch(columns, rows.rowCount())), allTypes);
        List<OrderKey> order = new ArrayList<>(source.order());
        order.addFirst(OrderKey.createAscending(source.outputs().getLast()));
        return new PlanNode.Evaluated(PipelineRelation.of(
                source.withOutputs(source.outputs().subList(0, types.size())).withOrder(order)));
    }
}
