package com.sonmar.common.schema;

import com.sonmar.common.type.DataType;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's schema and options. Keys and the time column are indexes into {@code columns}.
 *
 * @param id never reused, also after DROP TABLE
 * @param primaryKey empty for an append-only table
 * @param bucketKey the primary key of a keyed table, or a subset of it; empty if rows may go to any bucket
 * @param timeColumn a date, timestamp or timestamptz column whose UTC day partitions the archive
 */
public record TableDefinition(
        long id,
        String name,
        List<Column> columns,
        List<Integer> primaryKey,
        int bucketCount,
        List<Integer> bucketKey,
        @Nullable Integer timeColumn) {
    public static final int DEFAULT_BUCKET_COUNT = 4096;
    public static final int MAX_BUCKET_COUNT = 32_768;

    public boolean isKeyed() {
        return !primaryKey.isEmpty();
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
}
