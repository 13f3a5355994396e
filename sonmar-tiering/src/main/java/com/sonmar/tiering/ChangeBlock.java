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
 * @param bytes from {@code start} to {@code end}: an entry's payload, and then a batch of its rows' buckets and offsets
 */
record ChangeBlock(SpillableBytes bytes, int start, int end, int rowCount) {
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
        EncodedChanges changes = EncodedChanges.openPayload(table, buffer);
        List<EncodedColumn> hiddenColumns = BatchCodec.openBatch(buffer).columns();
        List<EncodedColumn> columns = new ArrayList<>(changes.rows().columns());
        columns.addAll(hiddenColumns);
        columns.add(HiddenColumn.deriveIdentities(hiddenColumns.getFirst(), hiddenColumns.getLast()));
        return new Changes(changes.rows().withColumns(columns), changes.deletes());
    }
}
