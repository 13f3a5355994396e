package com.sonmar.ingest.format;

import com.google.common.base.Ascii;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.format.AmbiguityCheck;
import com.sonmar.functions.format.BinaryFormat;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.format.Utf8;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds batches row by row for the readers, resolves field names, and adds the row and the column to errors. */
final class RowAssembler {
    /** The field index of {@code _op}; other fields have the index of their column. */
    static final int OPERATION_FIELD = -1;

    static final int UNKNOWN_FIELD = -2;

    private static final String OPERATION_NAME = "_op";
    private static final List<byte[]> WRITE_OPERATIONS = Stream.of("", "insert", "upsert")
            .map(name -> name.getBytes(StandardCharsets.UTF_8))
            .toList();
    private static final byte[] DELETE_OPERATION = "delete".getBytes(StandardCharsets.UTF_8);
    private static final byte[] UPDATE_OPERATION = "update".getBytes(StandardCharsets.UTF_8);

    private static final int MAX_BATCH_BYTES = 2 << 20;
    private static final int INITIAL_CAPACITY = 16;
    /** What a builder takes for each row, also for a NULL, beside the bytes of its input. */
    private static final int CELL_BYTES = Long.BYTES + 1;

    private static final int ROWS_PER_DICTIONARY_CHECK = 16;

    private static final int VALUE_STEP_BYTES = 64 << 10;
    private static final int MAX_QUOTED_LENGTH = 100;

    private final TableDefinition table;
    private final DataType[] types;
    private final TextFormat textFormat;
    private final AmbiguityCheck ambiguityCheck;
    private final Map<String, Integer> fieldsByName = new HashMap<>();
    private final VectorBuilder[] builders;
    private final LongConsumer reserveMemory;
    private final int maxRowCount;

    /** By column, the number of the last row that had an explicit NULL. */
    private final long[] lastNullRows;

    private boolean @Nullable [] deletes;
    private @Nullable BitSet @Nullable [] updatedColumns;

    /** The columns of a header or schema, which every row names; null for JSON. */
    private @Nullable BitSet headerColumns;

    private boolean isRowUpdate;
    private boolean rowHasOperation;
    private int rowCount;
    private int reservedRowCount;
    private long byteCount;
    private long jsonbByteCount;
    private long objectByteCount;
    private long reservedValueBytes;
    private long reservedDictionaryBytes;
    private int reservedElementCount;
    private long rowElementCount;
    private long rowNumber = 1;

    /** Reads one row into the assembler. */
    interface RowSource {
        /** Returns false at the end of the input. */
        boolean readRow() throws IOException;
    }

    /** @param reserveMemory called with a byte count before the builders grow beyond their largest size so far */
    RowAssembler(TableDefinition table, String timeZone, LongConsumer reserveMemory) {
        this.reserveMemory = reserveMemory;
        this.table = table;
        this.types = table.getColumnTypes().toArray(DataType[]::new);
        this.maxRowCount = Math.clamp(
                Integer.highestOneBit(MAX_BATCH_BYTES / Math.max(1, CELL_BYTES * types.length)),
                INITIAL_CAPACITY,
                Batch.TARGET_ROW_COUNT);
        this.textFormat = new TextFormat(timeZone);
        this.ambiguityCheck = new AmbiguityCheck(timeZone);
        this.builders = new VectorBuilder[types.length];
        this.lastNullRows = new long[types.length];
        fieldsByName.put(OPERATION_NAME, OPERATION_FIELD);
        for (int column = 0; column < types.length; column++) {
            fieldsByName.put(table.columns().get(column).name(), column);
        }
    }

    static String quote(String value) {
        return '"' + Ascii.truncate(value, MAX_QUOTED_LENGTH, "...") + '"';
    }

    /** Returns the most rows of a batch, which are fewer for a wide table. */
    int getMaxRowCount() {
        return maxRowCount;
    }

    long getRowNumber() {
        return rowNumber;
    }

    DataType getType(int column) {
        return types[column];
    }

    VectorBuilder getBuilder(int column) {
        return builders[column];
    }

    String getFieldName(int field) {
        return field == OPERATION_FIELD
                ? OPERATION_NAME
                : table.columns().get(field).name();
    }

