package com.sonmar.ingest;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Evaluates and validates each command when it is added, and appends the resulting parts at the commit. */
final class BufferedTransaction implements WriteTransaction {
    private final WriteContext context;
    private final WriteAdmission.Permit permit;
    private final WriteMemoryPool.Reservation memory;
    private final WriteOutcome outcome = new WriteOutcome();
    private final List<BufferedWrite> writes = new ArrayList<>();
    private final List<TableDefinition> writtenTables = new ArrayList<>();
    private final Map<Long, TableWrites> writesByTableId = new HashMap<>();
    private final RowListEvaluator rowLists = new RowListEvaluator();
    private boolean usable = true;
    private boolean isCommitted;

    /** The number of writes before the last savepoint, to which no rows may be added. */
    private int sealedWriteCount;

    /** A table's writes, whose rows are indexed by key only when a later statement reads them. */
    private record TableWrites(
            TableDefinition firstDefinition, BufferedRows indexedRows, Deque<BufferedWrite> unindexedWrites) {}

    BufferedTransaction(WriteContext context, WriteAdmission.Permit permit, WriteMemoryPool.Reservation memory) {
        this.context = context;
        this.permit = permit;
        this.memory = memory;
    }

    @Override
    public long add(WriteCommand command, WriteOptions options) {
        checkState(usable, "the transaction has failed or ended");
        usable = false;
        try (CutEvaluator cut =
                new CutEvaluator(context, command.table(), options.timeZone(), options.userName(), rowLists)) {
            long rowCount = addCommand(command, options, cut);
            usable = true;
            return rowCount;
        } catch (SonmarException e) {
            // An earlier attempt with the key may have written, unless the data is invalid (class 2x), as it was then.
            throw e.getState().getCode().startsWith("2") ? e : outcome.translateFailure(e);
        }
    }

    @Override
    public boolean hasWrites(long tableId) {
        return writesByTableId.containsKey(tableId);
    }

    @Override
    public int createSavepoint() {
        sealedWriteCount = writes.size();
        return sealedWriteCount;
    }

    @Override
    public void rollBackTo(int savepoint) {
        List<BufferedWrite> retainedWrites = List.copyOf(writes.subList(0, savepoint));
        List<TableDefinition> retainedTables = List.copyOf(writtenTables.subList(0, savepoint));
        writes.clear();
        writtenTables.clear();
        writesByTableId.clear();
        for (int index = 0; index < savepoint; index++) {
            addWrite(retainedTables.get(index), retainedWrites.get(index));
        }
        sealedWriteCount = savepoint;
        usable = true;
    }

    @Override
    public void registerKeys() {
        try {
            writes.forEach(BufferedWrite::registerKey);
        } catch (RuntimeException | OutOfMemoryError e) {
            throw outcome.translateFailure(e);
        }
    }

    @Override
    public List<Long> commit() {
        return appendWrites(BufferedWrite.CountChange.ACCEPT);
    }

    @Override
    public void commitReportedCounts() {
        appendWrites(BufferedWrite.CountChange.FAIL);
    }

    @Override
    public void close() {
        usable = false;
        if (!isCommitted && !outcome.isPossiblyWritten()) {
            writes.forEach(BufferedWrite::releaseKey);
        }
        writes.clear();
        writesByTableId.clear();
        memory.close();
        permit.close();
    }

    private List<Long> appendWrites(BufferedWrite.CountChange countChange) {
        checkState(usable, "the transaction has failed or ended");
        usable = false;
        try {
            waitForWindow();
            registerKeys();
            List<Long> rowCounts = new ArrayList<>();
            for (BufferedWrite write : writes) {
                rowCounts.addAll(write.append(countChange));
            }
            isCommitted = true;
            return rowCounts;
        } catch (RuntimeException | OutOfMemoryError e) {
            throw outcome.translateFailure(e);
        }
    }

    private void waitForWindow() {
        if (writes.isEmpty()) {
            return;
        }
        permit.resumeComputing();
        permit.acquireWindow(writes.stream()
                .mapToLong(write -> Part.sumSizes(write.getParts()))
                .sum());
        if (!writes.stream().allMatch(BufferedWrite::isUnconditional)) {
            // After a conflict it waits for workers and for other writers, which must not delay plain appends.
            permit.close();
        }
    }

