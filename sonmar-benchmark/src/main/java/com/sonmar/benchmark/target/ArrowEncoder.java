package com.sonmar.benchmark.target;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Rows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.TimeStampMicroTZVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;

/** Encodes rows as an Arrow IPC stream, with plain strings. */
final class ArrowEncoder {
    private static final int ESTIMATED_ROW_BYTES = 140;

    private ArrowEncoder() {}

    static byte[] encodeRows(Rows rows) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(rows.getRowCount() * ESTIMATED_ROW_BYTES);
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot root = new VectorSchemaRoot(createVectors(rows, allocator));
                ArrowStreamWriter writer = new ArrowStreamWriter(root, null, output)) {
            root.setRowCount(rows.getRowCount());
            writer.writeBatch();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    private static List<FieldVector> createVectors(Rows rows, BufferAllocator allocator) {
        List<FieldVector> vectors = new ArrayList<>();
        rows.getTable()
                .getFields()
                .forEach(field ->
                        vectors.add(createVector(field, rows.getColumn(field), rows.getRowCount(), allocator)));
        if (rows.hasDeletes()) {
            VarCharVector operations = new VarCharVector("_op", allocator);
            byte[] delete = "delete".getBytes(StandardCharsets.UTF_8);
            IntStream.range(0, rows.getRowCount())
                    .filter(rows::isDelete)
                    .forEach(row -> operations.setSafe(row, delete));
            vectors.add(operations);
        }
        return vectors;
    }

    private static FieldVector createVector(Field field, long[] values, int rowCount, BufferAllocator allocator) {
        String name = field.getColumnName();
        return switch (field.getType()) {
            case BIGINT -> {
                BigIntVector vector = new BigIntVector(name, allocator);
                vector.allocateNew(rowCount);
                for (int row = 0; row < rowCount; row++) {
                    vector.set(row, values[row]);
                }
                yield vector;
            }
            case INTEGER -> {
                IntVector vector = new IntVector(name, allocator);
                vector.allocateNew(rowCount);
                for (int row = 0; row < rowCount; row++) {
                    vector.set(row, (int) values[row]);
                }
                yield vector;
            }
            case TIMESTAMP -> {
                TimeStampMicroTZVector vector = new TimeStampMicroTZVector(name, allocator, "UTC");
                vector.allocateNew(rowCount);
                for (int row = 0; row < rowCount; row++) {
                    vector.set(row, values[row]);
                }
                yield vector;
            }
            case MONEY -> {
                DecimalVector vector = new DecimalVector(name, allocator, Field.MONEY_PRECISION, Field.MONEY_SCALE);
                vector.allocateNew(rowCount);
                for (int row = 0; row < rowCount; row++) {
                    vector.set(row, values[row]);
                }
                yield vector;
            }
            case TEXT -> createTextVector(field, values, rowCount, allocator);
        };
    }

    private static FieldVector createTextVector(Field field, long[] values, int rowCount, BufferAllocator allocator) {
        byte[][] labels = field.getLabels().stream()
                .map(label -> label.getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
        VarCharVector vector = new VarCharVector(field.getColumnName(), allocator);
        vector.allocateNew(
                (long) rowCount
                        * Arrays.stream(labels)
                                .mapToInt(label -> label.length)
                                .max()
                                .orElseThrow(),
                rowCount);
        for (int row = 0; row < rowCount; row++) {
            vector.set(row, labels[(int) values[row]]);
        }
        return vector;
    }
}
