package com.sonmar.gateway.session;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;

/**
 * Decides once a second, from the queries that are normally fast, whether a gateway is offered more than it can serve. Slow answers
 * alone do not show that: they also follow a cold start or a node's failure, whose backlogs end by themselves. Not thread-safe.
 */
final class OverloadDetector {
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int NORMAL_WINDOW_COUNT = 21;
    private static final int MIN_SURGE_WINDOW_COUNT = 2;
    private static final int MAX_SLOW_WINDOW_COUNT = 60;
    private static final int RECOVERY_WINDOW_COUNT = 2;
    private static final double MIN_REFUSED_FRACTION = 0.05;

    /** The loss of another gateway at most doubles the rate. */
    private static final double MIN_SURGE_FACTOR = 2.5;

    /** A rate this far above the normal one is the start of a load, whose views and code are cold. */
    private static final double MAX_SURGE_FACTOR = 30;

    private static final int MAX_LIMIT_FACTOR = 1 << 10;

    private final long slowNanos;
    private final Queue<Double> normalRates = EvictingQueue.create(NORMAL_WINDOW_COUNT);
    private Window window;
    private int slowWindowCount;
    private int recoveredWindowCount;
    private double congestedSeconds;
    private long congestedAnswerCount;
    private double answerRate;
    private boolean isOverloaded;
    private int limitFactor = 1;

    private static final class Window {
        private final long startNanos;
        private int answerCount;
        private int slowCount;
        private int fastCount;
        private int timelyCount;
        private int refusalCount;

        Window(long startNanos) {
            this.startNanos = startNanos;
        }

        boolean isSlow() {
            return 2 * slowCount > answerCount;
        }
    }

    OverloadDetector(long slowNanos, long nowNanos) {
        this.slowNanos = slowNanos;
        window = new Window(nowNanos);
        normalRates.addAll(Collections.nCopies(NORMAL_WINDOW_COUNT, 0.0));
    }

    void recordAnswer(long latencyNanos) {
        window.answerCount++;
        window.slowCount += latencyNanos > slowNanos ? 1 : 0;
        window.fastCount += latencyNanos < slowNanos / 4 ? 1 : 0;
        window.timelyCount += latencyNanos < slowNanos / 2 ? 1 : 0;
    }

    void recordRefusal() {
        window.refusalCount++;
    }

    boolean isOverloaded() {
        return isOverloaded;
    }

    /**
     * Returns by how much the limit on running queries is raised. Little's law gives the mean latency, which a few queries that
     * wait for a node can raise although the cluster is idle. So the limit doubles for as long as the median is low.
     */
    int getLimitFactor() {
        return limitFactor;
    }

    double getAnswersPerSecond() {
        return answerRate;
    }

    /** {@code pendingCount} queries have arrived and not ended. */
    void advanceTime(long nowNanos, int pendingCount) {
        double seconds = (double) (nowNanos - window.startNanos) / WINDOW_NANOS;
        if (seconds < 1) {
            return;
        }
        answerRate = window.answerCount / seconds;
        if (isOverloaded) {
            adjustLimit();
            recoveredWindowCount = window.refusalCount > MIN_REFUSED_FRACTION * window.answerCount
                    ? (int) seconds - 1
                    : recoveredWindowCount + (int) seconds;
            isOverloaded = recoveredWindowCount < RECOVERY_WINDOW_COUNT;
        } else if (window.isSlow() || pendingCount > window.answerCount) {
            // During a stall, the few queries that it spares are fast, but their rate is not the normal one.
            extendCongestion(seconds, pendingCount);
        } else if (isDrainingBacklog()) {
            slowWindowCount = 0;
            congestedSeconds += seconds;
            congestedAnswerCount += window.answerCount;
        } else {
            normalRates.addAll(Collections.nCopies((int) Math.min(seconds, NORMAL_WINDOW_COUNT), answerRate));
            slowWindowCount = 0;
            congestedSeconds = 0;
            congestedAnswerCount = 0;
        }
        window = new Window(nowNanos);
    }

    /** A backlog that has waited for the clients' connections may be answered fast, at a rate that would later count as a surge. */
    private boolean isDrainingBacklog() {
        double normalRate = Quantiles.median().compute(normalRates);
        return answerRate > normalRate && congestedAnswerCount < normalRate * congestedSeconds;
    }

    private void adjustLimit() {
        if (window.refusalCount > 0 && 2 * window.fastCount > window.answerCount) {
            limitFactor = Math.min(2 * limitFactor, MAX_LIMIT_FACTOR);
        } else if (2 * window.timelyCount < window.answerCount) {
            limitFactor = 1;
        }
    }

    /** The offered rate is a mean over the whole congestion, so the backlog of an outage does not raise it. */
    private void extendCongestion(double seconds, int pendingCount) {
        if (window.answerCount > 0) {
            slowWindowCount = window.isSlow() ? slowWindowCount + 1 : 0;
        }
        congestedSeconds += seconds;
        congestedAnswerCount += window.answerCount;
        double surgeFactor = (congestedAnswerCount + pendingCount)
                / congestedSeconds
                / Quantiles.median().compute(normalRates);
        recoveredWindowCount = 0;
        limitFactor = 1;
        isOverloaded = slowWindowCount
                >= (surgeFactor > MIN_SURGE_FACTOR && surgeFactor < MAX_SURGE_FACTOR
                        ? MIN_SURGE_WINDOW_COUNT
                        : MAX_SLOW_WINDOW_COUNT);
    }
}
