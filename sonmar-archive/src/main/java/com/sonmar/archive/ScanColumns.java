package com.sonmar.archive;

import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Derives the scan columns of a row group from its stored columns. */
final class ScanColumns {
    private static final int ROW_IDENTITY = HiddenColumn.ROW_IDENTITY.getIndex();

    private ScanColumns() {}

    /** Returns the distinct stored columns from which the scan columns are computed. */
    static List<Column> getStoredColumns(TableDefinition table, List<Integer> columns) {
        return columns.stream()
                .flatMap(column -> column == ROW_IDENTITY
                        ? Stream.of(StoredColumns.BUCKET, StoredColumns.OFFSET, StoredColumns.IMPORT_IDENTITY)
                        : Stream.of(StoredColumns.getColumn(table, column)))
                .distinct()
                .toList();
    }

    /** A stored column that has no entry in {@code chunks} is null in every row. */
    static ColumnBlocks deriveColumn(TableDefinition table, int column, Map<Column, ColumnBlocks> chunks) {
        if (column != ROW_IDENTITY) {
            return getBlocks(StoredColumns.getColumn(table, column), chunks);
        }
        return (block, rowCount) -> (rows, count, pool) -> computeIdentities(
                stored -> (LongVector)
                        getBlocks(stored, chunks).getBlock(block, rowCount).decodeRows(rows, count, pool),
                count);
    }

    private static ColumnBlocks getBlocks(Column column, Map<Column, ColumnBlocks> chunks) {
        return chunks.getOrDefault(
                column, (_, _) -> (_, count, _) -> VectorBuilder.repeat(Value.ofNull(column.type()), count));
    }

    private static LongVector computeIdentities(Function<Column, LongVector> lookup, int rowCount) {
        LongVector imported = lookup.apply(StoredColumns.IMPORT_IDENTITY);
        long[] buckets = lookup.apply(StoredColumns.BUCKET).values();
        long[] offsets = lookup.apply(StoredColumns.OFFSET).values();
        long[] identities = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            identities[row] = imported.isNull(row)
                    ? HiddenColumn.toRowIdentity(buckets[row], offsets[row])
                    : imported.values()[row];
        }
        return LongVector.of(identities);
    }
}
