package com.sonmar.gateway.session;

import com.google.common.base.Ticker;
import com.sonmar.common.error.SqlState;
import com.sonmar.gateway.GatewaySettings;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Refuses the excess of normally fast queries while the {@link OverloadDetector} reports an overload. The others start at once, as many
 * as end within a quarter of the overload's latency by Little's law, or more while most of them end sooner. Slow queries wait in {@link QueryAdmission} instead. Thread-safe.
 */
public final class LoadShedder {
    private static final long FAST_QUERY_NANOS = Duration.ofMillis(100).toNanos();

    /** A query that has run this long stops counting, or a few stalled shapes would displace all others. */
    private static final long STALLED_QUERY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int MIN_RUNNING_COUNT = 64;
    private static final int SHAPE_TABLE_SIZE = 1 << 16;

    private final boolean isEnabled;
    private final double targetSeconds;
    private final Ticker clock;
    private final OverloadDetector detector;
    private final SequencedSet<Ticket> runningTickets = new LinkedHashSet<>();

    /** A direct-mapped table of the shapes that have been fast. */
    private final long[] fastShapes = new long[SHAPE_TABLE_SIZE];

    private int pendingCount;

    /** A zero {@code overloadLatency} refuses nothing. */
    public LoadShedder(Duration overloadLatency, Ticker clock) {
        this.clock = clock;
        isEnabled = overloadLatency.isPositive();
        targetSeconds = overloadLatency.toNanos() / 4e9;
        detector = new OverloadDetector(overloadLatency.toNanos(), clock.read());
    }

    private static int getShapeIndex(long shapeHash) {
        return Math.floorMod(Long.hashCode(shapeHash), SHAPE_TABLE_SIZE);
    }

    private void checkCapacity(long nowNanos) {
        detector.advanceTime(nowNanos, pendingCount);
        while (!runningTickets.isEmpty() && nowNanos - runningTickets.getFirst().startNanos > STALLED_QUERY_NANOS) {
            runningTickets.removeFirst();
        }
        if (detector.isOverloaded()
                && runningTickets.size()
                        >= (MIN_RUNNING_COUNT + targetSeconds * detector.getAnswersPerSecond())
                                * detector.getLimitFactor()) {
            detector.recordRefusal();
            throw SqlState.INSUFFICIENT_RESOURCES.toException(
                    "the gateway is overloaded (%s) and runs %d queries already; retry later",
                    GatewaySettings.OVERLOAD_LATENCY.key(), runningTickets.size());
        }
    }

    /** The current query of one session. */
    final class Ticket {
        private long startNanos;
        private boolean isCounted;

        /** Throws SQLSTATE 53000 to refuse the query. A call for a query that has been admitted does nothing. */
        void startQuery(long shapeHash) {
            if (isCounted || !isEnabled) {
                return;
            }
            synchronized (LoadShedder.this) {
                startNanos = clock.read();
                if (fastShapes[getShapeIndex(shapeHash)] == shapeHash) {
                    checkCapacity(startNanos);
                    isCounted = true;
                    pendingCount++;
                    runningTickets.add(this);
                }
            }
        }

        void recordSuccess(long shapeHash) {
            synchronized (LoadShedder.this) {
                long nowNanos = clock.read();
                if (isCounted) {
                    detector.advanceTime(nowNanos, pendingCount);
                    detector.recordAnswer(nowNanos - startNanos);
                } else if (nowNanos - startNanos < FAST_QUERY_NANOS) {
                    fastShapes[getShapeIndex(shapeHash)] = shapeHash;
                }
                endQuery();
            }
        }

        void endQuery() {
            if (isCounted) {
                synchronized (LoadShedder.this) {
                    isCounted = false;
                    pendingCount--;
                    runningTickets.remove(this);
                }
            }
        }
    }
}