    private long addCommand(WriteCommand command, WriteOptions options, CutEvaluator cut) {
        TableDefinition table = command.table();
        String timeZone = options.timeZone();
        if (options.idempotencyKey() instanceof String key) {
            return addRegisteredWrite(command, options, key, cut);
        }
        if (command instanceof WriteCommand.Load load) {
            return addRows(table, new LoadReader(load, timeZone, permit, memory));
        }
        WriteCommand bound = StatementRows.bindNonce(command, UUID::randomUUID);
        KeyedStatement keyed = StatementRows.createKeyedStatement(bound, memory);
        checkReads(command);
        if (keyed == null) {
            return addRows(
                    table, output -> StatementRows.evaluateInsert((WriteCommand.Insert) bound, cut, memory, output));
        }
        return addEvaluatedStatement(table, keyed, timeZone, cut);
    }

    private long addRegisteredWrite(WriteCommand command, WriteOptions options, String key, CutEvaluator cut) {
        TableDefinition table = command.table();
        if (!(command instanceof WriteCommand.Load)) {
            checkReads(command);
            if (StatementRows.createKeyedStatement(command, memory) != null && hasWrites(table.id())) {
                // Its parts would depend on the buffered rows, which a retry need not reproduce.
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "UPDATE, DELETE or ON CONFLICT with an idempotency key must be the transaction's first write to table \"%s\"",
                        table.name());
            }
        }
        RegisteredWrite write =
                new RegisteredWrites(context, permit, memory, outcome).evaluateCommand(command, options, key, cut);
        addWrite(table, write);
        return write.getReportedRowCount();
    }

    /** Adds rows that do not depend on the existing ones. {@code source} outputs them validated. */
    private long addRows(TableDefinition table, StatementRows.Source source) {
        UnconditionalWrite write;
        if (writes.size() > sealedWriteCount
                && writes.getLast() instanceof UnconditionalWrite last
                && last.acceptsRowsOf(table)) {
            write = last;
        } else {
            write = new UnconditionalWrite(context, table, memory, outcome);
            addWrite(table, write);
        }
        long rowCount = source.produceRows(write::addRows);
        write.endStatement(rowCount);
        return rowCount;
    }

    /** Adds a statement whose rows depend on the existing ones. */
    private long addEvaluatedStatement(TableDefinition table, KeyedStatement keyed, String timeZone, CutEvaluator cut) {
        PartBuilder builder = context.createPartBuilder(table, null, memory);
        cut.checkTableLayout();
        RowValidator validator = new RowValidator(table);
        keyed.evaluateAll(cut, getBufferedRows(table), rows -> builder.add(validator.validate(rows)));
        List<Part> parts = builder.finish();
        addWrite(
                table,
                new ConditionalWrite(
                        context,
                        table,
                        keyed,
                        timeZone,
                        PartAppender.Append.createAll(parts, null, cut.getCut()),
                        outcome));
        return validator.getRowCount();
    }

    private void addWrite(TableDefinition table, BufferedWrite write) {
        writes.add(write);
        writtenTables.add(table);
        writesByTableId
                .computeIfAbsent(table.id(), _ -> new TableWrites(table, new BufferedRows(table), new ArrayDeque<>()))
                .unindexedWrites()
                .add(write);
    }

    private BufferedRows getBufferedRows(TableDefinition table) {
        TableWrites tableWrites = writesByTableId.get(table.id());
        if (tableWrites == null) {
            return new BufferedRows(table);
        }
        if (!tableWrites.firstDefinition().hasSameLayout(table)) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "relation \"%s\" was altered after this transaction wrote to it", table.name());
        }
        while (!tableWrites.unindexedWrites().isEmpty()) {
            tableWrites
                    .unindexedWrites()
                    .remove()
                    .getParts()
                    .forEach(part -> tableWrites.indexedRows().addPart(part, memory));
        }
        return tableWrites.indexedRows();
    }

    /** Refuses a scan of a table with buffered writes, except for the scan of an UPDATE's or DELETE's target. */
    private void checkReads(WriteCommand command) {
        boolean mayScanTarget = !(command instanceof WriteCommand.Insert);
        Deque<PlanNode> nodes = new ArrayDeque<>(List.of(StatementRows.getSource(command)));
        while (!nodes.isEmpty()) {
            PlanNode node = nodes.remove();
            nodes.addAll(Plans.getInputs(node));
            if (node instanceof PlanNode.Scan scan && hasWrites(scan.table().id())) {
                if (!mayScanTarget || scan.table().id() != command.table().id()) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                            "cannot read table \"%s\", which has uncommitted writes in this transaction",
                            scan.table().name());
                }
                mayScanTarget = false;
            }
        }
    }
}
