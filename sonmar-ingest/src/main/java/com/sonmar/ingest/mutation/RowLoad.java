package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.ingest.RefusedUpdateException;
import com.sonmar.ingest.append.RowValidator;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Given rows whose effect depends on what their keys have: updates of some columns, or any rows of a table with a version column. */
public final class RowLoad implements KeyedStatement {
    private final TableDefinition table;
    private final WriteMemoryPool.Reservation memory;

    /** The plan of an INSERT; null if the caller adds the rows. */
    private final @Nullable PlanNode source;

    private final Map<RowKey, List<GivenRow>> rowsByKey = new LinkedHashMap<>();

    /** -1 if the table has none. */
    private final int versionColumn;

    /** The encoded {@link ColumnVersions} that the latest evaluation gives keys. */
    private final Map<RowKey, ByteString> columnVersionsByKey = new HashMap<>();

    /** The transaction's writes to the table before this one, from {@link #evaluateAll} on. */
    private Supplier<Stream<ConditionalWrite>> earlierWrites = Stream::empty;

    private int givenRowCount;

    /** @param index the position among all given rows */
    record GivenRow(InputRows input, int row, int index) {
        /** Returns null unless it is a partial update. */
        @Nullable
        BitSet findUpdatedColumns() {
            return input.findUpdatedColumns(row);
        }

        long getVersion(int versionColumn) {
            return requireNonNull((Long) input.rows().getColumn(versionColumn).getObject(row));
        }

        KeyChange toChange() {
            return new KeyChange(input.rows(), row, input.isDelete(row));
        }
    }

    /** The net change of a key: {@code base}, with the values of {@code updates} in order. */
    record NetChange(KeyChange base, List<GivenRow> updates) {
        RowReference findValue(int column) {
            for (GivenRow update : updates.reversed()) {
                if (requireNonNull(update.findUpdatedColumns()).get(column)) {
                    return update.toChange().toReference();
                }
            }
            return base.toReference();
        }

        @Nullable
        Object getObject(int column) {
            RowReference value = findValue(column);
            return value.batch().getColumn(column).getObject(value.row());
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
        versionColumn = table.findVersionColumn().orElse(-1);
    }

    /** Adds validated rows, which follow the earlier ones. */
    public void addRows(InputRows input) {
        memory.reserve(input.rows().getSizeInBytes() + 2 * RowKey.estimateBytes(table, input.rows()));
        for (int row = 0; row < input.rows().rowCount(); row++) {
            rowsByKey
                    .computeIfAbsent(RowKey.of(table, input.rows(), row), _ -> new ArrayList<>(1))
                    .add(new GivenRow(input, row, givenRowCount++));
        }
    }

    @Override
    public void evaluateAll(CutEvaluator cut, BufferedRows buffered, Consumer<InputRows> output) {
        if (source != null) {
            RowValidator validator = new RowValidator(table);
            cut.runPlan(source, batch -> addRows(validator.validate(new InputRows(batch, null))));
        }
        earlierWrites = () -> buffered.streamConditionalWrites().takeWhile(write -> write.statement() != this);
        List<GivenRow> refusedUpdates = new ArrayList<>();
        for (List<RowKey> keys : Iterables.partition(rowsByKey.keySet(), StoredRowReader.MAX_KEYS_PER_READ)) {
            Map<RowKey, Long> versions = table.isVersioned() ? KeyVersions.readVersions(cut, buffered, keys) : Map.of();
            Map<RowKey, DeletedKeyEntry> entries = KeyVersions.readDeletedKeys(
                    cut,
                    keys.stream()
                            .filter(key ->
                                    versions.get(key) instanceof Long version && dependsOnColumnVersions(key, version))
                            .toList());
            List<RowKey> readKeys = keys.stream()
                    .filter(key -> !buffered.hasKey(key)
                            && (hasUpdate(key)
                                    || (entries.get(key) instanceof DeletedKeyEntry entry
                                            && entry.columnVersions() != null)))
                    .toList();
            new StoredRowReader(cut)
                    .forEachRowBatch(
                            keys,
                            readKeys,
                            false,
                            memory,
                            (batchKeys, rows) -> foldKeys(
                                    batchKeys,
                                    new VersionedInput(
                                            key -> buffered.hasKey(key) ? buffered.findRow(key) : rows.get(key),
                                            versions),
                                    // The search of the earlier writes takes time in their number.
                                    key -> buffered.hasKey(key)
                                            ? findColumnVersions(key, entries.get(key))
                                            : entries.get(key) instanceof DeletedKeyEntry entry
                                                    ? entry.columnVersions()
                                                    : null,
                                    output,
                                    refusedUpdates));
        }
        checkNoneRefused(refusedUpdates);
    }

