package com.sonmar.ingest.transaction;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.CommitOutcome;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.WriteAdmission;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.mutation.BufferedChanges;
import com.sonmar.ingest.mutation.BufferedRows;
import com.sonmar.ingest.mutation.ConditionalWrite;
import com.sonmar.ingest.mutation.ReplayLimits;
import com.sonmar.ingest.mutation.StatementCombiner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Commits the buffered writes of a transaction, unless one of its idempotency keys has an outcome already. */
record TransactionCommit(
        WriteContext context,
        StatementCombiner combiner,
        WriteBuffer buffer,
        StatementHistory history,
        CommitTerms terms) {
    CommitOutcome commitWrites(WriteAdmission.Permit permit, int reportedWriteCount, boolean isReplayForbidden) {
        history.checkDistinctKeys();
        if (history.findLegacyOutcome() instanceof CommitOutcome legacyOutcome) {
            return runAtFreshCut(_ -> legacyOutcome);
        }
        // A duplicate need not block the catalog.
        if ((terms.changesCatalog() || history.isKnownRetry()) && history.lookUpKeys()) {
            return runAtFreshCut(cut -> getRecordedOutcome(cut, reportedWriteCount));
        }
        List<Long> rowCounts = List.of();
        try (WriteMemoryPool.Reservation replayMemory = context.replayMemory().createReservation()) {
            permit.resumeComputing();
            List<BufferedChanges> tables = createChanges(reportedWriteCount, isReplayForbidden, replayMemory);
            acquireWindow(permit, tables);
            rowCounts = reportedWriteCount == 0
                            && !isReplayForbidden
                            && findCombinableWrite() instanceof ConditionalWrite write
                    ? List.of(combiner.commitStatement(
                            write, () -> runCommit(tables).getFirst()))
                    : runCommit(tables);
        } catch (SonmarException e) {
            // What the first attempt has changed can make its retry fail before the commit shard sees the key.
            boolean mayBeRetry = e.getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN
                    && !e.getState().getCode().startsWith("5");
            if (!mayBeRetry || !history.lookUpAllKeys()) {
                throw e;
            }
        } finally {
            permit.close();
        }
        return history.isKnownRetry()
                ? runAtFreshCut(cut -> getRecordedOutcome(cut, reportedWriteCount))
                : new CommitOutcome(rowCounts, null);
    }

    private List<BufferedChanges> createChanges(
            int reportedWriteCount, boolean isReplayForbidden, WriteMemoryPool.Reservation replayMemory) {
        List<StatementHistory.Write> writes = history.getWrites();
        int reportedEndIndex = reportedWriteCount < writes.size()
                ? writes.get(reportedWriteCount).stepIndex()
                : Integer.MAX_VALUE;
        return buffer.getTables().stream()
                .map(rows -> new BufferedChanges(
                        context.services(),
                        rows,
                        buffer.getPendingTables(),
                        new ReplayLimits(
                                reportedEndIndex,
                                isReplayForbidden ? Integer.MAX_VALUE : rows.getObservedEndIndex(reportedEndIndex)),
                        replayMemory))
                .toList();
    }

    private void acquireWindow(WriteAdmission.Permit permit, List<BufferedChanges> tables) {
        long byteCount = tables.stream()
                .mapToLong(table -> Part.sumSizes(table.getParts()))
                .sum();
        if (byteCount > 0) {
            permit.acquireWindow(byteCount);
        }
        if (byteCount == 0 || terms.changesCatalog() || tables.stream().anyMatch(BufferedChanges::isConditional)) {
            // It may wait for workers, for the catalog and for other writers, which must not delay plain appends.
            permit.close();
        }
    }

    private @Nullable ConditionalWrite findCombinableWrite() {
        return history.getWrites().size() == 1
                        && !history.hasKeys()
                        && terms.isEmpty()
                        && buffer.getTables().stream().findFirst().orElse(null) instanceof BufferedRows rows
                        && rows.hasWrites()
                        && rows.getObservedEndIndex(0) == 0
                        && rows.getWrites().firstEntry().getValue() instanceof ConditionalWrite write
                        && StatementCombiner.acceptsWrite(write)
                ? write
                : null;
    }

    /** Returns the row counts, which are meaningless if the commit turns out to be a retry. */
    private List<Long> runCommit(List<BufferedChanges> tables) {
        LongFunction<Map<String, byte[]>> createOutcomes = contentVersion -> history.hasKeys()
                ? history.encodeOutcomes(contentVersion, listWrittenTableIds(tables), getRowCounts(tables))
                : Map.of();
        history.recordKnownOutcomes(new CommitRunner(
                        context,
                        tables.stream()
                                .flatMap(
                                        table -> table
                                                .listTableChanges(
                                                        terms.truncateBoundariesByTableId.get(table.getTableId()))
                                                .stream())
                                .toList(),
                        terms,
                        createOutcomes)
                .runCommit());
        return getRowCounts(tables);
    }

    /** Omits temporary tables, since their drop at the end of a session is no reason to load the rows again. */
    private static List<Long> listWrittenTableIds(List<BufferedChanges> tables) {
        return tables.stream()
                .filter(table -> !table.getParts().isEmpty() && !Schema.isTemporaryRelation(table.getTableName()))
                .map(BufferedChanges::getTableId)
                .toList();
    }

    private List<Long> getRowCounts(List<BufferedChanges> tables) {
        Map<Integer, Long> changesByStepIndex = new HashMap<>();
        tables.forEach(table -> changesByStepIndex.putAll(table.getRowCountChanges()));
        return history.getWrites().stream()
                .map(write -> write.rowCount() + changesByStepIndex.getOrDefault(write.stepIndex(), 0L))
                .toList();
    }

    private CommitOutcome getRecordedOutcome(PinnedCut freshCut, int reportedWriteCount) {
        Map<Long, Boolean> resultsByTableId = new HashMap<>();
        return history.getRecordedOutcome(
                freshCut.getCatalog(),
                reportedWriteCount,
                table -> resultsByTableId.computeIfAbsent(
                        table.id(), tableId -> buffer.areKeysStored(tableId, freshCut)));
    }

    private CommitOutcome runAtFreshCut(Function<PinnedCut, CommitOutcome> getOutcome) {
        try (PinnedCut freshCut = context.getCuts().resolveFreshCut()) {
            terms.checkCatalog(freshCut.getCatalog());
            return getOutcome.apply(freshCut);
        }
    }
}
