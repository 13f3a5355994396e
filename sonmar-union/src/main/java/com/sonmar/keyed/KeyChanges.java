package com.sonmar.keyed;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Writes and deletes of keys, in log order.
 *
 * @param positions the log position of each change
 */
public record KeyChanges(KeyDigests keys, long[] positions) {
    /** {@code parts} is not empty. */
    public static KeyChanges concatenate(List<KeyChanges> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        List<Batch> batches = new ArrayList<>();
        for (KeyChanges part : parts) {
            List<Vector> columns = new ArrayList<>(part.keys.toColumns());
            columns.add(new LongVector(part.positions, null, part.keys.size()));
            batches.add(new Batch(columns, part.keys.size()));
        }
        int columnCount = batches.getFirst().columns().size();
        Batch all = Batch.concatenate(Collections.nCopies(columnCount, DataType.BIGINT), batches);
        return new KeyChanges(
                KeyDigests.of(new Batch(all.columns().subList(0, columnCount - 1), all.rowCount())),
                ((LongVector) all.columns().getLast()).values());
    }
}