    /** Returns the field with exactly this name, or else the only one that differs in letter case or padding. */
    int findField(String name) {
        Integer exact = fieldsByName.get(name);
        if (exact != null) {
            return exact;
        }
        int found = UNKNOWN_FIELD;
        for (Map.Entry<String, Integer> entry : fieldsByName.entrySet()) {
            if (entry.getKey().equalsIgnoreCase(name.strip())) {
                if (found != UNKNOWN_FIELD) {
                    throw SqlState.AMBIGUOUS_COLUMN.toException(
                            "name %s matches several columns that differ only in letter case", quote(name));
                }
                found = entry.getValue();
            }
        }
        return found;
    }

    /** Returns the field of each name in a header or schema. */
    int[] resolveFields(List<String> names) {
        int[] fields = new int[names.size()];
        Set<Integer> seen = new HashSet<>();
        for (int index = 0; index < fields.length; index++) {
            fields[index] = findField(names.get(index));
            if (fields[index] == UNKNOWN_FIELD) {
                throw SqlState.UNDEFINED_COLUMN.toException("%s", describeUnknownField(names.get(index)));
            }
            if (!seen.add(fields[index])) {
                throw SqlState.DUPLICATE_COLUMN.toException(
                        "column %s is specified more than once", quote(names.get(index)));
            }
        }
        BitSet columns = new BitSet();
        seen.stream().filter(field -> field >= 0).forEach(columns::set);
        headerColumns = columns;
        return fields;
    }

    String describeUnknownField(String name) {
        return "column " + quote(name) + " does not exist in " + describeTable();
    }

    String describeTable() {
        return "table " + quote(table.name())
                + table.columns().stream().map(Column::name).collect(Collectors.joining(", ", " (", ")"));
    }

    /** Returns whether the current row already has a value for {@code field}. */
    boolean hasValue(int field) {
        return field == OPERATION_FIELD ? rowHasOperation : builders[field].size() > rowCount;
    }

    void appendNull(int field) {
        if (field == OPERATION_FIELD) {
            rowHasOperation = true;
        } else {
            builders[field].appendNull();
            lastNullRows[field] = rowNumber;
        }
    }

    /** Parses a value as PostgreSQL's input function does. */
    void appendText(int field, byte[] data, int start, int end) {
        byteCount += end - start;
        if (field == OPERATION_FIELD) {
            setOperation(data, start, end);
            return;
        }
        if (types[field].elementType() != null) {
            reserveElements(field, ArraySizes.countTextElements(data, start, end));
        }
        try {
            textFormat.parse(types[field], data, start, end, builders[field]);
        } catch (SonmarException e) {
            throw toValueError(e.getState(), field, Utf8.decode(data, start, end), e.getMessage());
        }
    }

    /** Like {@link #appendText}, but refuses what {@link AmbiguityCheck} finds. */
    void appendUnambiguousText(int field, byte[] data, int start, int end) {
        if (field != OPERATION_FIELD) {
            refuseAmbiguousText(field, types[field], data, start, end);
        }
        appendText(field, data, start, end);
    }

    /** {@code type} is that of {@code column}, or of its elements. */
    void refuseAmbiguousText(int column, DataType type, byte[] data, int start, int end) {
        if (ambiguityCheck.findProblem(type, data, start, end) instanceof String problem) {
            throw toValueError(SqlState.INVALID_DATETIME_FORMAT, column, Utf8.decode(data, start, end), problem);
        }
    }

    /** Parses a value as PostgreSQL's receive function does. */
    void appendBinary(int column, byte[] data, int start, int end) {
        byteCount += end - start;
        if (types[column].elementType() != null) {
            reserveElements(column, ArraySizes.countBinaryElements(data, start, end));
        }
        try {
            BinaryFormat.parse(types[column], data, start, end, builders[column]);
        } catch (SonmarException e) {
            throw toValueError(e.getState(), column, "0x" + HexFormat.of().formatHex(data, start, end), e.getMessage());
        }
    }

    void appendBytes(int column, byte[] data, int start, int end) {
        byteCount += end - start;
        builders[column].appendBytes(data, start, end);
    }