    @Override
    public void evaluateKeys(CutEvaluator cut, List<RowKey> keys, InputLookup input, Consumer<InputRows> output) {
        List<GivenRow> refusedUpdates = new ArrayList<>();
        // An INSERT has only whole rows, and the caller may advance a version that a concurrent write has overtaken.
        foldKeys(
                keys,
                source == null ? input : new VersionedInput(input, readVersionsToMerge(cut, keys, input)),
                key -> findColumnVersions(key, input.findEntry(key)),
                output,
                refusedUpdates);
        checkNoneRefused(refusedUpdates);
    }

    /** Returns the versions of those of {@code keys} whose rows an INSERT may have to merge with. */
    private Map<RowKey, Long> readVersionsToMerge(CutEvaluator cut, List<RowKey> keys, InputLookup input) {
        Map<RowKey, Long> versions = new HashMap<>();
        for (RowKey key : keys) {
            if (input.findEntry(key) instanceof DeletedKeyEntry entry
                    && entry.columnVersions() != null
                    && input.findVersion(key) instanceof Long version) {
                versions.put(key, version);
            }
        }
        if (!versions.isEmpty()) {
            LongPredicate isTimed = createTimedVersionTest(cut);
            versions.entrySet().removeIf(stored -> {
                long version = requireNonNull(rowsByKey.get(stored.getKey())).stream()
                        .mapToLong(this::getVersion)
                        .max()
                        .orElseThrow();
                return version < stored.getValue() && isTimed.test(version);
            });
        }
        return versions;
    }

    /** Returns whether the time since {@code cut} may advance a version, which the caller then does. */
    private LongPredicate createTimedVersionTest(CutEvaluator cut) {
        List<Expression> branches = traceVersion().listTimedBranches();
        if (branches.isEmpty()) {
            return _ -> false;
        }
        return branches.stream().allMatch(VersionLineage::isEqualInAllRows)
                ? VersionLineage.computeLaterVersions(branches, cut)::containsKey
                : _ -> true;
    }

    Map<RowKey, ByteString> getColumnVersions() {
        return columnVersionsByKey;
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
        return source == null ? VersionLineage.UNTIMED : VersionLineage.traceColumn(source, versionColumn);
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
        return requireNonNull(rowsByKey.get(key)).stream().anyMatch(given -> given.findUpdatedColumns() != null);
    }

    private boolean dependsOnColumnVersions(RowKey key, long currentVersion) {
        return hasUpdate(key)
                || requireNonNull(rowsByKey.get(key)).stream().anyMatch(given -> getVersion(given) <= currentVersion);
    }

    /** Returns the column versions that {@code key} has after the earlier writes. Only a transaction with one load has partial updates. */
    private @Nullable ByteString findColumnVersions(RowKey key, @Nullable DeletedKeyEntry entry) {
        return entry == null
                        || entry.columnVersions() == null
                        || earlierWrites
                                .get()
                                .anyMatch(write -> write.resetKeys().contains(key))
                ? null
                : earlierWrites
                        .get()
                        .map(write ->
                                write.statement() instanceof RowLoad load ? load.columnVersionsByKey.get(key) : null)
                        .filter(Objects::nonNull)
                        .reduce(entry.columnVersions(), (_, later) -> later);
    }

    /** Adds the updates that it must refuse to {@code refusedUpdates}. */
    private void foldKeys(
            List<RowKey> keys,
            InputLookup input,
            Function<RowKey, @Nullable ByteString> columnVersions,
            Consumer<InputRows> output,
            List<GivenRow> refusedUpdates) {
        SizePartitioner<NetChange> changes = new SizePartitioner<>(
                SizePartitioner.MAX_BATCH_BYTES,
                NetChange::getSizeInBytes,
                batch -> output.accept(gatherChanges(batch)));
        for (RowKey key : keys) {
            if (foldRows(key, input, columnVersions.apply(key), refusedUpdates) instanceof NetChange change) {
                checkRowSize(change);
                changes.addElement(change);
            }
        }
        changes.flushElements();
    }

