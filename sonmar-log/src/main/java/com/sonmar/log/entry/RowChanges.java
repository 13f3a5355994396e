package com.sonmar.log.entry;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.log.DataEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a data entry: rows of one table in log order.
 *
 * @param rows every column of the table; a delete carries its key, and NULL elsewhere
 * @param buckets the bucket of each row
 * @param deletes which rows delete their key; null if none does
 */
public record RowChanges(Batch rows, int[] buckets, boolean @Nullable [] deletes) {
    /** Returns the changes of {@code parts}, whose columns have {@code types}, in order. */
    public static RowChanges concatenate(List<DataType> types, List<RowChanges> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        Batch rows =
                Batch.concatenate(types, parts.stream().map(RowChanges::rows).toList());
        int[] buckets = new int[rows.rowCount()];
        boolean[] deletes = null;
        int start = 0;
        for (RowChanges part : parts) {
            System.arraycopy(part.buckets, 0, buckets, start, part.getRowCount());
            if (part.deletes != null) {
                deletes = deletes == null ? new boolean[buckets.length] : deletes;
                System.arraycopy(part.deletes, 0, deletes, start, part.getRowCount());
            }
            start += part.getRowCount();
        }
        return new RowChanges(rows, buckets, deletes);
    }

    /** Returns an entry's changes as {@code table} defines its rows; none if a TRUNCATE has removed them. */
    public static RowChanges decode(TableDefinition table, DataEntry entry) {
        return decode(table, entry, ArrayPool.createAllocating());
    }

    /** Like {@link #decode(TableDefinition, DataEntry)}, in arrays of {@code pool}. */
    public static RowChanges decode(TableDefinition table, DataEntry entry, ArrayPool pool) {
        return isTruncated(table, entry)
                ? new RowChanges(Batch.concatenate(table.getColumnTypes(), List.of()), new int[0], null)
                : decode(table, entry.payload(), pool);
    }

    public static RowChanges decode(TableDefinition table, byte[] payload) {
        return decode(table, payload, ArrayPool.createAllocating());
    }

    private static RowChanges decode(TableDefinition table, byte[] payload, ArrayPool pool) {
        EncodedChanges changes = EncodedChanges.openPayload(table, ByteSink.wrap(payload));
        return new RowChanges(changes.rows().decodeRows(pool), changes.buckets(), changes.deletes());
    }

    public static boolean isTruncated(TableDefinition table, DataEntry entry) {
        return entry.catalogVersion() < table.truncateVersion();
    }

    public byte[] encode(TableDefinition table) {
        return BatchCodec.encodeCompact(toEntryBatch(table));
    }

    /** Returns the payload of releases up to 0.4.0. Those before 0.4.0 stored its digest. */
    public byte[] encodeVersion1(TableDefinition table) {
        return BatchCodec.encode(toEntryBatch(table));
    }

    /** Returns a batch whose first column is twice the bucket, plus one for a delete, followed by the {@link EntryColumns}. */
    private Batch toEntryBatch(TableDefinition table) {
        long[] operations = new long[getRowCount()];
        for (int row = 0; row < operations.length; row++) {
            operations[row] = buckets[row] * 2L + (isDelete(row) ? 1 : 0);
        }
        List<Vector> columns = new ArrayList<>();
        columns.add(LongVector.of(operations));
        columns.addAll(EntryColumns.toEntryColumns(table, rows));
        return new Batch(columns, operations.length);
    }

    public int getRowCount() {
        return rows.rowCount();
    }

    public boolean isDelete(int row) {
        return deletes != null && deletes[row];
    }

    /** Returns the changes at the first {@code count} indexes of {@code selectedRows}, in that order. */
    public RowChanges select(int[] selectedRows, int count) {
        int[] selectedBuckets = new int[count];
        boolean[] selectedDeletes = deletes == null ? null : new boolean[count];
        for (int i = 0; i < count; i++) {
            selectedBuckets[i] = buckets[selectedRows[i]];
            if (selectedDeletes != null) {
                selectedDeletes[i] = isDelete(selectedRows[i]);
            }
        }
        return new RowChanges(rows.select(selectedRows, count), selectedBuckets, selectedDeletes);
    }
}
