package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.gateway.schema.CopiedTableGuard;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * Commits a transaction that has DDL. A step of DDL that drops, truncates or changes the columns of a table
 * that the transaction has read follows all earlier writes, and one that swaps a table in follows its load. A write follows the steps that gave its table its layout. Within those
 * rules the DDL is one change of the catalog, before all writes but those to new tables, which thus appear whole. Where it
 * must be split, the steps that a load needs may precede an earlier DROP or RENAME.
 */
final class CommitOrder {
    private final PendingSchemaChanges schemaChanges;
    private final CopiedTableGuard guard;
    private final TableReads reads;
    private final TableRemovals removals;
    private final List<Segment> segments = new ArrayList<>();

    /** The tables of the writes that depend on their target's rows. */
    private final Set<Long> readTargetIds = new HashSet<>();

    /** The writes from {@code writeMarker} on that follow {@code stepCount} steps of DDL. Either all or none of their tables were new. */
    private record Segment(int stepCount, int writeMarker, Set<Long> writtenTableIds, boolean hasNewTables) {}

    CommitOrder(PendingSchemaChanges schemaChanges, CopiedTableGuard guard, TableReads reads, TableRemovals removals) {
        this.guard = guard;
        this.schemaChanges = schemaChanges;
        this.reads = reads;
        this.removals = removals;
    }

    /** Throws 0A000 if {@code command}, the last of {@code writes}, may change rows that an earlier attempt has not copied. */
    void checkRowsCopied(WriteTransaction writes, WriteCommand command, long rowCount) {
        if (rowCount > 0 && reads.isUnprotected(command.table().id()) && MessageCutGuard.replacesRows(command)) {
            checkTargetUnchanged(writes, command);
        }
    }

    /** Throws if another session has changed the table of {@code command}, the last of {@code writes}, since its first read. A retry keeps its first rows. */
    void checkTargetUnchanged(WriteTransaction writes, WriteCommand command) {
        long targetId = command.table().id();
        if (writes.findRetriedRowCount().isEmpty()) {
            guard.checkUnchangedTables(reads.findReads(tableId -> tableId == targetId), countOwnRows(writes));
        }
    }

    /** Call it before {@code command} is added to {@code writes}. */
    void recordWrite(WriteTransaction writes, WriteCommand command) {
        long tableId = command.table().id();
        if (command.readsTargetRows()) {
            readTargetIds.add(tableId);
        }
        int stepCount = schemaChanges.getStepCount();
        boolean isNewTable = stepCount > 0 && schemaChanges.areStagingTables(Set.of(tableId));
        if (segments.isEmpty()
                || segments.getLast().stepCount() != stepCount
                || segments.getLast().hasNewTables() != isNewTable) {
            segments.add(new Segment(stepCount, writes.createSavepoint(), new HashSet<>(), isNewTable));
        }
        segments.getLast().writtenTableIds().add(tableId);
    }

    void rollBackTo(int writeMarker) {
        segments.removeIf(segment -> segment.writeMarker() >= writeMarker);
    }

    void clear() {
        segments.clear();
        readTargetIds.clear();
    }

    void commitSchemaChanges() {
        int stepCount = schemaChanges.getStepCount();
        // Steps are replayed by name, so they must still find the tables that are checked.
        boolean needsSameTables =
                !removals.mergeInto(reads.findReads(this::isGuarded)).isEmpty();
        if (needsSameTables) {
            schemaChanges.checkChanges();
        }
        try (CopiedTableGuard.HeldLocks locks = guard.new HeldLocks(!reads.hasWrites())) {
            guard.lockUnchangedTables(
                    removals.mergeInto(reads.findReads(this::isEmptied)), reads::getAppendedRowCount, locks);
            commitSteps(stepCount, needsSameTables, reads::getAppendedRowCount, locks);
        }
    }

