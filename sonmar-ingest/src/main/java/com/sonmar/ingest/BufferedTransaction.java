package com.sonmar.ingest;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates and validates each command when it is added, and appends the resulting parts at the commit. */
final class BufferedTransaction implements WriteTransaction {
    private final WriteContext context;
    private final WriteAdmission.Permit permit;
    private final WriteMemoryPool.Reservation totalMemory;
    private final WriteOutcome outcome = new WriteOutcome();
    private final List<BufferedWrite> writes = new ArrayList<>();
    private final Map<Long, BufferedRows> rowsByTableId = new HashMap<>();

    /** By savepoint, the memory of the writes from it to the next one. */
    private final NavigableMap<Integer, WriteMemoryPool.Reservation> memoryBySavepoint = new TreeMap<>();

    /** By write index, the cuts at which a later evaluation reads tables. */
    private final NavigableMap<Integer, CutEvaluator> retainedCuts = new TreeMap<>();

    private final Map<Long, KeyCoverage> coverageByTableId = new HashMap<>();

    /** By write index, the rows of the preceding writes that a retry skips. A rollback to before that write restores them. */
    private final NavigableMap<Integer, BufferedRows> skippedRows = new TreeMap<>();

    /** By table ID, the index of the first write with an idempotency key that has read the table as a source. */
    private final Map<Long, Integer> copyIndexesByTableId = new HashMap<>();

    /** The tables that any write has read as a source. */
    private final Set<Long> sourceTableIds = new HashSet<>();

    /** The tables of the writes that earlier stages have stored or skipped. */
    private final Set<Long> storedTableIds = new HashSet<>();

    /** By write index, the idempotency keys of writes to keyed tables of which no part was stored when they were added. */
    private final NavigableMap<Integer, DeferredKey> unstoredKeys = new TreeMap<>();

    /** By table ID and client's key, those of {@code unstoredKeys} whose writes are deferred, and not added again yet. */
    private final Table<Long, String, DeferredKey> deferredKeys = HashBasedTable.create();

    private final CoveredRowCounts coveredRowCounts = new CoveredRowCounts(coverageByTableId);
    private final FollowingWriteGuard followingWriteGuard = new FollowingWriteGuard();
    private final CutDependencies dependencies;
    private final ReloadKeys reloadKeys;
    private final RowListEvaluator rowLists = new RowListEvaluator();
    private boolean usable = true;
    private boolean isCommitted;
    private boolean isPreview;

    /** Whether a retry has skipped writes. That decision has seen all stages, so no stage repeats it. */
    private boolean hasSkippedWrites;

    /** The number of writes before the last savepoint, to which no rows may be added. */
    private int sealedWriteCount;

    private boolean hasStartedCommit;
    private int appendedWriteCount;
    private @Nullable CutEvaluator lastStatementCut;

    /** The entry of {@code memoryBySavepoint} for new writes. */
    private WriteMemoryPool.Reservation memory;

    /** Whether a statement has read the transaction's cut for more than the rows that it changes. */
    private boolean dependsOnTransactionCut;

    /** Whether a statement changes rows that an earlier attempt has copied, which must therefore be unchanged since. */
    private boolean followsRetriedCopy;

    /** Whether a statement {@linkplain WriteOptions.Statement#hasEarlierLayout has an earlier layout} of its target. */
    private boolean hasEarlierLayout;

    BufferedTransaction(WriteContext context, WriteAdmission.Permit permit, WriteMemoryPool.Reservation memory) {
        this.context = context;
        this.permit = permit;
        dependencies = new CutDependencies(context);
        reloadKeys = new ReloadKeys(context, dependencies, sourceTableIds);
        totalMemory = memory;
        this.memory = memory.createChild();
        memoryBySavepoint.put(0, this.memory);
    }

