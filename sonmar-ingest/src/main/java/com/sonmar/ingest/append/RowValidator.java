package com.sonmar.ingest.append;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Checks the constraints of one statement's rows, which it numbers from 1. */
public final class RowValidator {
    /** An upper bound of a value's encoded size, beside the bytes of a string. */
    private static final int FIXED_VALUE_BYTES = 9;

    private static final int OBJECT_VALUE_BYTES = 64;

    private final TableDefinition table;
    private final int versionColumn;
    private long rowCount;

    public RowValidator(TableDefinition table) {
        this.table = table;
        versionColumn = table.findVersionColumn().orElse(-1);
    }

    /** Returns the size of each row. It depends on the values only, not on their vectors' encoding. */
    public static long[] getRowSizes(Batch rows) {
        long[] sizes = new long[rows.rowCount()];
        long fixedBytes = FIXED_VALUE_BYTES;
        for (Vector column : rows.columns()) {
            fixedBytes += getFixedBytes(column);
        }
        Arrays.fill(sizes, fixedBytes);
        for (Vector column : rows.columns()) {
            if (column instanceof DictionaryVector values && values.nulls() == null) {
                int[] offsets = values.dictionary().offsets();
                int[] indexes = values.indexes();
                for (int row = 0; row < sizes.length; row++) {
                    sizes[row] += offsets[indexes[row] + 1] - offsets[indexes[row]];
                }
            } else if (column instanceof BinaryVector values) {
                for (int row = 0; row < sizes.length; row++) {
                    sizes[row] += values.isNull(row) ? 0 : values.getEnd(row) - values.getStart(row);
                }
            } else if (isBoxed(column)) {
                for (int row = 0; row < sizes.length; row++) {
                    sizes[row] += getExcessBytes(column, row);
                }
            }
        }
        return sizes;
    }

    /** Returns the size of a row's array, or of a number that exceeds {@link #getFixedBytes} by far, and otherwise 0. */
    public static long getExcessBytes(Vector column, int row) {
        if (!isBoxed(column)) {
            return 0;
        }
        Object value = column.getObject(row);
        long sizeInBytes = ObjectVector.estimateSize(value);
        return value instanceof List || sizeInBytes > 2 * OBJECT_VALUE_BYTES ? sizeInBytes : 0;
    }

    private static boolean isBoxed(Vector column) {
        return column instanceof ObjectVector && ObjectVector.getUnboxed(column) == null;
    }

    /** Returns the size of a value of {@code column}, beside the bytes of a string. */
    public static int getFixedBytes(Vector column) {
        return column instanceof ObjectVector ? OBJECT_VALUE_BYTES : FIXED_VALUE_BYTES;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the rows with only the key and the version of each delete. */
    public InputRows validate(InputRows input) {
        if (!table.isKeyed() && (input.deletes() != null || input.hasUpdates())) {
            throw createOperationError(input);
        }
        InputRows rows = input.deletes() == null ? input : clearDeletedValues(input);
        for (int column = 0; column < table.columns().size(); column++) {
            checkNotNull(rows, column);
        }
        checkRowSizes(rows.rows());
        rowCount += rows.rows().rowCount();
        return rows;
    }

    private void checkRowSizes(Batch rows) {
        long upperBound = FIXED_VALUE_BYTES;
        for (Vector column : rows.columns()) {
            upperBound += OBJECT_VALUE_BYTES
                    + (column instanceof BinaryVector values
                            ? values.data().length
                            : isBoxed(column) ? column.getFlatSizeInBytes() : 0L);
        }
        long[] sizes = upperBound > InputRows.MAX_ROW_BYTES ? getRowSizes(rows) : new long[0];
        for (int row = 0; row < sizes.length; row++) {
            if (sizes[row] > InputRows.MAX_ROW_BYTES) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "row %d has %d bytes; the limit is %d",
                        rowCount + row + 1, sizes[row], InputRows.MAX_ROW_BYTES);
            }
        }
    }

    public void checkNotNull(InputRows rows, int column) {
        Column definition = table.columns().get(column);
        boolean[] nulls = rows.rows().getColumn(column).nulls();
        boolean isRequired = isRequired(column);
        if (nulls == null || (definition.nullable() && !isRequired)) {
            return;
        }
        for (int row = 0; row < rows.rows().rowCount(); row++) {
            if (nulls[row]
                    && (isRequired
                            || (rows.findUpdatedColumns(row) instanceof BitSet updated
                                    ? updated.get(column)
                                    : !rows.isDelete(row)))) {
                throw SqlState.NOT_NULL_VIOLATION.toException(
                        "row %d: null value in column \"%s\" of relation \"%s\" violates not-null constraint",
                        rowCount + row + 1, definition.name(), table.name());
            }
        }
    }

    private SonmarException createOperationError(InputRows input) {
        int row = IntStream.range(0, input.rows().rowCount())
                .filter(index -> input.isDelete(index) || input.findUpdatedColumns(index) != null)
                .findFirst()
                .orElseThrow();
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "row %d, column \"_op\", value \"%s\": table \"%s\" is append-only, because it has no primary key",
                rowCount + row + 1, input.isDelete(row) ? "delete" : "update", table.name());
    }

    /** Returns whether every kind of row needs a value for {@code column}. */
    private boolean isRequired(int column) {
        return table.primaryKey().contains(column) || column == versionColumn;
    }

    private InputRows clearDeletedValues(InputRows input) {
        int count = input.rows().rowCount();
        List<Vector> columns = new ArrayList<>(input.rows().columns());
        for (int column = 0; column < columns.size(); column++) {
            if (!isRequired(column)) {
                columns.set(column, clearDeletedRows(columns.get(column), input));
            }
        }
        return new InputRows(new Batch(columns, count), input.deletes(), input.updatedColumns());
    }

    private static Vector clearDeletedRows(Vector column, InputRows input) {
        int count = column.size();
        boolean[] nulls = new boolean[count];
        for (int row = 0; row < count; row++) {
            nulls[row] = input.isDelete(row) || column.isNull(row);
        }
        return column.withNulls(nulls);
    }
}
