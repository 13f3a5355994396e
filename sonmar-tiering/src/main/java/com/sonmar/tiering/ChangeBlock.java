package com.sonmar.tiering;

import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.EncodedChanges;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive changes of one shard, off heap.
 *
 * @param bytes an entry's payload, and then a batch of its rows' buckets and offsets
 *
 */
record ChangeBlock(ByteBuffer bytes, int rowCount) {
    /** @param rows has the columns of {@code StoredColumns#getWholeRowColumns} */
    record Changes(EncodedBatch rows, boolean @Nullable [] deletes) {}

    static long countRows(List<ChangeBlock> blocks) {
        return blocks.stream().mapToLong(ChangeBlock::rowCount).sum();
    }

    Changes openChanges(TableDefinition table) {
        ByteBuffer buffer = bytes.duplicate().order(ByteOrder.LITTLE_ENDIAN);
        EncodedChanges changes = EncodedChanges.openPayload(table, buffer);
        List<EncodedColumn> hiddenColumns = BatchCodec.openBatch(buffer).columns();
        List<EncodedColumn> columns = new ArrayList<>(changes.rows().columns());
        columns.addAll(hiddenColumns);
        columns.add(HiddenColumn.deriveIdentities(hiddenColumns.getFirst(), hiddenColumns.getLast()));
        return new Changes(changes.rows().withColumns(columns), changes.deletes());
    }
}