    @Override
    public long add(WriteCommand command, WriteOptions sessionOptions, @Nullable Supplier<PinnedCut> transactionCut) {
        checkState(usable, "the transaction has failed or ended");
        usable = false;
        CutEvaluator cut = new CutEvaluator(
                context, command.table(), sessionOptions.timeZone(), sessionOptions.userName(), rowLists);
        cut.setTransactionCut(transactionCut);
        recordLayout(sessionOptions);
        if (sessionOptions.idempotencyKey() instanceof String key) {
            outcome.getNameGuard().recordIdempotentWrite(context.cuts(), command.table(), key);
        }
        dependsOnTransactionCut |=
                transactionCut != null && !command.listSourceTables().isEmpty();
        int writeIndex = writes.size();
        boolean followsBufferedWrites = hasWrites(command.table().id());
        try {
            WriteOptions options = reloadKeys.resolveKey(command, sessionOptions, cut);
            long rowCount = command.readsTargetRows()
                            && copyIndexesByTableId.get(command.table().id()) instanceof Integer copyIndex
                    ? addChangeOfCopiedTable((RegisteredWrite) writes.get(copyIndex), command, options, cut)
                    : addCommand(command, options, cut);
            boolean isRegistered = writes.getLast() instanceof RegisteredWrite;
            CutInputs inputs = CutInputs.analyzeCommand(command);
            dependencies.recordWrite(
                    writes.size() - 1, writes.getLast(), command, inputs, options.idempotencyKey(), cut);
            // The preview of a first attempt has no key.
            if (writes.size() > writeIndex && (isRegistered || options.idempotencyKey() == null)) {
                getCoverage(command.table()).recordWrite(writeIndex, writes.getLast(), command, inputs, options);
            }
            for (TableDefinition source : command.listSourceTables()) {
                sourceTableIds.add(source.id());
                if (isRegistered && options.idempotencyKey() != null) {
                    copyIndexesByTableId.putIfAbsent(source.id(), writeIndex);
                }
            }
            if (options.idempotencyKey() instanceof String key
                    && command.table().isKeyed()) {
                recordKey(writeIndex, command.table(), key, followsBufferedWrites);
            }
            lastStatementCut = cut;
            usable = true;
            return rowCount;
        } catch (SonmarException e) {
            throw outcome.translateFailureBeforeAppend(e);
        } finally {
            if (!retainedCuts.containsKey(writeIndex)) {
                cut.close();
            }
        }
    }

    @Override
    public long addPreview(WriteCommand command, WriteOptions options) {
        // The writes that it reads must get no further rows.
        createSavepoint();
        isPreview = true;
        try {
            return add(command, options);
        } finally {
            isPreview = false;
        }
    }

    @Override
    public RetainedCommand retainCommand(WriteCommand command) {
        return new RetainedCommand(command, totalMemory);
    }

    @Override
    public void addSkipped(WriteCommand command, WriteOptions options, long rowCount) {
        writes.add(new SkippedWrite(rowCount));
        getCoverage(command.table())
                .recordWrite(writes.size() - 1, writes.getLast(), command, CutInputs.analyzeCommand(command), options);
        storedTableIds.add(command.table().id());
    }

    @Override
    public Set<Integer> skipAppliedWrites(LongPredicate losesRows) {
        try {
            Set<Integer> skippedIndexes = RetriedMoves.selectSkippedWrites(coverageByTableId, losesRows, memory);
            dependencies.checkWrites(skippedIndexes, getCountChange(true));
            coveredRowCounts.readOriginalCounts(skippedIndexes);
            for (int writeIndex : skippedIndexes) {
                if (writeIndex < appendedWriteCount) {
                    throw SqlState.STATEMENT_COMPLETION_UNKNOWN.toException(
                            "another attempt of this message has run at the same time; retry it");
                }
                long rowCount = findOriginalRowCount(writeIndex)
                        .orElse(((ConditionalWrite) writes.get(writeIndex)).getRowCount());
                writes.set(writeIndex, new SkippedWrite(rowCount));
                hasSkippedWrites = true;
            }
            return skippedIndexes;
        } catch (SonmarException e) {
            throw outcome.translateFailureBeforeAppend(e);
        }
    }

    @Override
    public Optional<Long> findOriginalRowCount(int savepoint) {
        return coveredRowCounts.findOriginalCount(savepoint);
    }

