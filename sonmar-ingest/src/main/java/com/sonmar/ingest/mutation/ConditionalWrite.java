package com.sonmar.ingest.mutation;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.batch.Batches;
import com.sonmar.functions.expression.Expression;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.PartBuilder;
import com.sonmar.ingest.append.RowValidator;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An evaluated {@link KeyedStatement}. It keeps its cut, at which every later evaluation reads all but the target's rows.
 *
 * @param resetKeys the keys that it changes at the version of their stored {@link ColumnVersions}, which the commit must clear
 */
public record ConditionalWrite(
        KeyedStatement statement, CutEvaluator cut, ReadVersion readVersion, List<Part> parts, Set<RowKey> resetKeys)
        implements BufferedWrite {
    /** The memory of a statement's plan, for accounting. */
    private static final long ESTIMATED_BYTES = 1024;

    /** Evaluates {@code statement}, which reads {@code buffered} in place of their keys' stored rows. */
    public static ConditionalWrite evaluateStatement(
            KeyedStatement statement, CutEvaluator cut, BufferedRows buffered, WriteMemoryPool.Reservation memory) {
        TableDefinition table = cut.getTable();
        PartBuilder builder = cut.getServices().createPartBuilder(table, memory);
        cut.checkTableLayout();
        RowValidator validator = new RowValidator(table);
        buffered.indexWrites(table);
        Consumer<InputRows> output = rows -> {
            builder.add(validator.validate(rows.withFirstColumns(table.columns().size())));
            cut.addReturnedRows(rows.rows());
        };
        Set<RowKey> resetKeys = new HashSet<>();
        if (!table.isVersioned() || statement.comparesVersions()) {
            statement.evaluateAll(cut, buffered, output);
        } else {
            evaluateVersionedChanges(statement, cut, buffered, resetKeys, memory)
                    .forEach(output);
        }
        List<Part> parts = builder.finish();
        memory.reserve(ESTIMATED_BYTES);
        return new ConditionalWrite(statement, cut, ReadVersion.of(cut.getPinnedCut(), table), parts, resetKeys);
    }

    private static List<InputRows> evaluateVersionedChanges(
            KeyedStatement statement,
            CutEvaluator cut,
            BufferedRows buffered,
            Set<RowKey> resetKeys,
            WriteMemoryPool.Reservation memory) {
        TableDefinition table = cut.getTable();
        List<InputRows> changes = new ArrayList<>();
        statement.evaluateAll(cut, buffered, rows -> {
            memory.reserve(Batches.getFlatSizeInBytes(rows.rows()));
            changes.add(rows);
        });
        changes.replaceAll(rows -> {
            List<RowKey> keys = IntStream.range(0, rows.rows().rowCount())
                    .mapToObj(row -> RowKey.of(table, rows.rows(), row))
                    .toList();
            Map<RowKey, Long> versions = KeyVersions.readVersions(cut, buffered, keys);
            InputRows applied = KeyVersions.omitStaleChanges(table, rows, versions::get);
            List<RowKey> equalVersionKeys = new ArrayList<>();
            KeyChange.forEachChange(table, applied, (key, change) -> {
                if (versions.get(key) instanceof Long version
                        && version.equals(KeyVersions.findVersion(table, change.toReference()))) {
                    equalVersionKeys.add(key);
                }
            });
            KeyVersions.readDeletedKeys(cut, equalVersionKeys).forEach((key, entry) -> {
                if (entry.hasColumnVersionsAt(versions.get(key)) && resetKeys.add(key)) {
                    memory.reserve(RowKey.ESTIMATED_BYTES + key.getStringBytes());
                }
            });
            return applied;
        });
        return changes;
    }

    @Override
    public TableDefinition getTable() {
        return cut.getTable();
    }

    public long getRowCount() {
        return parts.stream().mapToLong(Part::getRowCount).sum();
    }

    @Override
    public List<Part> getParts() {
        return parts;
    }

    /** Passes the validated changes of {@code keys} for the rows of {@code input} to {@code consumer}. */
    void evaluateKeys(
            List<RowKey> keys,
            KeyedStatement.InputLookup input,
            WriteMemoryPool.Reservation memory,
            BiConsumer<RowKey, KeyChange> consumer) {
        RowValidator validator = new RowValidator(getTable());
        List<InputRows> changes = new ArrayList<>();
        if (cut.findReturnedRows() instanceof ReturnedRows returned) {
            returned.removeRows(keys);
        }
        runAtOwnCut(() -> statement.evaluateKeys(cut, keys, input, rows -> {
            memory.reserve(Batches.getFlatSizeInBytes(rows.rows()));
            InputRows applied = getTable().isVersioned() ? resolveStaleChanges(rows, input) : rows;
            changes.add(validator.validate(
                    applied.withFirstColumns(getTable().columns().size())));
            if (cut.findReturnedRows() instanceof ReturnedRows returned) {
                returned.replaceRows(applied.rows());
            }
        }));
        keys.forEach(resetKeys::remove);
        changes.forEach(rows -> KeyChange.forEachChange(getTable(), rows, (key, change) -> {
            if (!(statement instanceof RowLoad load && load.getColumnVersions().containsKey(key))
                    && input.findEntry(key) instanceof DeletedKeyEntry entry
                    && entry.hasColumnVersionsAt(KeyVersions.findVersion(getTable(), change.toReference()))) {
                resetKeys.add(key);
            }
            consumer.accept(key, change);
        }));
    }

    /** A write that has overtaken a version computed from the time is no later change: the statement follows it, at a later time. */
    private InputRows resolveStaleChanges(InputRows rows, KeyedStatement.InputLookup input) {
        TableDefinition table = getTable();
        InputRows applied = KeyVersions.omitStaleChanges(table, rows, input::findVersion);
        if (applied.rows().rowCount() == rows.rows().rowCount()) {
            return applied;
        }
        List<Expression> branches = statement.traceVersion().listTimedBranches();
        if (branches.isEmpty()) {
            return applied;
        }
        if (!branches.stream().allMatch(VersionLineage::isEqualInAllRows)) {
            return advanceRowVersions(rows, input);
        }
        Map<Long, Long> laterVersions = VersionLineage.computeLaterVersions(branches, cut);
        return KeyVersions.omitStaleChanges(
                table,
                KeyVersions.replaceStaleVersions(table, rows, input, (_, version) -> laterVersions.get(version)),
                input::findVersion);
    }

    /** Evaluates the overtaken keys of {@code rows} at a later time, and takes only their versions from that. */
    private InputRows advanceRowVersions(InputRows rows, KeyedStatement.InputLookup input) {
        TableDefinition table = getTable();
        if (cut.isTransactionCut()) {
            throw new StaleTimeException(table.name());
        }
        List<RowKey> staleKeys = new ArrayList<>();
        KeyChange.forEachChange(table, rows, (key, change) -> {
            if (KeyVersions.isStale(KeyVersions.findVersion(table, change.toReference()), input.findVersion(key))) {
                staleKeys.add(key);
            }
        });
        Map<RowKey, Long> laterVersions = new HashMap<>();
        try (PinnedCut freshCut = cut.getServices().cuts().resolveFreshCut();
                CutEvaluator laterCut = cut.withTimestamp(freshCut.getCut().timestampMicros())) {
            statement.evaluateKeysAtLaterTime(
                    laterCut,
                    staleKeys,
                    input,
                    laterRows -> KeyChange.forEachChange(table, laterRows, (key, change) -> {
                        if (KeyVersions.findVersion(table, change.toReference()) instanceof Long version
                                && !KeyVersions.isStale(version, input.findVersion(key))) {
                            laterVersions.put(key, version);
                        }
                    }));
        }
        if (!laterVersions.keySet().containsAll(staleKeys)) {
            throw new StaleTimeException(table.name());
        }
        return KeyVersions.omitStaleChanges(
                table,
                KeyVersions.replaceStaleVersions(table, rows, input, (key, _) -> laterVersions.get(key)),
                input::findVersion);
    }

    /** Runs {@code reader}, which uses {@link #cut}. That may have expired while the transaction was idle. */
    void runAtOwnCut(Runnable reader) {
        try {
            reader.run();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            throw new SonmarException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access to table \"%s\": a statement must be evaluated again, but %s"
                            .formatted(getTable().name(), e.getMessage()),
                    e);
        }
    }
}
