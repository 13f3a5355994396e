package com.sonmar.common.schema;

import com.sonmar.common.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's schema and options. Keys and the time column are indexes into {@code columns}.
 *
 * @param id never reused, also after DROP TABLE
 * @param columns in ascending order of ID
 * @param primaryKey empty for an append-only table
 * @param bucketKey the primary key of a keyed table, or a subset of it; empty if rows may go to any bucket
 * @param timeColumn a date, timestamp or timestamptz column whose UTC day partitions the archive
 * @param lastColumnId the highest ID that a column has ever had
 * @param truncateVersion the catalog version of the last TRUNCATE, or 0; log entries of earlier versions are ignored
 * @param options the values of the {@link TableOption}s that are set
 */
public record TableDefinition(
        long id,
        String name,
        List<Column> columns,
        List<Integer> primaryKey,
        int bucketCount,
        List<Integer> bucketKey,
        @Nullable Integer timeColumn,
        int lastColumnId,
        long truncateVersion,
        Map<TableOption, String> options) {
    public static final int DEFAULT_BUCKET_COUNT = 4096;
    public static final int MAX_BUCKET_COUNT = 32_768;

    /** Defines a table that has never been altered and has no options. */
    public TableDefinition(
            long id,
            String name,
            List<Column> columns,
            List<Integer> primaryKey,
            int bucketCount,
            List<Integer> bucketKey,
            @Nullable Integer timeColumn) {
        this(
                id,
                name,
                columns,
                primaryKey,
                bucketCount,
                bucketKey,
                timeColumn,
                columns.stream().mapToInt(Column::id).max().orElse(0),
                0,
                Map.of());
    }

    public boolean isKeyed() {
        return !primaryKey.isEmpty();
    }

    /** Returns the index of the {@link TableOption#VERSION_COLUMN}. */
    public OptionalInt findVersionColumn() {
        return options.get(TableOption.VERSION_COLUMN) instanceof String columnId
                ? IntStream.range(0, columns.size())
                        .filter(index -> columns.get(index).id() == Integer.parseInt(columnId))
                        .findFirst()
                : OptionalInt.empty();
    }

    public boolean isVersioned() {
        return options.containsKey(TableOption.VERSION_COLUMN);
    }

    public List<DataType> getColumnTypes() {
        return columns.stream().map(Column::type).toList();
    }

    /** Returns the type of a scan column: an index into {@code columns} or a {@link HiddenColumn} index. */
    public DataType getColumnType(int index) {
        return index < 0
                ? HiddenColumn.forIndex(index).getType()
                : columns.get(index).type();
    }

    public OptionalInt findColumn(String columnName) {
        return IntStream.range(0, columns.size())
                .filter(index -> columns.get(index).name().equals(columnName))
                .findFirst();
    }

    /** Returns whether a plan for this definition is valid for {@code other}, which differs at most in names and options. */
    public boolean hasSameLayout(TableDefinition other) {
        if (id != other.id || truncateVersion != other.truncateVersion || columns.size() != other.columns.size()) {
            return false;
        }
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (!column.equals(other.columns.get(index).withName(column.name()))) {
                return false;
            }
        }
        return true;
    }

    /** Returns the columns whose names denote other columns in {@code other}, which is another version of this table. */
    public List<Column> listReplacedColumns(TableDefinition other) {
        if (columns.equals(other.columns)) {
            return List.of();
        }
        Map<String, Integer> idsByName = other.columns.stream().collect(Collectors.toMap(Column::name, Column::id));
        return columns.stream()
                .filter(column -> idsByName.getOrDefault(column.name(), column.id()) != column.id())
                .toList();
    }

    public TableDefinition withIdentity(long newId, String newName) {
        return new TableDefinition(
                newId,
                newName,
                columns,
                primaryKey,
                bucketCount,
                bucketKey,
                timeColumn,
                lastColumnId,
                truncateVersion,
                options);
    }

    /** {@code newColumns} must contain the IDs of the keys and of the time column. */
    public TableDefinition withColumns(List<Column> newColumns) {
        List<Integer> newIds = newColumns.stream().map(Column::id).toList();
        UnaryOperator<Integer> toNewIndex =
                index -> newIds.indexOf(columns.get(index).id());
        return new TableDefinition(
                id,
                name,
                List.copyOf(newColumns),
                primaryKey.stream().map(toNewIndex).toList(),
                bucketCount,
                bucketKey.stream().map(toNewIndex).toList(),
                timeColumn == null ? null : toNewIndex.apply(timeColumn),
                newIds.stream().reduce(lastColumnId, Math::max),
                truncateVersion,
                options);
    }

    public TableDefinition withTruncateVersion(long version) {
        return new TableDefinition(
                id, name, columns, primaryKey, bucketCount, bucketKey, timeColumn, lastColumnId, version, options);
    }

    public TableDefinition withOptions(Map<TableOption, String> newOptions) {
        return new TableDefinition(
                id,
                name,
                columns,
                primaryKey,
                bucketCount,
                bucketKey,
                timeColumn,
                lastColumnId,
                truncateVersion,
                Map.copyOf(newOptions));
    }
}
