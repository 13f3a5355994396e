package com.sonmar.tiering;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.KeyHashTable;
import com.sonmar.keyed.KeyRanges;
import com.sonmar.keyed.PartitionedKeyIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** The last change of each key among the blocks of one shard of a keyed table. */
final class LatestChanges {
    private final TableDefinition table;
    private final List<ChangeBlock> blocks;
    /** Rows are numbered from the first block's first. */
    private final BitSet supersededRows = new BitSet();

    private final KeyDigests keys;
    private final ScanBounds keyBounds;

    LatestChanges(TableDefinition table, List<ChangeBlock> blocks, SpillableMemory memory) {
        this.table = table;
        this.blocks = blocks;
        PartitionedKeyIndex rowsByKey = new PartitionedKeyIndex(ChangeBlock.countRows(blocks), memory);
        List<Batch> distinctDigests = new ArrayList<>();
        List<Vector> leadingKeys = new ArrayList<>();
        long firstRow = 0;
        for (ChangeBlock block : blocks) {
            EncodedBatch rows = block.openChanges(table).rows();
            Batch blockKeys = rows.withColumns(Transforms.mapList(table.primaryKey(), rows.columns()::get))
                    .decodeRows();
            KeyDigests digests = KeyDigests.of(blockKeys);
            long[] previousRows = rowsByKey.putKeys(digests, 0, block.rowCount(), firstRow);
            int[] newKeyRows = new int[previousRows.length];
            int newKeyCount = 0;
            for (int row = 0; row < previousRows.length; row++) {
                if (previousRows[row] == KeyHashTable.ABSENT) {
                    newKeyRows[newKeyCount++] = row;
                } else {
                    supersededRows.set(Math.toIntExact(previousRows[row]));
                }
            }
            distinctDigests.add(new Batch(digests.toColumns(), digests.size()).select(newKeyRows, newKeyCount));
            leadingKeys.add(blockKeys.getColumn(0).select(newKeyRows, newKeyCount));
            if (leadingKeys.getLast() instanceof BinaryVector) {
                replaceByBounds(leadingKeys);
            }
            firstRow += block.rowCount();
        }
        keys = KeyDigests.of(Batch.concatenate(
                Collections.nCopies(distinctDigests.getFirst().columns().size(), DataType.BIGINT), distinctDigests));
        keyBounds = KeyRanges.findKeyBounds(table, leadingKeys);
    }

    /** Byte strings may be long, and only their lowest and their highest bound the lookup. */
    private void replaceByBounds(List<Vector> leadingKeys) {
        int column = table.primaryKey().getFirst();
        VectorBuilder bounds = new VectorBuilder(table.getColumnType(column), 2);
        for (ValueRange range : requireNonNull(
                KeyRanges.findKeyBounds(table, leadingKeys).ranges().get(column))) {
            bounds.appendObject(range.low().object());
            bounds.appendObject(range.high().object());
        }
        leadingKeys.clear();
        leadingKeys.add(bounds.build());
    }

    /** Returns each written or deleted key once. */
    KeyDigests getKeys() {
        return keys;
    }

    /** Returns bounds that admit all of {@link #getKeys}. */
    ScanBounds getKeyBounds() {
        return keyBounds;
    }

    /** Passes on the last version of each key that is not deleted. */
    void forEachLiveBatch(Consumer<EncodedBatch> consumer) {
        int firstRow = 0;
        for (ChangeBlock block : blocks) {
            ChangeBlock.Changes changes = block.openChanges(table);
            boolean isSpilled = block.bytes().findResidentBytes() == null;
            boolean[] deletes = changes.deletes();
            int[] liveRows = new int[block.rowCount()];
            int liveCount = 0;
            for (int row = 0; row < liveRows.length; row++) {
                if (!supersededRows.get(firstRow + row) && (deletes == null || !deletes[row])) {
                    liveRows[liveCount++] = row;
                }
            }
            if (liveCount > 0) {
                EncodedBatch rows = changes.rows().selectRows(liveRows, liveCount);
                // A spilled block has been copied to the heap, where a few buffered rows must not keep all of it.
                boolean isCompacted = isSpilled && liveCount < liveRows.length / 2;
                consumer.accept(isCompacted ? EncodedBatch.of(rows.decodeRows()) : rows);
            }
            firstRow += liveRows.length;
        }
    }
}