    /** Applies the key's rows in the order of their versions, and then of the input. Returns null if no row has an effect. */
    private @Nullable NetChange foldRows(
            RowKey key, InputLookup input, @Nullable ByteString columnVersions, List<GivenRow> refusedUpdates) {
        List<GivenRow> rows = requireNonNull(rowsByKey.get(key));
        if (versionColumn >= 0 && rows.size() > 1) {
            rows.sort(Comparator.comparingLong(this::getVersion));
        }
        KeyFold fold = new KeyFold(table, input.apply(key), input.findVersion(key), columnVersions);
        rows.forEach(given -> fold.addRow(given, versionColumn < 0 ? null : getVersion(given)));
        NetChange change = fold.finishChange(refusedUpdates);
        if (!(fold.encodeColumnVersions() instanceof ByteString encoded)) {
            columnVersionsByKey.remove(key);
        } else if (columnVersionsByKey.put(key, encoded) == null) {
            memory.reserve(RowKey.ESTIMATED_BYTES + encoded.bytes().length);
        }
        return change;
    }

    /** If the row of {@code change} is too large, refuses an update that takes it beyond the limit. */
    private void checkRowSize(NetChange change) {
        // The estimate includes the replaced values, so it is an upper bound.
        if (change.updates.isEmpty()
                || change.getSizeInBytes() <= InputRows.MAX_ROW_BYTES
                || measureRow(change, change.updates.size()) <= InputRows.MAX_ROW_BYTES) {
            return;
        }
        int fittingCount = 0;
        int oversizedCount = change.updates.size();
        while (oversizedCount - fittingCount > 1) {
            int updateCount = (fittingCount + oversizedCount) / 2;
            if (measureRow(change, updateCount) > InputRows.MAX_ROW_BYTES) {
                oversizedCount = updateCount;
            } else {
                fittingCount = updateCount;
            }
        }
        int rowIndex = change.updates.get(fittingCount).index;
        String reason = "this partial update gives its row %d bytes; the limit is %d"
                .formatted(measureRow(change, oversizedCount), InputRows.MAX_ROW_BYTES);
        BitSet rowIndexes = new BitSet();
        rowIndexes.set(rowIndex);
        throw new RefusedUpdateException(
                SqlState.PROGRAM_LIMIT_EXCEEDED, "row %d: %s".formatted(rowIndex + 1, reason), reason, rowIndexes);
    }

    /** Returns the size of the row of {@code change} after its first {@code updateCount} updates. */
    private long measureRow(NetChange change, int updateCount) {
        NetChange partial = new NetChange(change.base, change.updates.subList(0, updateCount));
        return RowValidator.getRowSizes(gatherChanges(List.of(partial)).rows())[0];
    }

    private long getVersion(GivenRow given) {
        return given.getVersion(versionColumn);
    }

    /** Refuses the late changes of one kind: partial updates, or deletes. */
    private void checkNoneRefused(List<GivenRow> refusedUpdates) {
        if (refusedUpdates.isEmpty()) {
            return;
        }
        GivenRow first = Collections.min(refusedUpdates, Comparator.comparingInt(GivenRow::index));
        BitSet rowIndexes = new BitSet();
        boolean isDelete = first.toChange().isDelete();
        refusedUpdates.stream()
                .filter(given -> given.toChange().isDelete() == isDelete)
                .forEach(given -> rowIndexes.set(given.index));
        throw new RefusedUpdateException(
                SqlState.INTEGRITY_CONSTRAINT_VIOLATION,
                "row %d, column \"%s\", value \"%s\": key (%s) of table \"%s\" has %s"
                        .formatted(
                                first.index + 1,
                                table.columns().get(versionColumn).name(),
                                new TextFormat("UTC")
                                        .format(new Value(table.getColumnType(versionColumn), getVersion(first))),
                                RowKey.of(table, first.input.rows(), first.row).formatValues(table),
                                table.name(),
                                isDelete
                                        ? "a partial update with a later version; to delete the row, send at least that version"
                                        : "a later version or no row; send the partial updates of a key in order, or send whole rows"),
                isDelete
                        ? "the key of this delete has a partial update with a later version"
                        : "the key of this partial update has a later version or no row",
                rowIndexes);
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
