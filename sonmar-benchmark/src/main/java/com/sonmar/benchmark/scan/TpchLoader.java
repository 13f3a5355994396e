package com.sonmar.benchmark.scan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates one TPC-H table as Parquet files, and imports it as an append-only table. */
final class TpchLoader<E extends TpchEntity> {
    private static final int FILES_PER_SCALE_FACTOR = 8;
    private static final int FILES_PER_IMPORT = 32;
    private static final int ROW_GROUP_SIZE = 1 << 16;
    private static final DataType MONEY = DataType.ofNumeric(15, 2);

    private final TpchTable<E> table;
    private final double scaleFactor;
    private final List<Column> columns = new ArrayList<>();

    TpchLoader(TpchTable<E> table, double scaleFactor) {
        this.table = table;
        this.scaleFactor = scaleFactor;
        for (TpchColumn<E> column : table.getColumns()) {
            DataType type = switch (column.getType().getBase()) {
                case IDENTIFIER -> DataType.BIGINT;
                case INTEGER -> DataType.INTEGER;
                case DATE -> DataType.DATE;
                case DOUBLE -> MONEY;
                case VARCHAR -> DataType.TEXT;
            };
            columns.add(new Column(columns.size() + 1, column.getColumnName(), type, false));
        }
    }

    void loadTable(SonmarTarget target, Path stagingDirectory) {
        String name = table.getTableName();
        target.runStatement(columns.stream()
                .map(column -> column.name() + " " + column.type() + " NOT NULL")
                .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ")")));
        // Compaction would replace the files that DuckDB reads.
        target.runStatement("CALL sonmar.pause_tiering('" + name + "')");
        boolean hasFixedSize = name.equals("nation") || name.equals("region");
        int fileCount = hasFixedSize ? 1 : (int) Math.ceil(FILES_PER_SCALE_FACTOR * scaleFactor);
        try {
            for (List<Integer> parts :
                    Lists.partition(IntStream.rangeClosed(1, fileCount).boxed().toList(), FILES_PER_IMPORT)) {
                Path directory = Files.createDirectories(stagingDirectory.resolve(name));
                parts.parallelStream()
                        .forEach(part -> writeFile(
                                table.createGenerator(scaleFactor, part, fileCount),
                                directory.resolve("%05d.parquet".formatted(part))));
                target.importFiles(name, directory);
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeFile(Iterable<E> rows, Path file) {
        ParquetFileWriter writer = new ParquetFileWriter(columns);
        for (List<E> rowGroup : Iterables.partition(rows, ROW_GROUP_SIZE)) {
            writer.writeRowGroup(new Batch(
                    IntStream.range(0, columns.size())
                            .mapToObj(index -> toVector(index, rowGroup))
                            .toList(),
                    rowGroup.size()));
        }
        try {
            Files.write(file, writer.finishFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Vector toVector(int index, List<E> rows) {
        TpchColumn<E> column = table.getColumns().get(index);
        VectorBuilder builder = new VectorBuilder(columns.get(index).type(), rows.size());
        for (E row : rows) {
            switch (column.getType().getBase()) {
                case IDENTIFIER -> builder.appendLong(column.getIdentifier(row));
                case INTEGER -> builder.appendLong(column.getInteger(row));
                case DATE -> builder.appendLong(column.getDate(row));
                case DOUBLE -> builder.appendLong(Math.round(100 * column.getDouble(row)));
                case VARCHAR -> builder.appendObject(ByteString.ofUtf8(column.getString(row)));
            }
        }
        return builder.build();
    }
}