    @Override
    public void inheritRetriedWrites(WriteTransaction previous) {
        dependencies.inheritRetriedWrites(((BufferedTransaction) previous).dependencies);
    }

    @Override
    public void allowRenames(Set<Long> tableIds) {
        outcome.getNameGuard().exemptTables(tableIds);
    }

    @Override
    public Cut getLastReadCut() {
        return writes.getLast() instanceof RegisteredWrite retry && retry.findRegisteredCut() instanceof Cut cut
                ? cut
                : requireNonNull(lastStatementCut).getCut();
    }

    @Override
    public OptionalLong findRetriedRowCount() {
        return writes.getLast() instanceof RegisteredWrite write && write.isRetry()
                ? OptionalLong.of(write.getReportedRowCount()
                        - write.getParts().stream().mapToLong(Part::getRowCount).sum())
                : OptionalLong.empty();
    }

    @Override
    public @Nullable IdempotentWrite findLastIdempotentWrite() {
        return writes.getLast() instanceof RegisteredWrite write ? write : null;
    }

    @Override
    public boolean hasSkippedReader(long tableId) {
        return coverageByTableId.values().stream().anyMatch(coverage -> coverage.hasSkippedReader(tableId));
    }

    @Override
    public boolean hasWrites(long tableId) {
        return rowsByTableId.get(tableId) instanceof BufferedRows rows && rows.hasWrites();
    }

    @Override
    public boolean readsBufferedHiddenColumns(WriteCommand command, WriteOptions options) {
        TableDefinition table = command.table();
        try (CutEvaluator cut = new CutEvaluator(context, table, options.timeZone(), options.userName(), rowLists)) {
            return TargetScan.readsBufferedHiddenColumns(command, rowsByTableId.get(table.id()), cut);
        } catch (SonmarException e) {
            throw outcome.translateFailureBeforeAppend(e);
        }
    }

    @Override
    public long getAppendedRowCount(long tableId) {
        return outcome.getAppendedRowCount(tableId);
    }

    @Override
    public void releaseCuts() {
        retainedCuts.values().forEach(CutEvaluator::close);
    }

    @Override
    public int createSavepoint() {
        sealedWriteCount = writes.size();
        memory = memoryBySavepoint.computeIfAbsent(sealedWriteCount, _ -> totalMemory.createChild());
        return sealedWriteCount;
    }

    @Override
    public void deferWritesAfter(int savepoint) {
        unstoredKeys
                .tailMap(savepoint)
                .values()
                .forEach(key -> deferredKeys.put(key.table().id(), key.clientKey(), key));
        rollBackTo(savepoint);
    }

    @Override
    public void rollBackTo(int savepoint) {
        unstoredKeys.tailMap(savepoint).clear();
        writes.subList(savepoint, writes.size()).clear();
        coverageByTableId.values().forEach(coverage -> coverage.rollBackTo(savepoint));
        dependencies.rollBackTo(savepoint);
        copyIndexesByTableId.values().removeIf(writeIndex -> writeIndex >= savepoint);
        for (BufferedRows rows : skippedRows.tailMap(savepoint).values()) {
            requireNonNull(rowsByTableId.put(rows.getTable().id(), rows)).rollBackTo(savepoint);
        }
        skippedRows.tailMap(savepoint).clear();
        rowsByTableId.values().forEach(rows -> rows.rollBackTo(savepoint));
        rowsByTableId.values().removeIf(rows -> !rows.hasWrites());
        retainedCuts.tailMap(savepoint).values().forEach(CutEvaluator::close);
        retainedCuts.tailMap(savepoint).clear();
        memoryBySavepoint.tailMap(savepoint).values().forEach(WriteMemoryPool.Reservation::close);
        memoryBySavepoint.tailMap(savepoint).clear();
        totalMemory.returnToPool();
        createSavepoint();
        usable = true;
    }

    @Override
    public List<Long> commit() {
        return finishCommit(appendWrites(getCountChange(false), writes.size(), false));
    }

