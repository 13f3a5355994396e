package com.sonmar.gateway.session;

import com.google.common.base.Ticker;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Queues queries while the cluster is overloaded, so that a backlog holds no cuts and puts no load on the workers. They start
 * in the order of their arrival, or are refused after {@link #MAX_WAIT_NANOS}. Thread-safe.
 *
 * <p>The limit on running queries is a minimum plus the number that ended within {@link #TARGET_LATENCY_NANOS}. By Little's
 * law it binds only if their mean latency exceeds that. Dashboards do not wait for analysts: a long query stops counting, and a
 * statement that was fast the last time starts at once. So does a new one, so that a cold cache can load all shapes in one scan.
 * The end of a fast statement makes room only for other fast ones, or the dashboards' rate would admit as many analysts.
 * Each shape also has a limit of its own, with a minimum of 1, within which it starts whatever the others do.
 */
public final class QueryAdmission {
    private static final long TARGET_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long FAST_QUERY_NANOS = Duration.ofMillis(100).toNanos();

    /** A query that has run this long marks its shape as slow, or an outage would let the shape's whole backlog start. */
    private static final long STALLED_QUERY_NANOS = Duration.ofSeconds(3).toNanos();

    private static final long LONG_QUERY_NANOS = Duration.ofSeconds(10).toNanos();

    /** A query that has waited this long is refused. */
    private static final long MAX_WAIT_NANOS = Duration.ofMinutes(1).toNanos();

    private static final long CHECK_INTERVAL_MILLIS = 500;
    private static final int SHAPE_TABLE_SIZE = 1 << 14;

    /** Each statement of a script hashes the script's text. */
    private static final int MAX_HASHED_LENGTH = 2000;

    private final int minLimit;
    private final Ticker clock;
    private final SequencedSet<Permit> runningPermits = new LinkedHashSet<>();
    private final SequencedSet<Permit> unstalledPermits = new LinkedHashSet<>();
    private final SequencedSet<Permit> normalQueue = new LinkedHashSet<>();

    /** Queries whose cuts expire while they wait. */
    private final SequencedSet<Permit> priorityQueue = new LinkedHashSet<>();

    private final Deque<End> recentEnds = new ArrayDeque<>();
    private final Map<Long, ShapeLoad> loadsByShape = new HashMap<>();
    private int bypassingCount;
    private int bypassedEndCount;

    /** A direct-mapped table of recent shapes, and of whether the last query of each was fast. */
    private final long[] shapeHashes = new long[SHAPE_TABLE_SIZE];

    private final BitSet fastShapes = new BitSet(SHAPE_TABLE_SIZE);

    private record End(long shapeHash, long nanos, boolean hasBypassed) {}

    /** The queries of one shape that count towards its limit, or wait. */
    private static final class ShapeLoad {
        private final SequencedSet<Permit> queue = new LinkedHashSet<>();
        private int runningCount;
        private int recentEndCount;
    }

    public QueryAdmission(int minLimit, Ticker clock) {
        this.minLimit = minLimit;
        this.clock = clock;
    }

    /** Returns a hash that ignores digits, and so most differences between literals. */
    static long hashShape(String sql) {
        long hash = 1;
        for (int index = 0; index < Math.min(sql.length(), MAX_HASHED_LENGTH); index++) {
            char character = sql.charAt(index);
            hash = character >= '0' && character <= '9' ? hash : 31 * hash + character;
        }
        return hash;
    }

    public synchronized int getQueuedCount() {
        return normalQueue.size() + priorityQueue.size();
    }

    /** Returns a permit that may not be granted yet. The caller closes it when the query has run or failed. */
    synchronized Permit requestPermit(long shapeHash, boolean hasFreshCut) {
        while (isFirstOlder(unstalledPermits, clock.read() - STALLED_QUERY_NANOS)) {
            fastShapes.clear(getShapeIndex(unstalledPermits.removeFirst().shapeHash));
        }
        int shapeIndex = getShapeIndex(shapeHash);
        boolean isRepeated = shapeHashes[shapeIndex] == shapeHash;
        if (!isRepeated) {
            shapeHashes[shapeIndex] = shapeHash;
            fastShapes.clear(shapeIndex);
        }
        Permit permit = new Permit(shapeHash, hasFreshCut ? normalQueue : priorityQueue);
        if (fastShapes.get(shapeIndex) || (!isRepeated && hasFreshCut)) {
            permit.hasBypassed = fastShapes.get(shapeIndex);
            permit.grant();
        } else {
            permit.queue.add(permit);
            getLoad(shapeHash).queue.add(permit);
            grantPermits(shapeHash);
        }
        return permit;
    }

    /** Grants what the limit of all queries allows, and then what that of {@code shapeHash} does. */
    private synchronized void grantPermits(long shapeHash) {
        long nowNanos = clock.read();
        while (!recentEnds.isEmpty() && nowNanos - recentEnds.getFirst().nanos > TARGET_LATENCY_NANOS) {
            End end = recentEnds.removeFirst();
            bypassedEndCount -= end.hasBypassed ? 1 : 0;
            getLoad(end.shapeHash).recentEndCount--;
            removeIfIdle(end.shapeHash);
        }
        while (isFirstOlder(runningPermits, nowNanos - LONG_QUERY_NANOS)) {
            runningPermits.getFirst().stopCounting();
        }
        for (SequencedSet<Permit> queue : List.of(priorityQueue, normalQueue)) {
            while (!queue.isEmpty()
                    && runningPermits.size() - recentEnds.size() + Math.max(0, bypassedEndCount - bypassingCount)
                            < minLimit) {
                queue.getFirst().grant();
            }
        }
        if (loadsByShape.get(shapeHash) instanceof ShapeLoad load) {
            while (!load.queue.isEmpty() && load.runningCount <= load.recentEndCount) {
                load.queue.getFirst().grant();
            }
            removeIfIdle(shapeHash);
        }
    }

    private ShapeLoad getLoad(long shapeHash) {
        return loadsByShape.computeIfAbsent(shapeHash, _ -> new ShapeLoad());
    }

    private void removeIfIdle(long shapeHash) {
        loadsByShape.computeIfPresent(
                shapeHash,
                (_, load) -> load.queue.isEmpty() && load.runningCount == 0 && load.recentEndCount == 0 ? null : load);
    }

    private static int getShapeIndex(long shapeHash) {
        return Math.floorMod(Long.hashCode(shapeHash), SHAPE_TABLE_SIZE);
    }

    private static boolean isFirstOlder(SequencedSet<Permit> permits, long nanos) {
        return !permits.isEmpty() && permits.getFirst().sinceNanos - nanos < 0;
    }

    /** One query's right to run. */
    final class Permit implements AutoCloseable {
        private final long shapeHash;
        private final SequencedSet<Permit> queue;
        private final CountDownLatch granted = new CountDownLatch(1);

        /** When it was requested, and then when it was granted. */
        private long sinceNanos = clock.read();

        /** Whether it started at once because its shape was fast. */
        private boolean hasBypassed;

        private Permit(long shapeHash, SequencedSet<Permit> queue) {
            this.shapeHash = shapeHash;
            this.queue = queue;
        }

        boolean isGranted() {
            return granted.getCount() == 0;
        }

        long getShapeHash() {
            return shapeHash;
        }

        /** Throws SQLSTATE 53000 after {@link #MAX_WAIT_NANOS}. */
        void waitUntilGranted() {
            try {
                while (!granted.await(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                    grantPermits(shapeHash);
                    checkWaitTime();
                }
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
        }

        private void checkWaitTime() {
            synchronized (QueryAdmission.this) {
                if (!isGranted() && clock.read() - sinceNanos > MAX_WAIT_NANOS) {
                    throw SqlState.INSUFFICIENT_RESOURCES.toException(
                            "the cluster is overloaded: the query did not start within %d s, and the gateway has %d queued queries; retry later",
                            Duration.ofNanos(MAX_WAIT_NANOS).toSeconds(), getQueuedCount());
                }
            }
        }

        /** A query that fails, often at once, says nothing about the cluster's throughput. */
        void recordSuccess() {
            synchronized (QueryAdmission.this) {
                long nowNanos = clock.read();
                shapeHashes[getShapeIndex(shapeHash)] = shapeHash;
                fastShapes.set(getShapeIndex(shapeHash), nowNanos - sinceNanos < FAST_QUERY_NANOS);
                recentEnds.add(new End(shapeHash, nowNanos, hasBypassed));
                bypassedEndCount += hasBypassed ? 1 : 0;
                getLoad(shapeHash).recentEndCount++;
            }
        }

        @Override
        public void close() {
            synchronized (QueryAdmission.this) {
                leaveQueues();
                stopCounting();
                unstalledPermits.remove(this);
                grantPermits(shapeHash);
            }
        }

        private void leaveQueues() {
            if (queue.remove(this)) {
                getLoad(shapeHash).queue.remove(this);
            }
        }

        private void stopCounting() {
            if (runningPermits.remove(this)) {
                bypassingCount -= hasBypassed ? 1 : 0;
                getLoad(shapeHash).runningCount--;
                removeIfIdle(shapeHash);
            }
        }

        private void grant() {
            leaveQueues();
            bypassingCount += hasBypassed ? 1 : 0;
            getLoad(shapeHash).runningCount++;
            sinceNanos = clock.read();
            runningPermits.add(this);
            unstalledPermits.add(this);
            granted.countDown();
        }
    }
}
