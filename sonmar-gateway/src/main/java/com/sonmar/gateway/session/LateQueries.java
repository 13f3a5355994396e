package com.sonmar.gateway.session;

import java.time.Duration;

/**
 * Decides which shapes a gateway refuses while the cluster lacks the capacity for some of them. Workers run the cheapest work first, so
 * the costliest shapes become late, and their queries would take all of the clients' connections. A limited number of them
 * keep running, as their views' catch-up, and a timely answer admits a shape again. See journal/backlog.md. Not thread-safe.
 */
final class LateQueries {
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    /** This many late queries take few connections. */
    private static final int MAX_LATE_COUNT = 64;

    /** A starved shape runs one query after this time even beyond {@link #MAX_LATE_COUNT}, since it may be cheaper than the others. */
    private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

    /** The backlog of a failover ends sooner. As many windows without a backlog end the overload. */
    private static final int MIN_CONGESTED_WINDOW_COUNT = 10;

    /** A backlog that is below this fraction of its peak is draining. */
    private static final double MIN_FRACTION_OF_PEAK = 0.9;

    private static final double PEAK_DECAY_FACTOR = 0.97;

    /** With fewer answers for each arrival, the queries wait for a node and not for CPU time. */
    private static final double MIN_ANSWERED_FRACTION = 0.25;

    /** Once the late queries hold all of the clients' connections, each answer causes one arrival. So the rate before the backlog counts too. */
    private static final double MIN_FRACTION_OF_CALM_RATE = 0.1;

    /** A newer shape may be part of a cold start, whose backlog ends by itself. */
    private static final long MIN_SHAPE_AGE_NANOS = Duration.ofMinutes(1).toNanos();

    private long windowStartNanos;
    private long windowIndex;
    private int arrivalCount;
    private int answerCount;
    private int refusalCount;
    private int lateCount;
    private double peakLateCount;
    private double calmArrivalRate;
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
        if (lateCount + refusalCount / windowCount < MAX_LATE_COUNT) {
            calmArrivalRate = Math.max(PEAK_DECAY_FACTOR * calmArrivalRate, (double) arrivalCount / windowCount);
            calmWindowCount = (int) Math.min(calmWindowCount + windowCount, MIN_CONGESTED_WINDOW_COUNT);
            if (calmWindowCount == MIN_CONGESTED_WINDOW_COUNT) {
                congestedWindowCount = 0;
                peakLateCount = 0;
            }
        } else {
            calmWindowCount = 0;
            peakLateCount = Math.max(PEAK_DECAY_FACTOR * peakLateCount, lateCount);
            if (lateCount >= MIN_FRACTION_OF_PEAK * peakLateCount
                    && answerCount > MIN_ANSWERED_FRACTION * arrivalCount
                    && answerCount > MIN_FRACTION_OF_CALM_RATE * calmArrivalRate) {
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
        private boolean isStarved;
        private long retryNanos;

        Shape(long firstSeenNanos) {
            this.firstSeenNanos = firstSeenNanos;
        }

        /** Counts an arrival, and returns whether it is refused. */
        boolean refusesArrival(long nowNanos) {
            arrivalCount++;
            return refusesQuery(shapeLateCount, isStarved && nowNanos - retryNanos < 0 ? lateCount : 0, nowNanos);
        }

        /** Returns whether a new query counts as late from its start. */
        boolean isStarved() {
            return isStarved && isOverloaded();
        }

        /** Returns whether a query that is far too late is refused, given the older ones of this shape and of all shapes that are kept. */
        boolean refusesLateQuery(int shapeKeptCount, int keptCount, long nowNanos) {
            isStarved = countRecentAnswers() == 0;
            retryNanos = nowNanos + RETRY_DELAY_NANOS;
            return refusesQuery(shapeKeptCount, isStarved ? keptCount : 0, nowNanos);
        }

        /** A shape may have a further late query for each timely answer a second. */
        private boolean refusesQuery(int ownLateCount, int competingCount, long nowNanos) {
            boolean isRefused = (ownLateCount > countRecentAnswers() || competingCount >= MAX_LATE_COUNT)
                    && isOverloaded()
                    && nowNanos - firstSeenNanos >= MIN_SHAPE_AGE_NANOS;
            refusalCount += isRefused ? 1 : 0;
            return isRefused;
        }

        void addLateQueries(int difference) {
            shapeLateCount += difference;
            lateCount += difference;
        }

        void recordAnswer(boolean isTimely) {
            answerCount++;
            if (isTimely) {
                isStarved = false;
                rotateAnswerCounts();
                currentAnswerCount++;
            }
        }

        private int countRecentAnswers() {
            rotateAnswerCounts();
            return Math.max(currentAnswerCount, previousAnswerCount);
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
