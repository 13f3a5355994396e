package com.sonmar.common.batch;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.List;

/** Decodes one column at a time of many encoded batches, so that the other columns stay compact. Used by one thread. */
public final class ColumnConcatenator {
    private final ArrayPool pool = ArrayPool.createRecycling();
    private long[] values = {};

    /** Returns {@code column} of all {@code batches}. The vector is valid until the next call. */
    public Vector readColumn(List<EncodedBatch> batches, int column, DataType type) {
        if (type.getRepresentation() != Representation.LONG) {
            ArrayPool allocator = ArrayPool.createAllocating();
            List<Batch> parts = batches.stream()
                    .map(batch -> Batch.of(batch.decodeColumn(column, allocator)))
                    .toList();
            return Batch.concatenate(List.of(type), parts).getColumn(0);
        }
        int rowCount = Math.toIntExact(EncodedBatch.countRows(batches));
        values = values.length < rowCount ? new long[rowCount] : values;
        boolean[] nulls = null;
        int start = 0;
        for (EncodedBatch batch : batches) {
            LongVector part = (LongVector) batch.decodeColumn(column, pool);
            System.arraycopy(part.values(), 0, values, start, batch.rowCount());
            if (part.nulls() instanceof boolean[] partNulls) {
                nulls = nulls == null ? new boolean[rowCount] : nulls;
                System.arraycopy(partNulls, 0, nulls, start, batch.rowCount());
            }
            start += batch.rowCount();
            pool.releaseArrays();
        }
        return new LongVector(values, nulls, rowCount);
    }
}
