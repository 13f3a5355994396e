package com.sonmar.ingest.mutation;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.PartBuilder;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link DeletedKeys} for the deletes and the partial updates of a commit. They need no condition of their own: each commit that writes one
 * also writes its key in the versioned table.
 */
public final class DeletedKeyChanges implements TableChanges {
    private final EvaluationServices services;
    private final TableChanges versioned;
    private final BufferedRows rows;
    private final WriteMemoryPool.Reservation memory;
    private @Nullable List<Part> sourceParts;
    private List<Part> parts = List.of();

    public DeletedKeyChanges(
            EvaluationServices services,
            TableChanges versioned,
            BufferedRows rows,
            WriteMemoryPool.Reservation memory) {
        this.services = services;
        this.versioned = versioned;
        this.rows = rows;
        this.memory = memory.createChild();
    }

    @Override
    public List<Part> getParts() {
        List<Part> current = versioned.getParts();
        if (!current.equals(sourceParts)) {
            sourceParts = current;
            memory.releaseAll();
            parts = current.isEmpty() ? List.of() : buildParts(current);
        }
        return parts;
    }

    @Override
    public @Nullable CommitCondition createCondition() {
        return null;
    }

    @Override
    public void checkDefinition(Catalog catalog) {
        // DDL changes this table only together with the versioned one.
    }

    @Override
    public boolean needsReplay(Catalog catalog) {
        return false;
    }

    @Override
    public void replayChanges(PinnedCut freshCut) {
        // The parts follow those of the versioned table.
    }

    /** Only a key's last change counts. A delete without a version cancels an earlier change that a replay has found to be stale. */
    private List<Part> buildParts(List<Part> versionedParts) {
        TableDefinition table =
                DeletedKeys.defineTable(versionedParts.getFirst().table());
        // A null value clears the stored column versions.
        Map<RowKey, @Nullable ByteString> columnVersions = new HashMap<>();
        rows.streamConditionalWrites().forEach(write -> {
            if (write.statement() instanceof RowLoad load) {
                columnVersions.putAll(load.getColumnVersions());
            }
            write.resetKeys().forEach(key -> columnVersions.put(key, null));
        });
        Map<RowKey, DeletedKeyEntry> entriesByKey = new LinkedHashMap<>();
        for (Part part : versionedParts) {
            RowChanges changes = part.getChanges();
            for (int row = 0; row < changes.getRowCount(); row++) {
                boolean isDelete = changes.isDelete(row);
                if (!isDelete && entriesByKey.isEmpty() && columnVersions.isEmpty()) {
                    continue;
                }
                RowKey key = RowKey.of(part.table(), changes.rows(), row);
                if ((isDelete || columnVersions.containsKey(key))
                        && KeyVersions.findVersion(part.table(), new RowReference(changes.rows(), row))
                                instanceof Long version) {
                    entriesByKey.put(key, new DeletedKeyEntry(version, isDelete ? null : columnVersions.get(key)));
                } else {
                    entriesByKey.remove(key);
                }
            }
        }
        PartBuilder builder = services.createPartBuilder(table, memory);
        for (List<Map.Entry<RowKey, DeletedKeyEntry>> entries :
                Iterables.partition(entriesByKey.entrySet(), Batch.TARGET_ROW_COUNT)) {
            List<Vector> columns = new ArrayList<>();
            for (int column : table.primaryKey()) {
                VectorBuilder values = new VectorBuilder(table.getColumnType(column), entries.size());
                entries.forEach(
                        entry -> values.appendObject(entry.getKey().values().get(column)));
                columns.add(values.build());
            }
            columns.add(LongVector.of(entries.stream()
                    .mapToLong(entry -> entry.getValue().version())
                    .toArray()));
            VectorBuilder encodedVersions = new VectorBuilder(DataType.BYTEA, entries.size());
            entries.forEach(
                    entry -> encodedVersions.appendObject(entry.getValue().columnVersions()));
            columns.add(encodedVersions.build());
            builder.add(new InputRows(new Batch(columns, entries.size()), null));
        }
        return builder.finish();
    }
}