    void commitAll(WriteTransaction writes) {
        int totalStepCount = schemaChanges.getStepCount();
        int endMarker = writes.createSavepoint();
        boolean hasVisibleChange = false;
        Set<Long> readTableIds = new HashSet<>(readTargetIds);
        readTableIds.addAll(reads.findReads(_ -> true).keySet());
        // A column that is dropped under a removal's lock counts as copied, and would refuse the table's own load.
        removals.mergeInto(Map.of()).keySet().stream()
                .filter(tableId -> schemaChanges.dropsAnyColumn(tableId::equals))
                .forEach(readTableIds::add);
        LongUnaryOperator ownRowCounts = countOwnRows(writes);
        schemaChanges.checkChanges();
        writes.allowRenames(schemaChanges.listRenamedTableIds());
        writes.skipAppliedWrites(this::losesRows);
        guard.checkUnchangedTables(removals.mergeInto(reads.findReads(this::isGuarded)), ownRowCounts);
        try (CopiedTableGuard.HeldLocks locks = guard.new HeldLocks(false)) {
            for (int start = 0; schemaChanges.getStepCount() > 0; ) {
                int committedStepCount = totalStepCount - schemaChanges.getStepCount();
                int requiredEnd = findRequiredEnd(committedStepCount, readTableIds);
                int end = start;
                while (end < segments.size()
                        && (end < requiredEnd || isStaged(segments.get(end)))
                        && !needsSteps(segments.get(end), committedStepCount)) {
                    end++;
                }
                int stepCount =
                        (end < requiredEnd ? segments.get(end).stepCount() : totalStepCount) - committedStepCount;
                boolean hasVisibleStep = true;
                if (end < requiredEnd) {
                    // An earlier DROP or RENAME follows the load if the steps that the load needs can precede it.
                    Set<Long> preparedTableIds = schemaChanges.listPreparedTableIds(
                            stepCount, segments.get(end).writtenTableIds());
                    int preparationCount = schemaChanges.movePreparationFirst(stepCount, preparedTableIds);
                    if (preparationCount > 0) {
                        stepCount = preparationCount;
                        hasVisibleStep = !schemaChanges.areStagingTables(preparedTableIds);
                    }
                }
                // Writers need not wait for rows that stay invisible if the check fails.
                int visibleStart = start;
                while (visibleStart < end && isStaged(segments.get(visibleStart))) {
                    visibleStart++;
                }
                writes.commitUpTo(getWriteMarker(visibleStart, endMarker));
                if (!hasVisibleChange && (hasVisibleStep || visibleStart < end)) {
                    guard.lockUnchangedTables(
                            removals.mergeInto(reads.findReads(tableId -> isEmptied(tableId)
                                    || (isReplaced(schemaChanges.getStepCount(), tableId)
                                            && !writes.hasWrites(tableId)))),
                            ownRowCounts,
                            locks);
                }
                writes.commitUpTo(getWriteMarker(end, endMarker));
                hasVisibleChange |= visibleStart < end;
                commitSteps(stepCount, true, ownRowCounts, locks);
                hasVisibleChange |= hasVisibleStep;
                start = end;
            }
            writes.commitReportedCounts();
        } catch (SonmarException e) {
            if (!hasVisibleChange || e.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                throw e;
            }
            throw new SonmarException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the transaction is committed in part: %s (SQLSTATE %s)"
                            .formatted(e.getMessage(), e.getState().getCode()),
                    e);
        }
    }

    private int getWriteMarker(int segmentIndex, int endMarker) {
        return segmentIndex < segments.size() ? segments.get(segmentIndex).writeMarker() : endMarker;
    }

    /** Locks the other tables that lose a column or a name. The transaction's own writes to them must precede the lock. */
    private void commitSteps(
            int stepCount, boolean needsSameTables, LongUnaryOperator ownRowCounts, CopiedTableGuard.HeldLocks locks) {
        guard.lockUnchangedTables(
                reads.findReads(tableId -> (dropsUsedColumn(stepCount, tableId) || isReplaced(stepCount, tableId))
                        && !isEmptied(tableId)
                        && !locks.hasLock(tableId)),
                ownRowCounts,
                locks);
        reads.removeTables(tableId -> schemaChanges.emptiesTable(stepCount, tableId));
        schemaChanges.commitSteps(stepCount, needsSameTables, locks);
    }

    private LongUnaryOperator countOwnRows(WriteTransaction writes) {
        return tableId -> reads.getAppendedRowCount(tableId) + writes.getAppendedRowCount(tableId);
    }

    /** Returns whether an uncommitted step removes the table's rows, or values that were used. */
    private boolean losesRows(long tableId) {
        return isEmptied(tableId) || dropsUsedColumn(schemaChanges.getStepCount(), tableId);
    }

    /** Returns whether a concurrent write would be missing from what the transaction has read and then removes or replaces. */
    private boolean isGuarded(long tableId) {
        return losesRows(tableId) || isReplaced(schemaChanges.getStepCount(), tableId);
    }

    private boolean isReplaced(int stepCount, long tableId) {
        return schemaChanges.replacesName(stepCount, tableId, reads.getUsedColumnIds(tableId));
    }

    private boolean isEmptied(long tableId) {
        return schemaChanges.emptiesTable(schemaChanges.getStepCount(), tableId);
    }

    private boolean dropsUsedColumn(int stepCount, long tableId) {
        return schemaChanges.dropsColumn(stepCount, tableId, reads.getUsedColumnIds(tableId));
    }

    /** Returns the number of segments that precede an uncommitted step which changes the layout of a table that was read, or publishes a table that they load. */
    private int findRequiredEnd(int committedStepCount, Set<Long> readTableIds) {
        int lastStepIndex = committedStepCount + schemaChanges.findLastLayoutChange(readTableIds);
        int end = segments.size();
        while (end > 0
                && (lastStepIndex < committedStepCount || segments.get(end - 1).stepCount() > lastStepIndex)
                && !isPublished(segments.get(end - 1), committedStepCount)) {
            end--;
        }
        return end;
    }

    /** A new table or a replacement appears with its rows, also with those that were written after it got its name. */
    private boolean isPublished(Segment segment, int committedStepCount) {
        int startIndex = isStaged(segment) ? 0 : Math.max(0, segment.stepCount() - committedStepCount);
        return schemaChanges.publishesAnyTable(startIndex, segment.writtenTableIds())
                || segment.writtenTableIds().stream().anyMatch(schemaChanges::isReplacement);
    }

    private boolean needsSteps(Segment segment, int committedStepCount) {
        int firstStepIndex = schemaChanges.findFirstLayoutChange(segment.writtenTableIds());
        return firstStepIndex >= 0 && committedStepCount + firstStepIndex < segment.stepCount();
    }

    private boolean isStaged(Segment segment) {
        return schemaChanges.areStagingTables(segment.writtenTableIds());
    }
}
