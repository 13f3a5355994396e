package com.sonmar.ingest.transaction;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.Archive;
import com.sonmar.archive.erasure.ErasureRequest;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.append.PartBuilder;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.mutation.BufferedRows;
import com.sonmar.ingest.mutation.ConditionalWrite;
import com.sonmar.ingest.mutation.CutEvaluator;
import com.sonmar.ingest.mutation.ErasingWrite;
import com.sonmar.ingest.mutation.EvaluationServices;
import com.sonmar.ingest.mutation.KeyedStatement;
import com.sonmar.ingest.mutation.OverlaidScan;
import com.sonmar.ingest.mutation.PendingTables;
import com.sonmar.ingest.mutation.RowLoad;
import com.sonmar.ingest.mutation.StatementRows;
import com.sonmar.ingest.mutation.TargetScan;
import com.sonmar.ingest.mutation.UnconditionalWrite;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The evaluated writes of a transaction by table, and the tables that its DDL has changed. Each has the index of its step. */
final class WriteBuffer {
    private final EvaluationServices services;
    private final WriteMemoryPool.Reservation totalMemory;
    private final Map<Long, BufferedRows> rowsByTableId = new LinkedHashMap<>();
    /** By savepoint, the memory of the writes from it to the next one. */
    private final NavigableMap<Integer, WriteMemoryPool.Reservation> memoryBySavepoint = new TreeMap<>();
    /** By step index, what reverts a declaration. */
    private final NavigableMap<Integer, Runnable> undoActions = new TreeMap<>();
    /** The entry of {@code memoryBySavepoint} for new writes. */
    private WriteMemoryPool.Reservation memory;

    private PendingTables pendingTables = PendingTables.NONE;
    /** The last write, while further statements may add rows to it. */
    private @Nullable UnconditionalWrite openWrite;

    WriteBuffer(EvaluationServices services, WriteMemoryPool.Reservation totalMemory) {
        this.services = services;
        this.totalMemory = totalMemory;
        memory = totalMemory.createChild();
        memoryBySavepoint.put(0, memory);
    }

    WriteMemoryPool.Reservation getMemory() {
        return memory;
    }

    PendingTables getPendingTables() {
        return pendingTables;
    }

    Collection<BufferedRows> getTables() {
        return rowsByTableId.values();
    }

    boolean hasWrites(long tableId) {
        return rowsByTableId.get(tableId) instanceof BufferedRows rows && rows.hasWrites();
    }

    /** See {@link BufferedRows#areKeysStored}. */
    boolean areKeysStored(long tableId, PinnedCut cut) {
        return rowsByTableId.get(tableId) instanceof BufferedRows rows && rows.areKeysStored(services, cut);
    }

    /** Returns the builder for rows that depend on no stored row of their keys. Consecutive statements share it. */
    PartBuilder openRows(int stepIndex, TableDefinition table) {
        if (openWrite == null || !openWrite.table().equals(table)) {
            PartBuilder builder = services.createPartBuilder(table, memory);
            addRows(stepIndex, table, builder);
            openWrite = new UnconditionalWrite(table, builder);
        }
        return openWrite.builder();
    }

    /** Adds the rows of {@code builder}, which no other statement shares. */
    void addRows(int stepIndex, TableDefinition table, PartBuilder builder) {
        getRows(table).addWrite(stepIndex, new UnconditionalWrite(table, builder));
        openWrite = null;
    }

