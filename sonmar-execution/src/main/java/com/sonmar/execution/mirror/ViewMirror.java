package com.sonmar.execution.mirror;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.ChangeCursor;
import com.sonmar.execution.aggregate.GroupChanges;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A gateway's copy of a view's groups, which the view's {@link GroupChanges} keep current. It keeps its recent versions, so
 * that queries at different cuts can share it. Its rows are retractable states. Thread-safe.
 */
public final class ViewMirror {
    /** A mirror is volatile if it has changed twice within this period. */
    private static final Duration VOLATILE_PERIOD = Duration.ofMinutes(2);

    private final long id;
    private final RetractableAggregation aggregation;
    private final List<DataType> types;
    private final List<Expression> keys;
    private final int countColumn;
    private VersionedRows rows;
    private Version newest;
    /** True while {@link #rows} change, and for good if that has failed. */
    private boolean isInconsistent;

    private long lastChangeMicros;
    private long previousChangeMicros;

    /** The groups at one cursor. Its methods throw {@link ExpiredVersionException} once the mirror has dropped it. */
    public record Version(ViewMirror mirror, int number, ChangeCursor cursor, int rowCount) {
        public Batch filterRows(Expression predicate) {
            return mirror.readRows(number, rows -> rows.filterRows(number, predicate));
        }

        public Batch findRows(List<Expression> keys, Batch values) {
            return mirror.findRows(number, keys, values);
        }

        /** Returns the rows that only one of this version and the version {@code otherNumber} has. */
        public Batch findChangedRows(int otherNumber) {
            return mirror.readRows(Math.min(number, otherNumber), rows -> rows.findChangedRows(number, otherNumber));
        }
    }

    /** A query has read a version after many newer changes, or after a failed one. */
    public static final class ExpiredVersionException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    /** {@code groups} has all groups of the view. */
    ViewMirror(long id, RetractableAggregation aggregation, GroupChanges groups, String timeZone) {
        this.id = id;
        this.aggregation = aggregation;
        keys = ColumnMapping.createReferences(
                ColumnMapping.getTypes(aggregation.getOutput().groupKeys()), 0);
        countColumn = aggregation.getRowCountColumn();
        types = aggregation.getStateTypes();
        rows = new VersionedRows(types, EvaluationContext.withoutCut(timeZone), 0);
        rows.addRows(groups.states(), 0);
        newest = new Version(this, 0, groups.end(), rows.getLiveRowCount());
    }

    /** Returns a number that no other mirror of this gateway has. */
    public long getId() {
        return id;
    }

    /** Returns the aggregation whose states the rows are. Its time conditions may be those of an earlier refresh. */
    public RetractableAggregation getAggregation() {
        return aggregation;
    }

    public List<DataType> getTypes() {
        return types;
    }

    /** Returns the rows of the version {@code number} whose {@code rowKeys} equal a row of {@code values}. NULL equals NULL. */
    public Batch findRows(int number, List<Expression> rowKeys, Batch values) {
        return readRows(number, stored -> stored.findRows(number, rowKeys, values));
    }

    public synchronized boolean isVolatile(long nowMicros) {
        return previousChangeMicros != 0
                && nowMicros - previousChangeMicros < TimeUnit.MICROSECONDS.convert(VOLATILE_PERIOD);
    }

    /** Returns nothing if a failed change has made the mirror unusable. */
    synchronized Optional<Version> findNewestVersion() {
        return isInconsistent ? Optional.empty() : Optional.of(newest);
    }

    synchronized long getSizeInBytes() {
        return rows.getSizeInBytes();
    }

    /**
     * Returns the version that {@code changes} make of {@code start}. The replies to concurrent requests may come in any order.
     * A failure expires all versions.
     */
    synchronized Version applyChanges(Version start, GroupChanges changes, long nowMicros) {
        checkConsistent();
        if (changes.end().equals(newest.cursor) || changes.end().equals(start.cursor)) {
            return changes.end().equals(newest.cursor) ? newest : start;
        }
        int number = newest.number + 1;
        int sequence = newest.cursor.sequence();
        if (sequence < start.cursor.sequence() || sequence > changes.end().sequence()) {
            Batch differing = newest.findChangedRows(start.number);
            Batch restored = start.findRows(keys, getKeys(differing));
            isInconsistent = true;
            replaceGroups(differing, restored, number);
        }
        isInconsistent = true;
        long[] rowCounts = ((LongVector) changes.states().getColumn(countColumn)).values();
        int[] nonempty = IntStream.range(0, changes.states().rowCount())
                .filter(row -> rowCounts[row] != 0)
                .toArray();
        replaceGroups(changes.states(), changes.states().select(nonempty, nonempty.length), number);
        rows = rows.compactRows(number);
        newest = new Version(this, number, changes.end(), rows.getLiveRowCount());
        isInconsistent = false;
        previousChangeMicros = lastChangeMicros;
        lastChangeMicros = nowMicros;
        return newest;
    }

    private void replaceGroups(Batch removed, Batch added, int number) {
        rows.removeRows(rows.findRows(number, keys, getKeys(removed)), number);
        rows.addRows(added, number);
    }

    private Batch getKeys(Batch states) {
        return Batches.sliceColumns(states, 0, keys.size());
    }

    private void checkConsistent() {
        if (isInconsistent) {
            throw new ExpiredVersionException();
        }
    }

    private synchronized Batch readRows(int oldestNumber, Function<VersionedRows, int[]> selector) {
        checkConsistent();
        if (!rows.hasVersion(oldestNumber)) {
            throw new ExpiredVersionException();
        }
        return rows.selectRows(selector.apply(rows));
    }
}
