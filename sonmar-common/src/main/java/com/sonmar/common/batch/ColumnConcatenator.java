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
        int rowCount = Math.toIntExact(EncodedBatch.countRows(batches));
        if (type.getRepresentation() == Representation.BYTES && batches.size() > 1) {
            return readBinaryColumn(batches, column, type, rowCount);
        }
        if (type.getRepresentation() != Representation.LONG) {
            ArrayPool allocator = ArrayPool.createAllocating();
            List<Batch> parts = batches.stream()
                    .map(batch -> Batch.of(batch.decodeColumn(column, allocator)))
                    .toList();
            return Batch.concatenate(List.of(type), parts).getColumn(0);
        }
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

    private Vector readBinaryColumn(List<EncodedBatch> batches, int column, DataType type, int rowCount) {
        Vector first = batches.getFirst().decodeColumn(column, pool);
        VectorBuilder builder = first instanceof DictionaryVector
                ? VectorBuilder.createWithDictionary(type, rowCount)
                : new VectorBuilder(type, rowCount);
        for (int index = 0; index < batches.size(); index++) {
            builder.appendAll(index == 0 ? first : batches.get(index).decodeColumn(column, pool));
            pool.releaseArrays();
        }
        return builder.build();
    }
}
