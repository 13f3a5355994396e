package com.sonmar.ingest.mutation;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.ingest.append.RowValidator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A row of a batch. */
record RowReference(Batch batch, int row) {
    /** Returns the rows that {@code predicate} accepts, testing them in order. */
    static Batch filterRows(Batch batch, IntPredicate predicate) {
        int[] selected = IntStream.range(0, batch.rowCount()).filter(predicate).toArray();
        return selected.length == batch.rowCount() ? batch : batch.select(selected, selected.length);
    }

    static Batch gatherRows(List<DataType> types, List<RowReference> rows) {
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
            columns.add(gatherColumn(types.get(column), column, rows));
        }
        return new Batch(columns, rows.size());
    }

    static Vector gatherColumn(DataType type, int column, List<RowReference> rows) {
        VectorBuilder builder = new VectorBuilder(type, rows.size());
        for (RowReference reference : rows) {
            builder.appendRow(reference.batch.getColumn(column), reference.row);
        }
        return builder.build();
    }

    /** Returns an estimate of the size of a copy of the row. */
    long getSizeInBytes() {
        long byteCount = 0;
        for (Vector column : batch.columns()) {
            byteCount += RowValidator.getFixedBytes(column) + RowValidator.getExcessBytes(column, row);
            if (column instanceof BinaryVector values && !values.isNull(row)) {
                byteCount += values.getEnd(row) - values.getStart(row);
            }
        }
        return byteCount;
    }

    /** Returns a digest that is equal for rows with equal values. */
    HashCode computeDigest() {
        Hasher hasher = Hashing.sha256().newHasher();
        hashValue(hasher, getValues());
        return hasher.hash();
    }

    /** {@link ColumnVersions} stores such hashes. */
    static void hashValue(Hasher hasher, @Nullable Object value) {
        hasher.putBoolean(value == null);
        switch (value) {
            case null -> {}
            case Long number -> hasher.putLong(number);
            case ByteString string -> hasher.putInt(string.bytes().length).putBytes(string.bytes());
            case List<?> elements -> {
                hasher.putInt(elements.size());
                elements.forEach(element -> hashValue(hasher, element));
            }
            default -> {
                String text = value.toString();
                hasher.putInt(text.length()).putUnencodedChars(text);
            }
        }
    }

    private List<@Nullable Object> getValues() {
        List<@Nullable Object> values = new ArrayList<>();
        batch.columns().forEach(column -> values.add(column.getObject(row)));
        return values;
    }
}
