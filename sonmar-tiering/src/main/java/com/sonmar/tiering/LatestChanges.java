package com.sonmar.tiering;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RadixSorter;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.KeyRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The last change of each key among the blocks of one shard of a keyed table. */
final class LatestChanges {
    private final TableDefinition table;
    private final List<ChangeBlock> blocks;
    /** Rows are numbered from the first block's first. */
    private final BitSet supersededRows = new BitSet();

    private final KeyDigests keys;
    private final ScanBounds keyBounds;

    LatestChanges(TableDefinition table, List<ChangeBlock> blocks) {
        this.table = table;
        this.blocks = blocks;
        List<Batch> blockDigests = new ArrayList<>();
        List<Vector> leadingKeys = new ArrayList<>();
        for (ChangeBlock block : blocks) {
            EncodedBatch rows = block.openChanges(table).rows();
            Batch blockKeys = rows.withColumns(Transforms.mapList(table.primaryKey(), rows.columns()::get))
                    .decodeRows();
            blockDigests.add(new Batch(KeyDigests.of(blockKeys).toColumns(), block.rowCount()));
            if (!KeyDigests.isIdentity(table)) {
                leadingKeys.add(blockKeys.getColumn(0));
                if (leadingKeys.getLast() instanceof BinaryVector) {
                    replaceByBounds(leadingKeys);
                }
            }
        }
        Batch digests = Batch.concatenate(
                Collections.nCopies(blockDigests.getFirst().columns().size(), DataType.BIGINT), blockDigests);
        keys = markSupersededRows(digests);
        keyBounds = KeyRanges.findKeyBounds(
                table, KeyDigests.isIdentity(table) ? keys.toColumns().subList(0, 1) : leadingKeys);
    }

    /** Returns the distinct ones of {@code digests} in ascending order. The sort is stable, so a key's last row is its latest. */
    private KeyDigests markSupersededRows(Batch digests) {
        List<LongVector> columns = Transforms.mapList(digests.columns(), LongVector.class::cast);
        long[] first = columns.getFirst().values();
        long[] second = columns.getLast().values();
        int[] order = RadixSorter.sortRows(columns.getFirst());
        if (columns.size() > 1 && hasPartialTie(first, second, order)) {
            order = RadixSorter.sortRows(columns);
        }
        int distinctCount = 0;
        for (int index = 0; index < order.length; index++) {
            int row = order[index];
            if (index + 1 < order.length
                    && first[order[index + 1]] == first[row]
                    && second[order[index + 1]] == second[row]) {
                supersededRows.set(row);
            } else {
                order[distinctCount++] = row;
            }
        }
        return KeyDigests.of(digests.select(order, distinctCount));
    }

    /** Returns whether two adjacent rows of {@code order} differ only in {@code second}. Hashed keys almost never do. */
    private static boolean hasPartialTie(long[] first, long[] second, int[] order) {
        return IntStream.range(1, order.length)
                .anyMatch(index -> first[order[index - 1]] == first[order[index]]
                        && second[order[index - 1]] != second[order[index]]);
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

    /** Returns each written or deleted key once, in ascending order of the digests. */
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
