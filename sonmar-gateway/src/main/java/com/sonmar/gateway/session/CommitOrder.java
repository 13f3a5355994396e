package com.sonmar.gateway.session;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.gateway.schema.CopiedTableGuard;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.metadata.Catalog;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Commits a transaction that has DDL. A step of DDL that drops, truncates or changes the columns of a table
 * that the transaction has read follows all earlier writes. A write follows the steps that gave its table its layout. Within those
 * rules the DDL is one change of the catalog, before all writes but those to new tables, which thus appear whole.
 */
final class CommitOrder {
    private final PendingSchemaChanges schemaChanges;
    private final CopiedTableGuard guard;
    private final List<Segment> segments = new ArrayList<>();
    private final Set<Long> readTableIds = new HashSet<>();

    /** By table ID, the first cut at which a write or a query scanned it. The client may have copied a query's rows. */
    private final Map<Long, Cut> copyCuts = new HashMap<>();

    /** By table ID, the columns whose values a query or a write has used. */
    private final SetMultimap<Long, Integer> usedColumnIds = HashMultimap.create();

    /** By ID, the tables that have taken the name of a retried write's source since its first attempt. Nothing has read their rows. */
    private final Map<Long, String> uncopiedTableNames = new HashMap<>();

    /** The writes from {@code writeMarker} on that follow {@code stepCount} steps of DDL. */
    private record Segment(int stepCount, int writeMarker, Set<Long> writtenTableIds) {}

    CommitOrder(PendingSchemaChanges schemaChanges, CopiedTableGuard guard) {
        this.guard = guard;
        this.schemaChanges = schemaChanges;
    }

    void recordCopy(PlanNode.Scan scan, Cut cut) {
        recordScan(scan);
        copyCuts.merge(scan.table().id(), cut, CommitOrder::selectEarlierCut);
    }

    void recordReplacedSources(WriteCommand command, Catalog current) {
        for (TableDefinition source : command.listSourceTables()) {
            current.findTable(source.name())
                    .map(entry -> entry.definition().id())
                    .filter(tableId -> tableId != source.id())
                    .ifPresent(tableId -> uncopiedTableNames.put(tableId, source.name()));
        }
    }

