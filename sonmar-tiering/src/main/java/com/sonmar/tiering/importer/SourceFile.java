package com.sonmar.tiering.importer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.sonmar.archive.parquet.ColumnChunkReader;
import com.sonmar.archive.parquet.ParquetFooter;
import com.sonmar.archive.parquet.ParquetFooter.ChunkMetadata;
import com.sonmar.archive.parquet.ParquetFooter.RowGroupMetadata;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TextFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.apache.parquet.format.SchemaElement;

/** A local Parquet file whose columns are matched by name to a table's. Thread-safe. */
final class SourceFile {
    /** pandas stores a data frame's unnamed row index under this prefix. */
    private static final String PANDAS_INDEX_PREFIX = "__index_level_";

    private static final int MAX_VALUE_TEXT_LENGTH = 100;

    private final Path path;
    private final Path realPath;
    private final TableDefinition table;
    private final ParquetFooter footer;
    private final StableFile file;
    private final SourceIdentity identity;
    private final Map<Integer, Mapping> mappingsByTableColumn = new HashMap<>();

    /** The value of each table column that the file lacks. */
    private final NavigableMap<Integer, Value> constantsByTableColumn = new TreeMap<>();

    /** The directories that supply a column. */
    private final List<String> directoryNames = new ArrayList<>();

    private record Mapping(int fileColumn, SourceType type, ValueConverter converter) {}

    /** Reads the footer, checks the columns and computes the digest. */
    SourceFile(Path path, TableDefinition table) {
        this.path = path;
        this.table = table;
        try {
            file = new StableFile(path);
            footer = ParquetFooter.read(path.toString(), file.getSize(), file::readRange);
            matchColumns();
            identity = computeIdentity();
            realPath = resolveFileLink();
        } catch (IOException e) {
            throw SourcePaths.toReadError(path, e);
        }
    }

    Path getPath() {
        return path;
    }

    /** Returns the path that the import ledger records. */
    Path getCanonicalPath() {
        return SourcePaths.toCanonicalPath(path);
    }

    /** Returns the target of a link to a file of the same partition, and otherwise the canonical path. */
    Path getRealPath() {
        return realPath;
    }

    String getDigest() {
        return identity.getDigest();
    }

    SourceIdentity getIdentity() {
        return identity;
    }

    /** Returns the absolute path, in which symbolic links are not resolved. */
    Path getGivenPath() {
        return path.toAbsolutePath().normalize();
    }

    long getRowCount() {
        return footer.getRowCount();
    }

    /** Returns the table's columns that neither the file nor its directories give a value. */
    List<Integer> listNullColumns() {
        return List.copyOf(Maps.filterValues(constantsByTableColumn, value -> value.object() == null)
                .keySet());
    }

    List<RowGroupMetadata> getRowGroups() {
        return footer.rowGroups();
    }

    /** Passes a row group's {@code columns}, in the table's types, to {@code consumer} with each batch's first row number. */
    void readRowGroup(RowGroupMetadata rowGroup, List<Integer> columns, ObjLongConsumer<Batch> consumer) {
        Map<Integer, ColumnChunkReader> readers = new HashMap<>();
        mappingsByTableColumn.forEach((column, mapping) -> {
            if (columns.contains(column)) {
                ChunkMetadata chunk = rowGroup.chunks().get(mapping.fileColumn());
                readers.put(
                        column,
                        new ColumnChunkReader(
                                path.toString(),
                                footer.columns().get(mapping.fileColumn()),
                                chunk,
                                file.readRange(chunk.offset(), chunk.length())));
            }
        });
        for (long start = 0; start < rowGroup.rowCount(); start += Batch.TARGET_ROW_COUNT) {
            int rowCount = (int) Math.min(Batch.TARGET_ROW_COUNT, rowGroup.rowCount() - start);
            long firstRow = rowGroup.firstRow() + start;
            List<Vector> vectors = new ArrayList<>();
            for (int column : columns) {
                ColumnChunkReader reader = readers.get(column);
                vectors.add(
                        reader == null
                                ? VectorBuilder.repeat(requireNonNull(constantsByTableColumn.get(column)), rowCount)
                                : convertValues(column, reader.readNext(rowCount), firstRow));
            }
            consumer.accept(new Batch(vectors, rowCount), firstRow);
        }
    }

    /** Names a row for an error message. Messages count rows from 1. */
    String describeRow(long row) {
        return path + ", row " + (row + 1);
    }

    /** Links from several partitions to one file are different sources. */
    private Path resolveFileLink() throws IOException {
        Path target = path.toRealPath();
        return identity.isInSamePartition(target) ? target : getCanonicalPath();
    }

