package com.sonmar.benchmark.target;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes history as Parquet files. */
final class ParquetStaging {
    private ParquetStaging() {}

    /** Writes each chunk as a row group of {@code file}. */
    static void writeFile(Table table, List<RowChunk> chunks, Path file) {
        List<Column> columns = new ArrayList<>();
        table.getFields()
                .forEach(field ->
                        columns.add(new Column(columns.size() + 1, field.getColumnName(), getType(field), false)));
        ParquetFileWriter writer = new ParquetFileWriter(columns);
        for (RowChunk chunk : chunks) {
            Rows rows = chunk.generator().get();
            writer.writeRowGroup(new Batch(
                    table.getFields().stream()
                            .map(field -> toVector(field, rows))
                            .toList(),
                    rows.getRowCount()));
        }
        try {
            Files.write(file, writer.finishFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static DataType getType(Field field) {
        return switch (field.getType()) {
            case BIGINT -> DataType.BIGINT;
            case INTEGER -> DataType.INTEGER;
            case TIMESTAMP -> DataType.TIMESTAMPTZ;
            case MONEY -> DataType.ofNumeric(Field.MONEY_PRECISION, Field.MONEY_SCALE);
            case TEXT -> DataType.TEXT;
        };
    }

    private static Vector toVector(Field field, Rows rows) {
        long[] values = rows.getColumn(field);
        if (field.getType() != Field.Type.TEXT) {
            return new LongVector(values, null, rows.getRowCount());
        }
        List<String> labels = field.getLabels();
        int[] offsets = new int[labels.size() + 1];
        for (int label = 0; label < labels.size(); label++) {
            offsets[label + 1] = offsets[label] + labels.get(label).length();
        }
        BytesVector dictionary = new BytesVector(
                String.join("", labels).getBytes(StandardCharsets.US_ASCII), offsets, null, labels.size());
        int[] indexes = new int[rows.getRowCount()];
        Arrays.setAll(indexes, row -> (int) values[row]);
        return new DictionaryVector(dictionary, indexes, null, indexes.length);
    }
}
