package com.sonmar.kafka.debezium.order;

import static java.util.Objects.requireNonNull;

import com.sonmar.kafka.debezium.decode.RowChange;
import com.sonmar.kafka.debezium.decode.SourcePosition;

/** Orders Debezium events by their positions in the database's log. The clocks of Kafka Connect and of the brokers are not used. */
public final class EventOrder {
    private EventOrder() {}

    /** Returns -1 if {@code left} is the earlier event, 1 if it is the later one, and 0 if their positions do not tell. */
    public static int compareEvents(RowChange left, RowChange right) {
        SourcePosition leftPosition = left.position();
        SourcePosition rightPosition = right.position();
        if (leftPosition == null || rightPosition == null) {
            return 0;
        }
        int order = leftPosition.isCommittedBefore(rightPosition)
                ? -1
                : rightPosition.isCommittedBefore(leftPosition) ? 1 : 0;
        if (order == 0 && left.isRead() != right.isRead()) {
            return left.isRead() ? -compareWithRead(right, left) : compareWithRead(left, right);
        }
        order = order != 0 ? order : leftPosition.comparePosition(rightPosition);
        return hasReversedCommitTimes(left, right, order) ? 0 : order;
    }

    /** Returns whether two events of one key, which {@link #compareEvents} does not order, may be applied in either order. */
    static boolean areInterchangeable(RowChange left, RowChange right) {
        if (left.kind() != right.kind()) {
            return false;
        }
        if (left.kind() == RowChange.Kind.DELETE) {
            return true;
        }
        // The stream has every change after the position of a read.
        return left.position() instanceof SourcePosition leftPosition
                && right.position() instanceof SourcePosition rightPosition
                && leftPosition.comparePosition(rightPosition) == 0
                && (left.isRead() || leftPosition.identifiesChange());
    }

    /** Returns whether {@code change} is older than {@code previous}, which has a lower offset in the same partition. */
    static boolean isOlderThanPrevious(RowChange change, RowChange previous) {
        // A transaction can commit after a snapshot that has a higher position than its changes.
        if (change.isRead()
                || previous.isRead()
                || !(change.position() instanceof SourcePosition position)
                || !(previous.position() instanceof SourcePosition previousPosition)) {
            return false;
        }
        return position.hasLowerGlobalPosition(previousPosition)
                && position.isCertainlyBefore(previousPosition)
                && compareEvents(change, previous) < 0;
    }

    /** For a {@code change} that is not known to be committed before the position of {@code read}. */
    private static int compareWithRead(RowChange change, RowChange read) {
        SourcePosition readPosition = requireNonNull(read.position());
        // The stream that follows an initial snapshot can start below its position, and so can that of an earlier run.
        boolean isLater = readPosition.hasSequence()
                || requireNonNull(change.position()).comparePosition(readPosition) >= 0
                || (change.runHash() != 0 && change.runHash() == read.runHash());
        return isLater ? 1 : 0;
    }

    /** A database that was replaced has later commits at lower positions. */
    private static boolean hasReversedCommitTimes(RowChange left, RowChange right, int order) {
        return left.commitMillis() >= 0
                && right.commitMillis() >= 0
                && Long.compare(left.commitMillis(), right.commitMillis()) == -order;
    }
}