    /** Evaluates a statement whose scans see the buffered rows. Returns null if its rows depend on no stored row of their keys. */
    @Nullable
    ConditionalWrite addKeyedStatement(int stepIndex, WriteCommand overlaid, CutEvaluator cut, boolean checksUpserts) {
        KeyedStatement statement = StatementRows.createKeyedStatement(overlaid, checksUpserts, memory);
        if (statement == null) {
            return null;
        }
        openWrite = null;
        BufferedRows rows = getRows(overlaid.table());
        ConditionalWrite write;
        if (TargetScan.readsBufferedHiddenColumns(overlaid, rows, cut)) {
            if (overlaid.table().isVersioned()) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "cannot read hidden columns of table \"%s\", which has a version column and uncommitted writes",
                        overlaid.table().name());
            }
            // Only an overlaid scan has the hidden columns of buffered rows, so it replaces the target's. That rules
            // out a replay.
            WriteCommand command =
                    StatementRows.replaceTargetScan(overlaid, scan -> overlayScan(scan, stepIndex + 1, cut));
            write = ConditionalWrite.evaluateStatement(
                    requireNonNull(StatementRows.createKeyedStatement(command, false, memory)),
                    cut,
                    new BufferedRows(overlaid.table(), memory),
                    memory);
        } else {
            write = ConditionalWrite.evaluateStatement(statement, cut, rows, memory);
        }
        rows.addWrite(stepIndex, write);
        return write;
    }

    /** Evaluates {@code load}, which has all rows of its step. It replaces those that the step has added so far. */
    ConditionalWrite addRowLoad(int stepIndex, RowLoad load, CutEvaluator cut) {
        openWrite = null;
        BufferedRows rows = getRows(cut.getTable());
        rows.rollBackTo(stepIndex);
        ConditionalWrite write = ConditionalWrite.evaluateStatement(load, cut, rows, memory);
        rows.addWrite(stepIndex, write);
        return write;
    }

    /** Evaluates an UPDATE, DELETE or MERGE of an append-only table, whose scans apart from the target's see the buffered rows. */
    ErasingWrite addErasingStatement(int stepIndex, WriteCommand overlaid, CutEvaluator cut, Archive archive) {
        openWrite = null;
        WriteCommand command = overlaid.startsWithTargetScan()
                ? StatementRows.replaceTargetScan(overlaid, scan -> overlayScan(scan, stepIndex, cut))
                : overlaid;
        BufferedRows rows = getRows(command.table());
        ErasingWrite write = ErasingWrite.evaluateStatement(command, cut, rows.listParts(), archive, memory);
        rows.addWrite(stepIndex, write);
        return write;
    }

    List<ErasureRequest> listErasures() {
        return rowsByTableId.values().stream()
                .flatMap(rows -> ErasingWrite.createRequest(rows).stream())
                .toList();
    }

    /** Returns the rows of {@code scan} after the buffered writes, and forbids a replay of those before {@code endIndex}. */
    PlanNode overlayScan(PlanNode.Scan scan, int endIndex, CutEvaluator cut) {
        if (!hasWrites(scan.table().id())) {
            return scan;
        }
        openWrite = null;
        BufferedRows rows = getRows(scan.table());
        rows.markObserved(endIndex);
        return OverlaidScan.createPlan(scan, rows, cut);
    }

    void emptyTable(int stepIndex, long tableId) {
        BufferedRows discarded = rowsByTableId.remove(tableId);
        setPendingTables(
                stepIndex,
                pendingTables.withEmptied(tableId),
                () -> rowsByTableId.compute(tableId, (_, later) -> {
                    if (later != null) {
                        later.rollBackTo(0);
                    }
                    return discarded;
                }));
    }

    void alterTable(int stepIndex, long tableId) {
        setPendingTables(stepIndex, pendingTables.withAltered(tableId), () -> {});
    }

    void createSavepoint(int stepIndex) {
        openWrite = null;
        memory = memoryBySavepoint.computeIfAbsent(stepIndex, _ -> totalMemory.createChild());
    }

    void rollBackTo(int savepoint) {
        undoActions.tailMap(savepoint, true).descendingMap().values().forEach(Runnable::run);
        undoActions.tailMap(savepoint).clear();
        rowsByTableId.values().forEach(rows -> rows.rollBackTo(savepoint));
        rowsByTableId.values().removeIf(rows -> !rows.hasWrites());
        memoryBySavepoint.tailMap(savepoint).values().forEach(WriteMemoryPool.Reservation::close);
        memoryBySavepoint.tailMap(savepoint).clear();
        totalMemory.returnToPool();
        createSavepoint(savepoint);
    }

    void close() {
        rowsByTableId.clear();
        undoActions.clear();
        openWrite = null;
        totalMemory.close();
    }

    private BufferedRows getRows(TableDefinition table) {
        return rowsByTableId.computeIfAbsent(table.id(), _ -> new BufferedRows(table, totalMemory));
    }

    private void setPendingTables(int stepIndex, PendingTables next, Runnable undoAction) {
        PendingTables previous = pendingTables;
        pendingTables = next;
        openWrite = null;
        undoActions.put(stepIndex, () -> {
            pendingTables = previous;
            undoAction.run();
        });
    }
}
