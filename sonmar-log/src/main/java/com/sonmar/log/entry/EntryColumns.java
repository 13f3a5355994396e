package com.sonmar.log.entry;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps a table's columns to those of a log entry, whose column {@code n - 1} is the table's column with ID {@code n}.
 * IDs are never reused, so every definition of a table can read the entries of every other.
 */
final class EntryColumns {
    private EntryColumns() {}

    /** Leaves out trailing columns that are all NULL, so that ADD COLUMN does not change the digest of a retried write. */
    static List<Vector> toEntryColumns(TableDefinition table, Batch rows) {
        int count = table.columns().size();
        while (count > 0 && isAllNull(rows.getColumn(count - 1))) {
            count--;
        }
        List<Vector> columns = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            while (columns.size() < table.columns().get(index).id() - 1) {
                columns.add(VectorBuilder.repeat(Value.ofNull(DataType.BIGINT), rows.rowCount()));
            }
            columns.add(rows.getColumn(index));
        }
        return columns;
    }

    static List<EncodedColumn> toTableColumns(TableDefinition table, List<EncodedColumn> entryColumns) {
        return Transforms.mapList(table.columns(), column -> {
            // A result must not retain the other columns, which keep their decompressed values.
            EncodedColumn stored = column.id() <= entryColumns.size() ? entryColumns.get(column.id() - 1) : null;
            return (rows, count, pool) ->
                    toTableVector(column.type(), stored == null ? null : stored.decodeRows(rows, count, pool), count);
        });
    }

    private static Vector toTableVector(DataType type, @Nullable Vector stored, int rowCount) {
        if (stored instanceof LongVector unscaled && type.getRepresentation() == Representation.OBJECT) {
            return unscaled.toWideNumeric(type.scale());
        }
        // Another representation means that the entry is newer than the definition, whose cuts never include it.
        return stored != null && getRepresentation(stored) == type.getRepresentation()
                ? stored
                : VectorBuilder.repeat(Value.ofNull(type), rowCount);
    }

    private static Representation getRepresentation(Vector vector) {
        return switch (vector) {
            case LongVector _ -> Representation.LONG;
            case DoubleVector _ -> Representation.DOUBLE;
            case BinaryVector _ -> Representation.BYTES;
            case ObjectVector _ -> Representation.OBJECT;
        };
    }

    private static boolean isAllNull(Vector vector) {
        for (int row = 0; row < vector.size(); row++) {
            if (!vector.isNull(row)) {
                return false;
            }
        }
        return true;
    }
}