    @Override
    public List<Long> commitReportedCounts() {
        return finishCommit(appendWrites(getCountChange(true), writes.size(), false));
    }

    @Override
    public void commitUpTo(int savepoint) {
        appendWrites(getCountChange(true), savepoint, true);
        usable = true;
    }

    @Override
    public List<Long> commitStage(boolean hasReportedCounts) {
        List<Long> rowCounts = appendWrites(getCountChange(hasReportedCounts), writes.size(), false);
        coverageByTableId.values().forEach(KeyCoverage::forgetRolledBackKeys);
        storedTableIds.addAll(rowsByTableId.keySet());
        rowsByTableId.clear();
        permit.close();
        createSavepoint();
        hasStartedCommit = false;
        usable = true;
        return rowCounts;
    }

    @Override
    public void close() {
        usable = false;
        if (!isCommitted && !outcome.isPossiblyWritten()) {
            writes.forEach(BufferedWrite::releaseKey);
        }
        writes.clear();
        rowsByTableId.clear();
        coverageByTableId.clear();
        skippedRows.clear();
        dependencies.releaseWrites();
        releaseCuts();
        totalMemory.close();
        permit.close();
    }

    private BufferedWrite.CountChange getCountChange(boolean hasReportedCounts) {
        if (followsRetriedCopy || (dependsOnTransactionCut && (hasReportedCounts || writes.size() > 1))) {
            return BufferedWrite.CountChange.FAIL_IF_ROW_CHANGED;
        }
        return hasReportedCounts ? BufferedWrite.CountChange.FAIL : BufferedWrite.CountChange.ACCEPT;
    }

    private List<Long> finishCommit(List<Long> rowCounts) {
        try {
            coverageByTableId.values().forEach(KeyCoverage::recordCommit);
        } catch (RuntimeException e) {
            throw outcome.translateFailure(e);
        }
        isCommitted = true;
        return rowCounts;
    }

    /** Appends the remaining writes before {@code endIndex}. {@code isPartial} tells that the commit has further steps. */
    private List<Long> appendWrites(BufferedWrite.CountChange countChange, int endIndex, boolean isPartial) {
        checkState(usable, "the transaction has failed or ended");
        usable = false;
        if (!hasStartedCommit && !hasSkippedWrites) {
            skipAppliedWrites(_ -> false);
        }
        try {
            if (!hasStartedCommit) {
                hasStartedCommit = true;
                startCommit(countChange, isPartial);
            }
            List<Long> rowCounts = new ArrayList<>();
            for (BufferedWrite write : ConditionalRun.mergeWrites(writes.subList(appendedWriteCount, endIndex))) {
                followingWriteGuard.claimWrite(write);
                rowCounts.addAll(coveredRowCounts.appendWrite(write, countChange));
            }
            appendedWriteCount = endIndex;
            return rowCounts;
        } catch (RuntimeException | OutOfMemoryError e) {
            throw outcome.translateFailure(e);
        }
    }

    private void startCommit(BufferedWrite.CountChange countChange, boolean isPartial) {
        rowsByTableId.values().forEach(BufferedRows::markIdempotentWritesDiverged);
        List<BufferedWrite> pending = writes.subList(appendedWriteCount, writes.size());
        permit.waitForWindow(pending);
        rowsByTableId.forEach((tableId, rows) -> {
            rows.setDeferredKeys(List.copyOf(deferredKeys.row(tableId).values()));
            rows.getDeferredKeys().forEach(DeferredKey::checkNotStored);
        });
        pending.forEach(BufferedWrite::registerKey);
        pending.forEach(write -> context.checkNoValueLost(context.cuts().getCatalog(), write.getParts(), outcome));
        List<BufferedWrite> merged = ConditionalRun.mergeWrites(pending);
        if (countChange != BufferedWrite.CountChange.ACCEPT && (isPartial || CommitCheck.countEntries(merged) > 1)) {
            CommitCheck.checkWrites(merged, countChange);
        }
    }

