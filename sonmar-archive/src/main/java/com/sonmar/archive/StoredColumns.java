package com.sonmar.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns of a table's Parquet files and Iceberg schema: its own, then those that hold the hidden columns. */
public final class StoredColumns {
    static final Column BUCKET = new Column(1_000_001, "_bucket", DataType.INTEGER, false);
    static final Column OFFSET = new Column(1_000_002, "_offset", DataType.BIGINT, true);
    /** The row identity of an imported row; null for a logged row, whose bucket and offset determine its identity. */
    static final Column IMPORT_IDENTITY = new Column(1_000_003, "_sonmar_import_id", DataType.BIGINT, true);

    /** Iceberg's objects take about 400 bytes of heap for each column of each file, and its own writers stop at 100 too. */
    private static final int MAX_MANIFEST_COLUMN_ID = 100;

    private StoredColumns() {}

    /** Returns the scan columns of a whole row: the table's own, then BUCKET, OFFSET and ROW_IDENTITY. */
    public static List<Integer> getWholeRowColumns(TableDefinition table) {
        return Stream.concat(
                        IntStream.range(0, table.columns().size()).boxed(),
                        Stream.of(HiddenColumn.BUCKET, HiddenColumn.OFFSET, HiddenColumn.ROW_IDENTITY)
                                .map(HiddenColumn::getIndex))
                .toList();
    }

    public static List<Column> getColumns(TableDefinition table) {
        return getWholeRowColumns(table).stream()
                .map(index -> getColumn(table, index))
                .toList();
    }

    /** Returns the stored column of a table column or a {@link HiddenColumn} index. */
    public static Column getColumn(TableDefinition table, int scanColumn) {
        if (scanColumn >= 0) {
            return table.columns().get(scanColumn);
        }
        return switch (HiddenColumn.forIndex(scanColumn)) {
            case BUCKET -> BUCKET;
            case OFFSET -> OFFSET;
            case ROW_IDENTITY -> IMPORT_IDENTITY;
        };
    }

    /** Returns the number of units of the table's time column in a day. */
    public static long getTimeUnitsPerDay(TableDefinition table) {
        return table.getColumnType(requireNonNull(table.timeColumn())).kind() == TypeKind.DATE
                ? 1
                : Interval.MICROS_PER_DAY;
    }

    /** Returns whether the primary key is one or two columns that are held as integers. */
    public static boolean hasIntegerKey(TableDefinition table) {
        return table.isKeyed()
                && table.primaryKey().size() <= 2
                && table.primaryKey().stream()
                        .allMatch(column -> table.getColumnType(column).getRepresentation() == Representation.LONG);
    }

    /** Returns the column that orders rows and files: the time column, or else the first key column if it holds integers. */
    static @Nullable Integer findSortColumn(TableDefinition table) {
        return Iterables.getFirst(listBoundedColumns(table), null);
    }

    /** Returns the IDs of the columns that have statistics in manifests. Whether a column is among them never changes. */
    static Set<Integer> getManifestColumnIds(TableDefinition table) {
        return getWholeRowColumns(table).stream()
                .filter(index -> index < 0
                        || getColumn(table, index).id() <= MAX_MANIFEST_COLUMN_ID
                        || index.equals(table.timeColumn())
                        || table.primaryKey().contains(index))
                .map(index -> getColumn(table, index).id())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the columns whose bounds prune whole manifests. */
    static List<Integer> listBoundedColumns(TableDefinition table) {
        return Stream.concat(
                        Stream.ofNullable(table.timeColumn()),
                        table.primaryKey().stream().limit(1))
                .filter(column -> table.getColumnType(column).getRepresentation() == Representation.LONG)
                .distinct()
                .toList();
    }
}