    private SourceIdentity computeIdentity() throws IOException {
        TextFormat format = new TextFormat("UTC");
        SortedMap<Integer, String> textsByColumnId = new TreeMap<>();
        constantsByTableColumn.forEach((column, value) -> {
            if (format.format(value) instanceof String text) {
                textsByColumnId.put(table.columns().get(column).id(), text);
            }
        });
        List<Integer> columnIds = mappingsByTableColumn.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> entry.getValue().fileColumn()))
                .map(entry -> table.columns().get(entry.getKey()).id())
                .toList();
        return new SourceIdentity(file, getGivenPath(), List.copyOf(directoryNames), textsByColumnId, table, columnIds);
    }

    private void matchColumns() {
        for (int fileColumn = 0; fileColumn < footer.columns().size(); fileColumn++) {
            SchemaElement element = footer.columns().get(fileColumn);
            String name = requireNonNull(element.getName());
            OptionalInt column = findTableColumn(name);
            if (column.isEmpty() && name.startsWith(PANDAS_INDEX_PREFIX)) {
                continue;
            }
            int index = column.orElseThrow(() -> SqlState.UNDEFINED_COLUMN.toException(
                    "%s: column \"%s\" does not exist in table \"%s\"", path, name, table.name()));
            SourceType type = SourceType.fromSchema(element);
            ValueConverter converter = ValueConverter.find(
                            type,
                            table.getColumnType(index),
                            LegacyCalendar.createConversion(element, footer.properties()))
                    .orElseThrow(() -> SqlState.DATATYPE_MISMATCH.toException(
                            "%s: column \"%s\" has Parquet type %s, which cannot be converted to %s",
                            path, name, type, table.getColumnType(index)));
            if (mappingsByTableColumn.put(index, new Mapping(fileColumn, type, converter)) != null) {
                throw SqlState.DUPLICATE_COLUMN.toException(
                        "%s: more than one column matches \"%s\"",
                        path, table.columns().get(index).name());
            }
        }
        for (int index = 0; index < table.columns().size(); index++) {
            Column column = table.columns().get(index);
            if (mappingsByTableColumn.containsKey(index)) {
                continue;
            }
            OptionalInt expectedColumn = OptionalInt.of(index);
            Optional<String> directoryName = PartitionDirectories.findName(
                    getGivenPath(), name -> findTableColumn(name).equals(expectedColumn));
            directoryName.ifPresent(directoryNames::add);
            Value value = directoryName
                    .map(name -> PartitionDirectories.parseValue(getGivenPath(), footer, column, name))
                    .orElse(Value.ofNull(column.type()));
            constantsByTableColumn.put(index, value);
            if (!column.nullable() && value.object() == null) {
                throw SqlState.NOT_NULL_VIOLATION.toException(
                        "%s has no column \"%s\", which is NOT NULL in table \"%s\"",
                        path, column.name(), table.name());
            }
        }
    }

    /** Returns the column of that exact name, or else the only one whose name differs from it in letter case. */
    private OptionalInt findTableColumn(String name) {
        int[] matches = IntStream.range(0, table.columns().size())
                .filter(index -> table.columns().get(index).name().equalsIgnoreCase(name))
                .toArray();
        return matches.length == 1 ? OptionalInt.of(matches[0]) : table.findColumn(name);
    }

    private Vector convertValues(int tableColumn, Vector source, long firstRow) {
        Column column = table.columns().get(tableColumn);
        Mapping mapping = requireNonNull(mappingsByTableColumn.get(tableColumn));
        VectorBuilder builder = new VectorBuilder(column.type(), source.size());
        for (int row = 0; row < source.size(); row++) {
            if (source.isNull(row)) {
                if (!column.nullable()) {
                    throw SqlState.NOT_NULL_VIOLATION.toException(
                            "%s, column \"%s\": null value violates not-null constraint",
                            describeRow(firstRow + row), column.name());
                }
                builder.appendNull();
                continue;
            }
            try {
                mapping.converter().appendValue(source, row, builder);
            } catch (SonmarException | ArithmeticException | NumberFormatException e) {
                String value = Ascii.truncate(mapping.type().formatValue(source, row), MAX_VALUE_TEXT_LENGTH, "...");
                String message = "%s, column \"%s\": value \"%s\" cannot be converted to %s without loss"
                        .formatted(describeRow(firstRow + row), column.name(), value, column.type());
                throw e instanceof SonmarException error
                        ? new SonmarException(error.getState(), message + ": " + error.getMessage(), e)
                        : new SonmarException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, message, e);
            }
        }
        return builder.build();
    }
}
