package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.ingest.append.RowValidator;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Given rows whose effect depends on what their keys have: updates of some columns, or any rows of a table with a version column. */
public final class RowLoad implements KeyedStatement {
    private final TableDefinition table;
    private final WriteMemoryPool.Reservation memory;

    /** The plan of an INSERT; null if the caller adds the rows. */
    private final @Nullable PlanNode source;

    private final Map<RowKey, List<GivenRow>> rowsByKey = new LinkedHashMap<>();

    private record GivenRow(InputRows input, int row) {
        KeyChange toChange() {
            return new KeyChange(input.rows(), row, input.isDelete(row));
        }
    }

    /** The net change of a key: {@code base}, with the values of {@code updates} in order. */
    private record NetChange(KeyChange base, List<GivenRow> updates) {
        RowReference findValue(int column) {
            for (GivenRow update : updates.reversed()) {
                if (requireNonNull(update.input.findUpdatedColumns(update.row)).get(column)) {
                    return update.toChange().toReference();
                }
            }
            return base.toReference();
        }

        long getSizeInBytes() {
            return base.toReference().getSizeInBytes()
                    + updates.stream()
                            .mapToLong(update -> update.toChange().toReference().getSizeInBytes())
                            .sum();
        }
    }

    public RowLoad(TableDefinition table, @Nullable PlanNode source, WriteMemoryPool.Reservation memory) {
        this.table = table;
        this.source = source;
        this.memory = memory;
    }

    /** Adds validated rows, which follow the earlier ones. */
    public void addRows(InputRows input) {
        memory.reserve(input.rows().getSizeInBytes() + 2 * RowKey.estimateBytes(table, input.rows()));
        for (int row = 0; row < input.rows().rowCount(); row++) {
            rowsByKey
                    .computeIfAbsent(RowKey.of(table, input.rows(), row), _ -> new ArrayList<>(1))
                    .add(new GivenRow(input, row));
        }
    }

    @Override
    public void evaluateAll(CutEvaluator cut, BufferedRows buffered, Consumer<InputRows> output) {
        if (source != null) {
            RowValidator validator = new RowValidator(table);
            cut.runPlan(source, batch -> addRows(validator.validate(new InputRows(batch, null))));
        }
        for (List<RowKey> keys : Iterables.partition(rowsByKey.keySet(), StoredRowReader.MAX_KEYS_PER_READ)) {
            Map<RowKey, Long> versions = table.isVersioned() ? KeyVersions.readVersions(cut, buffered, keys) : Map.of();
            List<RowKey> readKeys = keys.stream()
                    .filter(key -> !buffered.hasKey(key) && hasUpdate(key))
                    .toList();
            new StoredRowReader(cut)
                    .forEachRowBatch(
                            keys,
                            readKeys,
                            false,
                            memory,
                            (batchKeys, rows) -> evaluateKeys(
                                    cut,
                                    batchKeys,
                                    new VersionedInput(
                                            key -> buffered.hasKey(key) ? buffered.findRow(key) : rows.get(key),
                                            versions),
                                    output));
        }
    }

    @Override
    public void evaluateKeys(CutEvaluator cut, List<RowKey> keys, InputLookup input, Consumer<InputRows> output) {
        SizePartitioner<NetChange> changes = new SizePartitioner<>(
                SizePartitioner.MAX_BATCH_BYTES,
                NetChange::getSizeInBytes,
                batch -> output.accept(gatherChanges(batch)));
        int versionColumn = table.findVersionColumn().orElse(-1);
        for (RowKey key : keys) {
            if (foldRows(key, input, versionColumn) instanceof NetChange change) {
                changes.addElement(change);
            }
        }
        changes.flushElements();
    }

    @Override
    public Set<RowKey> findCandidateKeys() {
        return rowsByKey.keySet();
    }

    @Override
    public boolean readsOnlyOwnRows() {
        return true;
    }

    @Override
    public VersionLineage traceVersion() {
        return VersionLineage.UNTIMED;
    }

    @Override
    public boolean readsHiddenColumns() {
        return false;
    }

    @Override
    public boolean comparesVersions() {
        return true;
    }

    private boolean hasUpdate(RowKey key) {
        return requireNonNull(rowsByKey.get(key)).stream()
                .anyMatch(given -> given.input.findUpdatedColumns(given.row) != null);
    }

    /** Applies the key's rows in order. An update of a key without a row changes nothing. Returns null if no row has an effect. */
    private @Nullable NetChange foldRows(RowKey key, InputLookup input, int versionColumn) {
        Long currentVersion = input.findVersion(key);
        NetChange change = null;
        for (GivenRow given : requireNonNull(rowsByKey.get(key))) {
            Long version = versionColumn < 0
                    ? null
                    : (Long) given.input.rows().getColumn(versionColumn).getObject(given.row);
            if (version != null && currentVersion != null && version < currentVersion) {
                continue;
            }
            if (given.input.findUpdatedColumns(given.row) == null) {
                change = new NetChange(given.toChange(), new ArrayList<>());
            } else if (change == null && input.apply(key) instanceof RowReference stored) {
                change = new NetChange(
                        new KeyChange(stored.batch(), stored.row(), false), new ArrayList<>(List.of(given)));
            } else if (change != null && !change.base.isDelete()) {
                change.updates.add(given);
            } else {
                continue;
            }
            currentVersion = version;
        }
        return change;
    }

    private InputRows gatherChanges(List<NetChange> changes) {
        List<Vector> columns = IntStream.range(0, table.columns().size())
                .mapToObj(column -> RowReference.gatherColumn(
                        table.getColumnType(column),
                        column,
                        Lists.transform(changes, change -> change.findValue(column))))
                .toList();
        boolean[] deletes = Booleans.toArray(Lists.transform(changes, change -> change.base.isDelete()));
        return new InputRows(new Batch(columns, changes.size()), Booleans.contains(deletes, true) ? deletes : null);
    }
}