    /** Throws 0A000 if the table, whose rows the transaction changes or removes, has replaced one that it has copied. */
    void checkTableCopied(long tableId) {
        if (uncopiedTableNames.get(tableId) instanceof String name) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "table \"%s\" was replaced since an earlier attempt copied it, so this retry could remove rows that were not copied; check the table, and run the transaction with new keys",
                    name);
        }
    }

    /** Call it before {@code command} is added to {@code writes}. */
    void recordWrite(WriteTransaction writes, WriteCommand command) {
        long tableId = command.table().id();
        if (command.readsTargetRows()) {
            readTableIds.add(tableId);
        }
        int stepCount = schemaChanges.getStepCount();
        if (segments.isEmpty() || segments.getLast().stepCount() != stepCount) {
            segments.add(new Segment(stepCount, writes.createSavepoint(), new HashSet<>()));
        }
        segments.getLast().writtenTableIds().add(tableId);
    }

    void rollBackTo(int writeMarker) {
        segments.removeIf(segment -> segment.writeMarker() >= writeMarker);
    }

    void clear() {
        segments.clear();
        readTableIds.clear();
        copyCuts.clear();
        usedColumnIds.clear();
        uncopiedTableNames.clear();
    }

    void commitSchemaChanges() {
        int stepCount = schemaChanges.getStepCount();
        try (CopiedTableGuard.HeldLocks locks = guard.new HeldLocks()) {
            guard.lockUnchangedTables(takeEmptiedTableCuts(stepCount), _ -> 0, locks);
            guard.lockUnchangedTables(findDroppedColumnCuts(stepCount), _ -> 0, locks);
            schemaChanges.commitSteps(stepCount, false, locks);
        }
    }

    void commitAll(WriteTransaction writes) {
        int totalStepCount = schemaChanges.getStepCount();
        int endMarker = writes.createSavepoint();
        boolean hasVisibleChange = false;
        schemaChanges.checkChanges();
        uncopiedTableNames.keySet().stream()
                .filter(tableId -> schemaChanges.emptiesTable(totalStepCount, tableId))
                .forEach(this::checkTableCopied);
        writes.skipAppliedWrites(tableId -> schemaChanges.emptiesTable(totalStepCount, tableId)
                || schemaChanges.dropsColumn(totalStepCount, tableId, usedColumnIds.get(tableId)));
        // A table's own writes precede its lock, so a conflict that is only found then leaves them committed.
        guard.checkUnchangedTables(findDroppedColumnCuts(totalStepCount), _ -> 0);
        try {
            for (int start = 0; schemaChanges.getStepCount() > 0; ) {
                int committedStepCount = totalStepCount - schemaChanges.getStepCount();
                int requiredEnd = findRequiredEnd(committedStepCount);
                int end = start;
                while (end < segments.size()
                        && (end < requiredEnd || isStaged(segments.get(end)))
                        && !needsSteps(segments.get(end), committedStepCount)) {
                    end++;
                }
                int stepCount =
                        (end < requiredEnd ? segments.get(end).stepCount() : totalStepCount) - committedStepCount;
                // Writers need not wait for rows that stay invisible if the check fails.
                int visibleStart = start;
                while (visibleStart < end && isStaged(segments.get(visibleStart))) {
                    visibleStart++;
                }
                writes.commitUpTo(getWriteMarker(visibleStart, endMarker));
                try (CopiedTableGuard.HeldLocks locks = guard.new HeldLocks()) {
                    guard.lockUnchangedTables(takeEmptiedTableCuts(stepCount), writes::getAppendedRowCount, locks);
                    writes.commitUpTo(getWriteMarker(end, endMarker));
                    hasVisibleChange |= visibleStart < end;
                    guard.lockUnchangedTables(findDroppedColumnCuts(stepCount), writes::getAppendedRowCount, locks);
                    schemaChanges.commitSteps(stepCount, true, locks);
                }
                hasVisibleChange = true;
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

    private void recordScan(PlanNode.Scan scan) {
        readTableIds.add(scan.table().id());
        scan.columns().stream()
                .filter(column -> column >= 0)
                .forEach(column -> usedColumnIds.put(
                        scan.table().id(), scan.table().columns().get(column).id()));
    }

    /** Removes and returns the cuts of the tables that were read, and that the next {@code stepCount} steps drop or truncate. */
    private Map<Long, Cut> takeEmptiedTableCuts(int stepCount) {
        Map<Long, Cut> readCuts = findReadCuts(tableId -> schemaChanges.emptiesTable(stepCount, tableId));
        copyCuts.keySet().removeAll(readCuts.keySet());
        return readCuts;
    }

    /** Returns the cuts of the tables from which the next {@code stepCount} steps drop a column that was used. */
    private Map<Long, Cut> findDroppedColumnCuts(int stepCount) {
        return findReadCuts(tableId -> schemaChanges.dropsColumn(stepCount, tableId, usedColumnIds.get(tableId)));
    }

    private Map<Long, Cut> findReadCuts(LongPredicate isSelected) {
        Map<Long, Cut> readCuts = new TreeMap<>(copyCuts);
        readCuts.keySet().removeIf(tableId -> !isSelected.test(tableId));
        return readCuts;
    }

    private static Cut selectEarlierCut(Cut first, Cut second) {
        boolean isFirstEarlier = first.catalogVersion() < second.catalogVersion()
                || Streams.zip(first.positions().stream(), second.positions().stream(), Long::compare)
                        .anyMatch(order -> order < 0);
        return isFirstEarlier ? first : second;
    }

    /** Returns the number of segments that precede an uncommitted step which changes the layout of a table that was read. */
    private int findRequiredEnd(int committedStepCount) {
        int lastStepIndex = committedStepCount + schemaChanges.findLastLayoutChange(readTableIds);
        return (int) segments.stream()
                .filter(segment -> lastStepIndex >= committedStepCount && segment.stepCount() <= lastStepIndex)
                .count();
    }

    private boolean needsSteps(Segment segment, int committedStepCount) {
        int firstStepIndex = schemaChanges.findFirstLayoutChange(segment.writtenTableIds());
        return firstStepIndex >= 0 && committedStepCount + firstStepIndex < segment.stepCount();
    }

    private boolean isStaged(Segment segment) {
        return schemaChanges.areStagingTables(segment.writtenTableIds());
    }
}
