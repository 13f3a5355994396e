package com.sonmar.gateway.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.gateway.GatewaySettings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the excess of interactive queries: those whose shape has been fast, or whose clients have timed out in the queue. {@link LateQueries}
 * refuses the shapes that the cluster does not serve in time. While the {@link OverloadDetector} reports an overload, only as many of the others start
 * as end within a quarter of the overload's latency by Little's law, or more while most of them end sooner. Other queries wait in
 * {@link QueryAdmission} instead. Thread-safe.
 */
public final class LoadShedder {
    private static final long FAST_QUERY_NANOS = Duration.ofMillis(100).toNanos();

    /** A query that has run this long counts only against its own shape, or a few stalled shapes would displace all others. */
    private static final long LATE_QUERY_NANOS = Duration.ofSeconds(1).toNanos();

    /** A query that ends sooner is worth the work that it has done. */
    private static final long MIN_INTERRUPTED_QUERY_NANOS =
            Duration.ofSeconds(2).toNanos();

    /** A query that is canceled in the queue after this long has reached its client's timeout. */
    private static final long MIN_CLIENT_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int MIN_RUNNING_COUNT = 64;
    private static final int MAX_SHAPE_COUNT = 1 << 14;

    private final boolean isEnabled;
    private final double targetSeconds;
    private final Ticker clock;
    private final OverloadDetector detector;
    private final LateQueries lateQueries;
    private final SequencedSet<Ticket> runningTickets = new LinkedHashSet<>();
    private final SequencedSet<Ticket> lateTickets = new LinkedHashSet<>();

    /** By their hashes, in the order of their last use. */
    private final SequencedMap<Long, LateQueries.Shape> interactiveShapes = new LinkedHashMap<>(16, 0.75f, true);

    private int pendingCount;

    /** A zero {@code overloadLatency} refuses nothing. */
    public LoadShedder(Duration overloadLatency, Ticker clock) {
        this.clock = clock;
        isEnabled = overloadLatency.isPositive();
        targetSeconds = overloadLatency.toNanos() / 4e9;
        detector = new OverloadDetector(overloadLatency.toNanos(), clock.read());
        lateQueries = new LateQueries(clock.read());
    }

    private void addShape(long shapeHash, long firstSeenNanos) {
        interactiveShapes.computeIfAbsent(shapeHash, _ -> lateQueries.new Shape(firstSeenNanos));
        if (interactiveShapes.size() > MAX_SHAPE_COUNT) {
            interactiveShapes.pollFirstEntry();
        }
    }

    private void advanceTime(long nowNanos) {
        while (!runningTickets.isEmpty() && nowNanos - runningTickets.getFirst().startNanos > LATE_QUERY_NANOS) {
            addLateTicket(runningTickets.removeFirst());
        }
        detector.advanceTime(nowNanos, pendingCount);
        if (lateQueries.advanceTime(nowNanos)) {
            interruptLateQueries(nowNanos);
        }
    }

    private void addLateTicket(Ticket ticket) {
        lateTickets.add(ticket);
        requireNonNull(ticket.shape).addLateQueries(1);
    }

    /** The oldest queries are kept, since the others of their shapes mostly wait for the same steps. */
    private void interruptLateQueries(long nowNanos) {
        Multiset<LateQueries.Shape> keptShapes = HashMultiset.create();
        for (Ticket ticket : lateTickets) {
            LateQueries.Shape shape = requireNonNull(ticket.shape);
            if (nowNanos - ticket.startNanos > MIN_INTERRUPTED_QUERY_NANOS
                    && shape.refusesLateQuery(keptShapes.count(shape), keptShapes.size(), nowNanos)) {
                ticket.interruptQuery();
            } else {
                keptShapes.add(shape);
            }
        }
    }

