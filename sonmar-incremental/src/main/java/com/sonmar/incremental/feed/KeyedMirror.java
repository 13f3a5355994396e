package com.sonmar.incremental.feed;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.PartitionedKeyIndex;
import java.util.List;
import java.util.function.IntPredicate;

/** The current row of each key in one shard of a keyed table, which tells what each change removes. Not thread-safe. */
final class KeyedMirror {
    /** The index entry of a deleted key; other entries are a handle plus one. */
    private static final long DELETED = 0;

    private final TableDefinition table;
    private final PartitionedKeyIndex handlesByKey;
    private final RowStore rows;

    KeyedMirror(TableDefinition table, SpillableMemory memory) {
        this.table = table;
        handlesByKey = new PartitionedKeyIndex(memory);
        handlesByKey.releaseRowsBefore(DELETED + 1);
        rows = new RowStore(table.getColumnTypes(), memory);
    }

    /** Applies changes in order, and returns the rows that they replace or delete. */
    Batch applyChanges(Batch changes, IntPredicate isDelete) {
        KeyDigests keys = KeyDigests.of(changes.selectColumns(table.primaryKey()));

        List<VectorBuilder> removed = table.getColumnTypes().stream()
                .map(type -> new VectorBuilder(type, 0))
                .toList();
        for (int row = 0; row < keys.size(); row++) {
            long previous = handlesByKey.put(keys, row, isDelete.test(row) ? DELETED : rows.addRow(changes, row) + 1);
            if (previous > DELETED) {
                rows.removeRow(previous - 1, removed);
            }
        }
        return new Batch(
                removed.stream().map(VectorBuilder::build).toList(),
                removed.getFirst().size());
    }
}
