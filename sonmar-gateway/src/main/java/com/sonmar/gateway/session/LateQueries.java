package com.sonmar.gateway.session;

import java.time.Duration;

/**
 * Decides which shapes a gateway refuses while the cluster lacks the capacity for some of them. Workers run the cheapest work first, so
 * the costliest shapes become late, and their queries would take all of the clients' connections. One query of each such shape
 * keeps running, and its end admits the shape again. See journal/backlog.md. Not thread-safe.
 */
final class LateQueries {
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    /** Fewer late queries take few connections. */
    private static final int MIN_LATE_COUNT = 64;

    /** The backlog of a failover ends sooner. As many windows without a backlog end the overload. */
    private static final int MIN_CONGESTED_WINDOW_COUNT = 10;

    /** A backlog that is below this fraction of its peak is draining. */
    private static final double MIN_FRACTION_OF_PEAK = 0.9;

    private static final double PEAK_DECAY_FACTOR = 0.97;

    /** With fewer answers for each arrival, the queries wait for a node and not for CPU time. */
    private static final double MIN_ANSWERED_FRACTION = 0.25;

    /** A newer shape may be part of a cold start, whose backlog ends by itself. */
    private static final long MIN_SHAPE_AGE_NANOS = Duration.ofMinutes(1).toNanos();

    private long windowStartNanos;
    private long windowIndex;
    private int arrivalCount;
    private int answerCount;
    private int refusalCount;
    private int lateCount;
    private double peakLateCount;
    private int congestedWindowCount;
    private int calmWindowCount;

    LateQueries(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Returns whether a window has ended, and queries are refused in the next one. */
    boolean advanceTime(long nowNanos) {
        long windowCount = (nowNanos - windowStartNanos) / WINDOW_NANOS;
        if (windowCount == 0) {
            return false;
        }
        if (lateCount + refusalCount / windowCount < MIN_LATE_COUNT) {
            calmWindowCount = (int) Math.min(calmWindowCount + windowCount, MIN_CONGESTED_WINDOW_COUNT);
            if (calmWindowCount == MIN_CONGESTED_WINDOW_COUNT) {
                congestedWindowCount = 0;
                peakLateCount = 0;
            }
        } else {
            calmWindowCount = 0;
            peakLateCount = Math.max(PEAK_DECAY_FACTOR * peakLateCount, lateCount);
            if (lateCount >= MIN_FRACTION_OF_PEAK * peakLateCount
                    && answerCount > MIN_ANSWERED_FRACTION * arrivalCount) {
                congestedWindowCount = Math.min(congestedWindowCount + 1, MIN_CONGESTED_WINDOW_COUNT);
            }
        }
        windowStartNanos = nowNanos;
        windowIndex += windowCount;
        arrivalCount = 0;
        answerCount = 0;
        refusalCount = 0;
        return isOverloaded();
    }

    private boolean isOverloaded() {
        return congestedWindowCount == MIN_CONGESTED_WINDOW_COUNT && calmWindowCount == 0;
    }

    /** The queries of one statement shape. */
    final class Shape {
        private final long firstSeenNanos;
        private int shapeLateCount;
        private long lastAnswerWindowIndex;
        private int currentAnswerCount;
        private int previousAnswerCount;

        Shape(long firstSeenNanos) {
            this.firstSeenNanos = firstSeenNanos;
        }

        /** Counts an arrival, and returns whether it is refused. */
        boolean refusesArrival(long nowNanos) {
            arrivalCount++;
            return refusesQuery(shapeLateCount, nowNanos);
        }

        /** Returns whether a query is refused that has {@code olderLateCount} before it. A shape may have a late query for each answer a second. */
        boolean refusesQuery(int olderLateCount, long nowNanos) {
            rotateAnswerCounts();
            boolean isRefused = olderLateCount > Math.max(currentAnswerCount, previousAnswerCount)
                    && isOverloaded()
                    && nowNanos - firstSeenNanos >= MIN_SHAPE_AGE_NANOS;
            refusalCount += isRefused ? 1 : 0;
            return isRefused;
        }

        void addLateQueries(int difference) {
            shapeLateCount += difference;
            lateCount += difference;
        }

        void recordAnswer() {
            answerCount++;
            rotateAnswerCounts();
            currentAnswerCount++;
        }

        private void rotateAnswerCounts() {
            if (lastAnswerWindowIndex != windowIndex) {
                previousAnswerCount = lastAnswerWindowIndex == windowIndex - 1 ? currentAnswerCount : 0;
                currentAnswerCount = 0;
                lastAnswerWindowIndex = windowIndex;
            }
        }
    }
}