    private void checkCapacity(LateQueries.Shape shape, long nowNanos) {
        advanceTime(nowNanos);
        if (shape.refusesArrival(nowNanos)) {
            throw createLateShapeRefusal();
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

    private static SonmarException createLateShapeRefusal() {
        return SqlState.INSUFFICIENT_RESOURCES.toException(
                "the cluster is overloaded, and queries of this shape take over %d ms; retry later",
                Duration.ofNanos(LATE_QUERY_NANOS).toMillis());
    }

    /** The current query of one session. */
    final class Ticket {
        private long startNanos;

        /** Null unless an interactive query has been admitted. */
        private LateQueries.@Nullable Shape shape;

        private @Nullable Thread interruptibleThread;
        private boolean isInterrupted;

        /** Throws SQLSTATE 53000 to refuse the query. A call for a query that has been admitted does nothing. */
        void startQuery(long shapeHash) {
            if (shape != null || !isEnabled) {
                return;
            }
            synchronized (LoadShedder.this) {
                startNanos = clock.read();
                if (interactiveShapes.get(shapeHash) instanceof LateQueries.Shape known) {
                    checkCapacity(known, startNanos);
                    shape = known;
                    pendingCount++;
                    if (known.isStarved()) {
                        addLateTicket(this);
                    } else {
                        runningTickets.add(this);
                    }
                }
            }
        }

        /** Runs {@code query}, which ends with SQLSTATE 53000 if the gateway refuses it meanwhile. */
        <T> T runInterruptibly(Supplier<T> query) {
            setInterruptibleThread(Thread.currentThread());
            try {
                return query.get();
            } catch (SonmarException e) {
                throw setInterruptibleThread(null) && e.getState() == SqlState.QUERY_CANCELED
                        ? createLateShapeRefusal()
                        : e;
            } finally {
                setInterruptibleThread(null);
            }
        }

        /** Returns whether the gateway has interrupted the current thread since the last call, and clears that interrupt. */
        private synchronized boolean setInterruptibleThread(@Nullable Thread thread) {
            boolean wasInterrupted = isInterrupted;
            if (wasInterrupted) {
                Thread.interrupted();
            }
            isInterrupted = false;
            interruptibleThread = thread;
            return wasInterrupted;
        }

        private synchronized void interruptQuery() {
            if (interruptibleThread != null) {
                isInterrupted = true;
                interruptibleThread.interrupt();
            }
        }

        void awaitPermit(QueryAdmission.Permit permit) {
            try {
                permit.waitUntilGranted();
            } catch (SonmarException e) {
                if (e.getState() == SqlState.QUERY_CANCELED) {
                    recordQueueCancellation(permit.getShapeHash());
                }
                throw e;
            }
        }

        void recordQueueCancellation(long shapeHash) {
            synchronized (LoadShedder.this) {
                if (isEnabled && clock.read() - startNanos >= MIN_CLIENT_TIMEOUT_NANOS) {
                    addShape(shapeHash, startNanos);
                }
            }
        }

        void recordSuccess(long shapeHash) {
            if (!isEnabled) {
                return;
            }
            synchronized (LoadShedder.this) {
                long nowNanos = clock.read();
                if (shape instanceof LateQueries.Shape answered) {
                    advanceTime(nowNanos);
                    detector.recordAnswer(nowNanos - startNanos);
                    answered.recordAnswer(nowNanos - startNanos <= LATE_QUERY_NANOS);
                } else if (nowNanos - startNanos < FAST_QUERY_NANOS) {
                    addShape(shapeHash, startNanos);
                }
                endQuery();
            }
        }

        /** Ends a query that has scanned no table. Monitoring must work during an overload, so its shape is not refused. */
        void recordSystemQuery(long shapeHash) {
            if (shape != null) {
                synchronized (LoadShedder.this) {
                    interactiveShapes.remove(shapeHash);
                }
                endQuery();
            }
        }

        void endQuery() {
            if (shape instanceof LateQueries.Shape ended) {
                synchronized (LoadShedder.this) {
                    shape = null;
                    pendingCount--;
                    if (!runningTickets.remove(this) && lateTickets.remove(this)) {
                        ended.addLateQueries(-1);
                    }
                }
            }
        }
    }
}
