package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.ingest.WriteTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Commits a transaction that has both DDL and writes. A step of DDL that drops, truncates or changes the columns of a table
 * that the transaction has read follows all earlier writes. A write follows the steps that gave its table its layout. Within those
 * rules the DDL is one change of the catalog, before all writes but those to new tables, which thus appear whole.
 */
final class CommitOrder {
    private final PendingSchemaChanges schemaChanges;
    private final List<Segment> segments = new ArrayList<>();

    /** The writes from {@code writeMarker} on that follow {@code stepCount} steps of DDL. */
    private record Segment(int stepCount, int writeMarker, Set<Long> writtenTableIds) {}

    CommitOrder(PendingSchemaChanges schemaChanges) {
        this.schemaChanges = schemaChanges;
    }

    /** Call it before the write is added to {@code writes}. */
    void recordWrite(WriteTransaction writes, long tableId) {
        int stepCount = schemaChanges.getStepCount();
        if (segments.isEmpty() || segments.getLast().stepCount() != stepCount) {
            segments.add(new Segment(stepCount, writes.createSavepoint(), new HashSet<>()));
        }
        segments.getLast().writtenTableIds().add(tableId);
    }

    void rollBackTo(int writeMarker) {
        segments.removeIf(segment -> segment.writeMarker() >= writeMarker);
    }

    void commitAll(WriteTransaction writes, Set<Long> readTableIds) {
        int totalStepCount = schemaChanges.getStepCount();
        int endMarker = writes.createSavepoint();
        boolean hasVisibleChange = false;
        schemaChanges.checkChanges();
        try {
            for (int start = 0; schemaChanges.getStepCount() > 0; ) {
                int committedStepCount = totalStepCount - schemaChanges.getStepCount();
                int requiredEnd = findRequiredEnd(committedStepCount, readTableIds);
                int end = start;
                while (end < segments.size()
                        && (end < requiredEnd || isStaged(segments.get(end)))
                        && !needsSteps(segments.get(end), committedStepCount)) {
                    end++;
                }
                writes.commitUpTo(end < segments.size() ? segments.get(end).writeMarker() : endMarker);
                hasVisibleChange |= !segments.subList(start, end).stream().allMatch(this::isStaged);
                int stepEnd = end < requiredEnd ? segments.get(end).stepCount() : totalStepCount;
                schemaChanges.commitSteps(stepEnd - committedStepCount, true);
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

    /** Returns the number of segments that precede an uncommitted step which changes the layout of one of {@code readTableIds}. */
    private int findRequiredEnd(int committedStepCount, Set<Long> readTableIds) {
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