    /** Returns the next batch of rows of {@code source}, or null if it has no more. */
    @Nullable
    InputRows readBatch(RowSource source) throws IOException {
        return readBatch(source, Map.of());
    }

    /** Is like {@link #readBatch(RowSource)}, but takes some columns from the first rows of {@code convertedColumns}. */
    @Nullable
    InputRows readBatch(RowSource source, Map<Integer, Vector> convertedColumns) throws IOException {
        int capacity = Math.max(INITIAL_CAPACITY, rowCount);
        VectorBuilder[] usedBuilders = new VectorBuilder[types.length - convertedColumns.size()];
        for (int column = 0, usedCount = 0; column < types.length; column++) {
            if (!convertedColumns.containsKey(column)) {
                builders[column] = createBuilder(types[column], capacity);
                usedBuilders[usedCount++] = builders[column];
            }
        }
        deletes = null;
        updatedColumns = null;
        rowCount = 0;
        byteCount = 0;
        jsonbByteCount = 0;
        objectByteCount = 0;
        while (rowCount < maxRowCount
                && Math.max(byteCount, jsonbByteCount + objectByteCount) < MAX_BATCH_BYTES
                && source.readRow()) {
            if (isRowUpdate) {
                recordUpdatedColumns(convertedColumns);
            }
            for (VectorBuilder builder : usedBuilders) {
                if (builder.size() == rowCount) {
                    builder.appendNull();
                }
            }
            rowHasOperation = false;
            rowElementCount = 0;
            rowCount++;
            rowNumber++;
            reserveNextRow();
            // A dictionary of distinct values doubles at the row after a power of 2.
            if (rowCount > INITIAL_CAPACITY && rowCount % ROWS_PER_DICTIONARY_CHECK == 1) {
                reserveDictionaries(usedBuilders);
            }
        }
        if (rowCount == 0) {
            return null;
        }
        List<Vector> columns = new ArrayList<>(types.length);
        for (int column = 0; column < types.length; column++) {
            Vector converted = convertedColumns.get(column);
            columns.add(
                    converted == null
                            ? builders[column].build()
                            : Batch.of(converted).slice(0, rowCount).getColumn(0));
        }
        return new InputRows(new Batch(columns, rowCount), deletes, updatedColumns);
    }

