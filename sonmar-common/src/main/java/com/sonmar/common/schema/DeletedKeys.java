package com.sonmar.common.schema;

import com.sonmar.common.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The hidden keyed table in which a table with a version column keeps the version of each key's last delete, or those of its partial updates. */
public final class DeletedKeys {
    /** Far above every catalog version, and so above the ID of any other table. */
    private static final long ID_OFFSET = 1L << 50;

    private static final String NAME_PREFIX = "_sonmar_deleted_keys_";

    private DeletedKeys() {}

    public static boolean isTableName(String name) {
        return name.startsWith(NAME_PREFIX);
    }

    public static long toTableId(long versionedTableId) {
        return versionedTableId + ID_OFFSET;
    }

    public static boolean isTableId(long id) {
        return id >= ID_OFFSET;
    }

    /** Its columns are those of the primary key of {@code versioned}, in that order, then the version as an integer, and the versions of the columns. */
    public static TableDefinition defineTable(TableDefinition versioned) {
        List<Column> columns = new ArrayList<>();
        for (int keyColumn : versioned.primaryKey()) {
            int id = columns.size() + 1;
            columns.add(new Column(id, "key_" + id, versioned.getColumnType(keyColumn), false));
        }
        List<Integer> key = IntStream.range(0, columns.size()).boxed().toList();
        columns.add(new Column(columns.size() + 1, "version", DataType.BIGINT, false));
        columns.add(defineColumnVersions(key.size()));
        return new TableDefinition(
                toTableId(versioned.id()),
                NAME_PREFIX + versioned.id(),
                List.copyOf(columns),
                key,
                versioned.bucketCount(),
                key,
                null);
    }

    /** Adds the last column to such a table of release 0.4.0, and returns any other {@code table} unchanged. */
    public static TableDefinition upgradeDefinition(TableDefinition table) {
        int keySize = table.primaryKey().size();
        return isTableId(table.id())
                        && isTableName(table.name())
                        && table.columns().size() == keySize + 1
                ? table.withColumns(Stream.concat(table.columns().stream(), Stream.of(defineColumnVersions(keySize)))
                        .toList())
                : table;
    }

    private static Column defineColumnVersions(int keySize) {
        return new Column(keySize + 2, "column_versions", DataType.BYTEA, true);
    }
}