    /**
     * Adds a change of a table that {@code copy} has read. A retry does not copy again, so the change must not reach newer rows: it
     * reads the first attempt's cut, and gets a key that is derived from that of the copy.
     */
    private long addChangeOfCopiedTable(
            RegisteredWrite copy, WriteCommand command, WriteOptions options, CutEvaluator cut) {
        String attemptId = copy.pinAttemptId();
        String key = options.idempotencyKey();
        if (key == null && options.statement() != null && !isWritten(command.table())) {
            key = "follows:" + attemptId + ":" + options.statement().digest();
        }
        if (key == null) {
            long rowCount = addCommand(command, options, cut);
            if (rowCount > 0 && copy.isRetry()) {
                RetriedMoves.checkRepeatable(copy, command);
                RetriedMoves.checkRowsCopied(context, copy, command.table(), writes.getLast());
                followsRetriedCopy = true;
            }
            return rowCount;
        }
        if (isWritten(command.table()) || command.listSourceTables().stream().anyMatch(this::isWritten)) {
            // The copy's cut lacks the rows that this transaction has written since.
            long rowCount = addRegisteredWrite(command, options, key, cut);
            if (!(writes.getLast() instanceof RegisteredWrite)) {
                RetriedMoves.checkRowsCopied(context, copy, command.table(), writes.getLast());
            }
            followsRetriedCopy |= copy.isRetry() && !writes.getLast().getParts().isEmpty();
            return rowCount;
        }
        if (copy.findRegisteredCut() instanceof Cut copyCut) {
            cut.setCut(copyCut);
            followsRetriedCopy = true;
        }
        return addRegisteredWrite(command, options, key, cut);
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
        if (isPreview) {
            return addOverlaidCommand(command, cut);
        }
        BufferedRows.checkSourcesUnwritten(command, this::hasWrites);
        return addBoundCommand(StatementRows.bindNonce(command, UUID::randomUUID), cut);
    }

    private long addOverlaidCommand(WriteCommand command, CutEvaluator cut) {
        WriteCommand bound = StatementRows.bindNonce(command, UUID::randomUUID);
        Function<PlanNode.Scan, PlanNode> overlay = scan -> hasWrites(
                        scan.table().id())
                ? OverlaidScan.createPlan(scan, getReadableRows(scan.table()).listWritesBefore(writes.size()), cut)
                : scan;
        if (bound instanceof WriteCommand.Insert
                || !TargetScan.findScan(StatementRows.getSource(bound)).readsHiddenColumns()) {
            return addBoundCommand(StatementRows.replaceSourceScans(bound, overlay), cut);
        }
        // Only an overlaid scan has the hidden columns of buffered rows, so it replaces that of the target too.
        TableDefinition table = bound.table();
        PlanNode source = StatementRows.replaceScans(StatementRows.getSource(bound), false, overlay);
        return addEvaluatedStatement(
                table, new UpdateOrDelete(bound, source, memory), new BufferedRows(table, memory), cut);
    }

    private long addBoundCommand(WriteCommand bound, CutEvaluator cut) {
        TableDefinition table = bound.table();
        KeyedStatement keyed = StatementRows.createKeyedStatement(bound, memory);
        if (keyed == null) {
            return addRows(
                    table, output -> StatementRows.evaluateInsert((WriteCommand.Insert) bound, cut, memory, output));
        }
        return addEvaluatedStatement(table, keyed, getReadableRows(table), cut);
    }

