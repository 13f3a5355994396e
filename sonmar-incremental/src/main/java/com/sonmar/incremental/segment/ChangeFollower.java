package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.incremental.request.Positions;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Reads a table's changes ahead of its requests. While requests are as frequent as commits, it reads each commit on arrival. Otherwise it
 * reads often enough that a request finds few unread rows. Used by one thread.
 */
final class ChangeFollower {
    /** A request reads about this many rows in a millisecond. */
    private static final int MAX_UNREAD_ROW_COUNT = Batch.TARGET_ROW_COUNT;
    /** Each read adds segments, which every refresh opens until they are merged. */
    private static final Duration MIN_ARRIVAL_INTERVAL = Duration.ofMillis(4);

    private static final Duration MIN_INTERVAL = Duration.ofMillis(25);
    private static final Duration MAX_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_CREDIT = 16;

    private final StoreSource source;
    private final ChangeLog changes;
    private final Supplier<Positions> committedPositions;
    private Duration interval = MIN_INTERVAL;
    private long creditedRequestCount;
    /** Each request pays for one read on arrival. */
    private long credit;

    ChangeFollower(SegmentStore store, Supplier<Positions> committedPositions) {
        source = store.getSource();
        changes = store.getChanges();
        this.committedPositions = committedPositions;
    }

    /** Waits until a read is due, and runs it. */
    void followLog() {
        long requestCount = changes.getRequestCount();
        credit = Math.min(MAX_CREDIT, credit + requestCount - creditedRequestCount);
        creditedRequestCount = requestCount;
        if (!awaitArrival()) {
            interval = readIfStale();
            return;
        }
        long startNanos = System.nanoTime();
        credit--;
        interval = MIN_INTERVAL;
        changes.readEntriesBefore(
                source.getContext().changes().findPolledCut().map(Positions::of).orElseGet(committedPositions));
        Duration pause = MIN_ARRIVAL_INTERVAL.minusNanos(System.nanoTime() - startNanos);
        if (pause.isPositive()) {
            Futures.sleep(pause);
        }
    }

    /** Returns false at the end of {@link #interval}. */
    private boolean awaitArrival() {
        if (credit == 0) {
            Futures.sleep(interval);
            return false;
        }
        return source.getContext()
                .changes()
                .awaitEntry(source.getTable().id(), changes.getEnd().toList(), interval);
    }

    /** Reads the new changes unless a request has just done so, and returns when to call it again. */
    private Duration readIfStale() {
        ChangeSet last = changes.getLastSet();
        long elapsedNanos = System.nanoTime() - last.createdNanos();
        if (elapsedNanos < MIN_INTERVAL.toNanos()) {
            return MIN_INTERVAL;
        }
        changes.readUpTo(committedPositions.get());
        ChangeSet newest = changes.getLastSet();
        long weight = newest.window().equals(last.window()) ? 0 : newest.getWeight();
        return Duration.ofNanos(Math.clamp(
                LongMath.saturatedMultiply(elapsedNanos / Math.max(1, weight), MAX_UNREAD_ROW_COUNT),
                MIN_INTERVAL.toNanos(),
                MAX_INTERVAL.toNanos()));
    }
}
