package com.sonmar.tiering;

import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.EncodedChanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive changes of one shard, off heap.
 *
 * @param bytes from {@code start} to {@code end}: the changes, and then a batch of their buckets and offsets
 * @param isMerged whether the changes are a batch for each column and one that is NULL for the deletes, in place of an entry's payload
 */
record ChangeBlock(SpillableBytes bytes, int start, int end, int rowCount, boolean isMerged) {
    /** @param rows has the columns of {@code StoredColumns#getWholeRowColumns} */
    record Changes(EncodedBatch rows, boolean @Nullable [] deletes) {}

    static long countRows(List<ChangeBlock> blocks) {
        return blocks.stream().mapToLong(ChangeBlock::rowCount).sum();
    }

    static long countBytes(List<ChangeBlock> blocks) {
        return blocks.stream().mapToLong(block -> block.end - block.start).sum();
    }

    Changes openChanges(TableDefinition table) {
        ByteBuffer buffer = bytes.readRange(start, end);
        List<EncodedColumn> columns = new ArrayList<>();
        boolean[] deletes;
        if (isMerged) {
            table.columns()
                    .forEach(_ -> columns.addAll(BatchCodec.openBatch(buffer).columns()));
            deletes = BatchCodec.openBatch(buffer).decodeRows().getColumn(0).nulls();
        } else {
            EncodedChanges changes = EncodedChanges.openPayload(table, buffer);
            columns.addAll(changes.rows().columns());
            deletes = changes.deletes();
        }
        List<EncodedColumn> hiddenColumns = BatchCodec.openBatch(buffer).columns();
        columns.addAll(hiddenColumns);
        columns.add(HiddenColumn.deriveIdentities(hiddenColumns.getFirst(), hiddenColumns.getLast()));
        return new Changes(new EncodedBatch(columns, null, rowCount), deletes);
    }
}