    private long addRegisteredWrite(WriteCommand command, WriteOptions options, String key, CutEvaluator cut) {
        TableDefinition table = command.table();
        if (isPreview) {
            // A retry needs no buffered rows, since it reads its first attempt's cut.
            if (new IdempotentRequest(context.log(), table, key).findRegistration() == null) {
                return addOverlaidCommand(command, cut);
            }
        } else if (!(command instanceof WriteCommand.Load)) {
            BufferedRows.checkSourcesUnwritten(command, this::hasWrites);
            if (StatementRows.createKeyedStatement(command, memory) != null && hasWrites(table.id())) {
                // Its parts would depend on the buffered rows, which a retry need not reproduce.
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "UPDATE, DELETE or ON CONFLICT with an idempotency key must be the transaction's first write to table \"%s\"",
                        table.name());
            }
        }
        boolean isTableCopied = reloadKeys.isTableCopied(table, options, key);
        RegisteredWrite write = new RegisteredWrites(context, permit, memory, outcome, isTableCopied)
                .evaluateCommand(command, options, key, cut, getCoverage(table).digestPrecedingWrites());
        if (write.skipsPrecedingWrites() && hasWrites(table.id())) {
            skippedRows.put(writes.size(), requireNonNull(rowsByTableId.remove(table.id())));
        } else if (!isWritten(table) && command.loadsRows()) {
            write.checkRowsNotDeleted();
        }
        retainedCuts.put(writes.size(), cut);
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
            write = new UnconditionalWrite(context, table, memory, outcome, getBufferedRows(table), writes.size());
            addWrite(table, write);
        }
        long rowCount = source.produceRows(write::addRows);
        write.endStatement(rowCount);
        return rowCount;
    }

    /** Adds a statement whose rows depend on the existing ones. It reads {@code buffered} in place of their keys' stored rows. */
    private long addEvaluatedStatement(
            TableDefinition table, KeyedStatement keyed, BufferedRows buffered, CutEvaluator cut) {
        PartBuilder builder = context.createPartBuilder(table, null, memory);
        cut.checkTableLayout();
        RowValidator validator = new RowValidator(table);
        buffered.indexWrites();
        keyed.evaluateAll(cut, buffered, rows -> builder.add(validator.validate(rows)));
        List<Part> parts = builder.finish();
        memory.reserve(ConditionalWrite.ESTIMATED_BYTES);
        if (!keyed.readsOnlyOwnRows() || cut.isTransactionCut()) {
            retainedCuts.put(writes.size(), cut);
        }
        addWrite(
                table,
                new ConditionalWrite(keyed, cut, cut.getReadVersion(), buffered, writes.size(), parts, null, outcome));
        return validator.getRowCount();
    }

    private void addWrite(TableDefinition table, BufferedWrite write) {
        getBufferedRows(table).addWrite(writes.size(), write);
        writes.add(write);
    }

    /** Records the key of the last write. If it was deferred, the writes to skip were chosen before its parts were stored. */
    private void recordKey(int writeIndex, TableDefinition table, String key, boolean followsBufferedWrites) {
        boolean wasDeferred = deferredKeys.remove(table.id(), key) != null;
        if (!(writes.getLast() instanceof RegisteredWrite write && write.hasStoredPart())) {
            unstoredKeys.put(writeIndex, new DeferredKey(context, table, key, outcome));
        } else if (wasDeferred && followsBufferedWrites) {
            throw outcome.createOverlapError(key);
        }
    }

    private boolean isWritten(TableDefinition table) {
        return hasWrites(table.id()) || storedTableIds.contains(table.id());
    }

    private KeyCoverage getCoverage(TableDefinition table) {
        return coverageByTableId.computeIfAbsent(table.id(), _ -> new KeyCoverage());
    }

    private void recordLayout(WriteOptions options) {
        hasEarlierLayout |=
                options.statement() instanceof WriteOptions.Statement statement && statement.hasEarlierLayout();
    }

    private BufferedRows getBufferedRows(TableDefinition table) {
        BufferedRows rows = rowsByTableId.computeIfAbsent(table.id(), _ -> new BufferedRows(table, totalMemory));
        if (hasEarlierLayout && !rows.getTable().hasSameLayout(table)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "table \"%s\" was altered since an earlier attempt, and only some of this transaction's writes need its earlier columns; retry each write with a key on its own",
                    table.name());
        }
        return rows;
    }

    private BufferedRows getReadableRows(TableDefinition table) {
        BufferedRows rows = getBufferedRows(table);
        if (!rows.getTable().hasSameLayout(table)) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "relation \"%s\" was altered after this transaction wrote to it", table.name());
        }
        return rows;
    }
}
