package com.sonmar.tiering.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Writes source files with parquet-java. */
final class ParquetFiles {
    private ParquetFiles() {}

    static void writeFile(
            Path path, String fields, List<List<Object>> rows, UnaryOperator<ExampleParquetWriter.Builder> options)
            throws IOException {
        Files.createDirectories(path.getParent());
        Files.deleteIfExists(path);
        MessageType schema = MessageTypeParser.parseMessageType("message source { " + fields + " }");
        try (ParquetWriter<Group> writer = options.apply(ExampleParquetWriter.builder(new LocalOutputFile(path)))
                .withType(schema)
                .withPageRowCountLimit(3000)
                .withRowGroupRowCountLimit(20_000)
                .build()) {
            for (List<Object> row : rows) {
                Group group = new SimpleGroup(schema);
                for (int field = 0; field < row.size(); field++) {
                    switch (row.get(field)) {
                        case null -> {}
                        case Integer value -> group.add(field, value);
                        case Long value -> group.add(field, value);
                        case Float value -> group.add(field, value);
                        case Double value -> group.add(field, value);
                        case NanoTime value -> group.add(field, value);
                        case byte[] value -> group.add(field, Binary.fromConstantByteArray(value));
                        default -> group.add(field, row.get(field).toString());
                    }
                }
                writer.write(group);
            }
        }
    }
}