    /** Call it before an array of the current row is parsed. */
    void reserveElements(int column, int elementCount) {
        rowElementCount += elementCount;
        if (rowElementCount > ArraySizes.MAX_ROW_ELEMENT_COUNT) {
            throw toRowError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the arrays up to column %s have %d elements, so the row is longer than %d bytes"
                            .formatted(quote(getFieldName(column)), rowElementCount, InputRows.MAX_ROW_BYTES));
        }
        if (elementCount > reservedElementCount) {
            reserveMemory.accept(ArraySizes.PARSED_ELEMENT_BYTES * (elementCount - reservedElementCount));
            reservedElementCount = elementCount;
        }
    }

    private void reserveValues() {
        long valueBytes = jsonbByteCount + objectByteCount;
        if (valueBytes >= reservedValueBytes + VALUE_STEP_BYTES) {
            reserveMemory.accept(valueBytes - reservedValueBytes);
            reservedValueBytes = valueBytes;
        }
    }

    /** A dictionary takes far more than its values if they are short and distinct. */
    private void reserveDictionaries(VectorBuilder[] usedBuilders) {
        long tableBytes = 0;
        for (VectorBuilder builder : usedBuilders) {
            tableBytes += builder.getDictionaryTableBytes();
        }
        if (tableBytes > reservedDictionaryBytes) {
            reserveMemory.accept(tableBytes - reservedDictionaryBytes);
            reservedDictionaryBytes = tableBytes;
        }
    }

    /** The builders double their capacity. */
    private void reserveNextRow() {
        if (rowCount >= Math.max(INITIAL_CAPACITY, reservedRowCount) && rowCount < maxRowCount) {
            reserveMemory.accept((2L * rowCount - reservedRowCount) * CELL_BYTES * types.length);
            reservedRowCount = 2 * rowCount;
        }
    }

    SonmarException toValueError(SqlState state, int field, String value, String reason) {
        return state.toException(
                "row %d, column %s, value %s: %s",
                rowNumber,
                quote(getFieldName(field)),
                quote(value),
                Ascii.truncate(reason, 3 * MAX_QUOTED_LENGTH, "..."));
    }

    SonmarException toRowError(SqlState state, String reason) {
        return state.toException("row %d: %s", rowNumber, reason);
    }

    /** A jsonb value, a numeric or an array can be far larger than its input, so its stored bytes are counted whenever its builder grows. */
    private VectorBuilder createBuilder(DataType type, int capacity) {
        if (type.kind() != TypeKind.JSONB && type.getRepresentation() != Representation.OBJECT) {
            return VectorBuilder.createWithDictionary(type, capacity);
        }
        AtomicLong countedBytes = new AtomicLong();
        return VectorBuilder.createChecked(type, capacity, size -> {
            long addedBytes = size - countedBytes.getAndSet(size);
            if (type.kind() == TypeKind.JSONB) {
                jsonbByteCount += addedBytes;
            } else {
                objectByteCount += addedBytes;
            }
            if (Math.max(jsonbByteCount, objectByteCount) > 2L * InputRows.MAX_ROW_BYTES) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "the row is longer than %d bytes", InputRows.MAX_ROW_BYTES);
            }
            reserveValues();
        });
    }

    /** Throws if the current row is an update with a NULL. For a format in which a row names every field of its schema, that could mean no change. */
    void checkUpdateHasNoNull() {
        for (int column = 0; isRowUpdate && column < types.length; column++) {
            if (lastNullRows[column] == rowNumber) {
                throw toValueError(
                        SqlState.INVALID_PARAMETER_VALUE,
                        column,
                        "null",
                        "in an update, null is ambiguous; use a schema without the field to keep its value, or send the whole row as an upsert");
            }
        }
    }

    /** With a header, an empty value could mean NULL or no change. */
    private void recordUpdatedColumns(Map<Integer, Vector> convertedColumns) {
        BitSet columns = new BitSet();
        for (int column = 0; column < types.length; column++) {
            if (headerColumns == null) {
                columns.set(column, hasValue(column));
            } else if (headerColumns.get(column)) {
                if (convertedColumns.get(column) instanceof Vector converted
                        ? converted.isNull(rowCount)
                        : !hasValue(column) || lastNullRows[column] == rowNumber) {
                    throw toValueError(
                            SqlState.INVALID_PARAMETER_VALUE,
                            column,
                            "",
                            "in an update, an empty value is ambiguous; omit the column to keep its value, or send JSON with null");
                }
                columns.set(column);
            }
        }
        updatedColumns = updatedColumns == null ? new BitSet[Batch.TARGET_ROW_COUNT] : updatedColumns;
        updatedColumns[rowCount] = columns;
        isRowUpdate = false;
    }

    private void setOperation(byte[] data, int start, int end) {
        rowHasOperation = true;
        if (equalsIgnoreCase(DELETE_OPERATION, data, start, end)) {
            deletes = deletes == null ? new boolean[Batch.TARGET_ROW_COUNT] : deletes;
            deletes[rowCount] = true;
            return;
        }
        for (int index = 0; index < WRITE_OPERATIONS.size(); index++) {
            if (equalsIgnoreCase(WRITE_OPERATIONS.get(index), data, start, end)) {
                return;
            }
        }
        if (equalsIgnoreCase(UPDATE_OPERATION, data, start, end)) {
            isRowUpdate = true;
            return;
        }
        throw toValueError(
                SqlState.INVALID_PARAMETER_VALUE,
                OPERATION_FIELD,
                Utf8.decode(data, start, end),
                "expected insert, upsert, update or delete");
    }

    private static boolean equalsIgnoreCase(byte[] lowerCase, byte[] data, int start, int end) {
        int index = 0;
        while (index < lowerCase.length
                && start + index < end
                && Ascii.toLowerCase((char) data[start + index]) == lowerCase[index]) {
            index++;
        }
        return index == lowerCase.length && start + index == end;
    }
}
