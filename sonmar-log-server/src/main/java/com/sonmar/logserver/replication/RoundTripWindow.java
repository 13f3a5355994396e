package com.sonmar.logserver.replication;

import java.util.Arrays;

/** The round-trip times of the latest heartbeats to one peer, by the tick of their request. */
final class RoundTripWindow {
    private final long[] roundTripNanos;
    private long lastRequestTick;

    RoundTripWindow(int heartbeatCount) {
        roundTripNanos = new long[heartbeatCount];
    }

    /** A heartbeat counts as infinitely late until its reply. */
    void recordRequest(long tick) {
        lastRequestTick = tick;
        roundTripNanos[Math.floorMod(tick, roundTripNanos.length)] = Long.MAX_VALUE;
    }

    void recordReply(long requestTick, long elapsedNanos) {
        int index = Math.floorMod(requestTick, roundTripNanos.length);
        if (lastRequestTick - requestTick < roundTripNanos.length && roundTripNanos[index] == Long.MAX_VALUE) {
            roundTripNanos[index] = elapsedNanos;
        }
    }

    /** Discards all samples, also those of heartbeats that await their replies. */
    void clearSamples() {
        Arrays.fill(roundTripNanos, 0);
    }

    /** Returns the lower median. */
    long computeMedianNanos() {
        long[] sortedNanos = roundTripNanos.clone();
        Arrays.sort(sortedNanos);
        return sortedNanos[(sortedNanos.length - 1) / 2];
    }
}
