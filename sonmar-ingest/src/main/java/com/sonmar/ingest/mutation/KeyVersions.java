package com.sonmar.ingest.mutation;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and compares the versions of keys in a table with a version column. A deleted key has the version of its delete. */
final class KeyVersions {
    private KeyVersions() {}

    /** Returns the versions that {@code keys} have after the {@code buffered} writes. A key that never had a row is absent. */
    static Map<RowKey, Long> readVersions(CutEvaluator cut, BufferedRows buffered, Collection<RowKey> keys) {
        TableDefinition table = cut.getTable();
        List<RowKey> unwrittenKeys =
                keys.stream().filter(key -> !buffered.hasKey(key)).toList();
        Map<RowKey, Long> versions = new StoredRowReader(cut).readIntegers(unwrittenKeys, getColumn(table));
        readDeletedKeys(
                        cut,
                        unwrittenKeys.stream()
                                .filter(key -> !versions.containsKey(key))
                                .toList())
                .forEach((key, entry) -> versions.put(key, entry.version()));
        for (RowKey key : keys) {
            if (buffered.findChange(key) instanceof KeyChange change
                    && findVersion(table, change.toReference()) instanceof Long version) {
                versions.put(key, version);
            }
        }
        return versions;
    }

    /** Returns the rows of {@code keys} in {@link DeletedKeys} at {@code cut}. */
    static Map<RowKey, DeletedKeyEntry> readDeletedKeys(CutEvaluator cut, List<RowKey> keys) {
        long tableId = cut.getTable().id();
        if (keys.isEmpty() || cut.getPendingTables().emptiedIds().contains(tableId)) {
            return Map.of();
        }
        return cut.getPinnedCut()
                .getCatalog()
                .findTable(DeletedKeys.toTableId(tableId))
                .map(TableEntry::definition)
                .map(deleted -> new StoredRowReader(CutEvaluator.createReader(
                                cut.getServices(), deleted, PendingTables.NONE, cut::getPinnedCut))
                        .readValues(
                                keys,
                                IntStream.range(
                                                deleted.primaryKey().size(),
                                                deleted.columns().size())
                                        .boxed()
                                        .toList(),
                                row -> toEntry(row, deleted.primaryKey().size())))
                .orElse(Map.of());
    }

    private static DeletedKeyEntry toEntry(RowReference row, int keySize) {
        List<Vector> columns = row.batch().columns();
        return new DeletedKeyEntry(((LongVector) columns.get(keySize)).values()[row.row()], (ByteString)
                columns.getLast().getObject(row.row()));
    }

    /** Returns null for the delete of a SQL statement before {@link #omitStaleChanges}. */
    static @Nullable Long findVersion(TableDefinition table, RowReference row) {
        return (Long) row.batch().getColumn(getColumn(table)).getObject(row.row());
    }

    /** Returns those of {@code changes}, which have distinct keys, that are not below their key's version. A delete without one takes that. */
    static InputRows omitStaleChanges(
            TableDefinition table, InputRows changes, Function<RowKey, @Nullable Long> currentVersions) {
        int column = getColumn(table);
        Batch rows = changes.rows();
        VectorBuilder versions = new VectorBuilder(table.getColumnType(column), rows.rowCount());
        int[] keptRows = new int[rows.rowCount()];
        boolean[] deletes = new boolean[rows.rowCount()];
        int count = 0;
        for (int row = 0; row < rows.rowCount(); row++) {
            Long current = currentVersions.apply(RowKey.of(table, rows, row));
            Long version = findVersion(table, new RowReference(rows, row));
            if (!isStale(version, current)) {
                versions.appendObject(version == null && changes.isDelete(row) ? current : version);
                deletes[count] = changes.isDelete(row);
                keptRows[count++] = row;
            }
        }
        List<Vector> columns = new ArrayList<>(rows.select(keptRows, count).columns());
        columns.set(column, versions.build());
        return new InputRows(new Batch(columns, count), changes.deletes() == null ? null : deletes);
    }

    /** Returns {@code changes} in which {@code laterVersions} has mapped each version that is below that of its key. */
    static InputRows replaceStaleVersions(
            TableDefinition table,
            InputRows changes,
            KeyedStatement.InputLookup input,
            BiFunction<RowKey, Long, @Nullable Long> laterVersions) {
        int column = getColumn(table);
        Batch rows = changes.rows();
        VectorBuilder versions = new VectorBuilder(table.getColumnType(column), rows.rowCount());
        for (int row = 0; row < rows.rowCount(); row++) {
            RowKey key = RowKey.of(table, rows, row);
            Long version = findVersion(table, new RowReference(rows, row));
            if (version != null
                    && isStale(version, input.findVersion(key))
                    && laterVersions.apply(key, version) instanceof Long laterVersion) {
                input.recordAdvancedVersion(key);
                version = laterVersion;
            }
            versions.appendObject(version);
        }
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.set(column, versions.build());
        return new InputRows(new Batch(columns, rows.rowCount()), changes.deletes());
    }

    static boolean isStale(@Nullable Long version, @Nullable Long currentVersion) {
        return version != null && currentVersion != null && version < currentVersion;
    }

    static int getColumn(TableDefinition table) {
        return table.findVersionColumn().orElseThrow();
    }
}
