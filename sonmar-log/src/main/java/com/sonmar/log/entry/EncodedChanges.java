package com.sonmar.log.entry;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.schema.TableDefinition;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Like {@link RowChanges}, with columns that are decoded on demand. */
public record EncodedChanges(EncodedBatch rows, int[] buckets, boolean @Nullable [] deletes) {
    /** Reads the result of {@link RowChanges#encode} from the little-endian {@code payload}, and moves its position past that. */
    public static EncodedChanges openPayload(TableDefinition table, ByteBuffer payload) {
        EncodedBatch batch = BatchCodec.openBatch(payload);
        long[] operations = ((LongVector) batch.decodeColumn(0, ArrayPool.createAllocating())).values();
        int[] buckets = new int[batch.rowCount()];
        boolean[] deletes = null;
        for (int row = 0; row < buckets.length; row++) {
            buckets[row] = (int) (operations[row] >>> 1);
            if ((operations[row] & 1) != 0) {
                deletes = deletes == null ? new boolean[buckets.length] : deletes;
                deletes[row] = true;
            }
        }
        return new EncodedChanges(
                batch.withColumns(EntryColumns.toTableColumns(
                        table, batch.columns().subList(1, batch.columns().size()))),
                buckets,
                deletes);
    }
}
