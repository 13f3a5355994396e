package com.sonmar.dispatch;

import java.util.function.LongSupplier;

/** Limits hedges to a tenth of the calls, and allows none below 100 calls a second. Thread-safe. */
final class HedgeBudget {
    private static final double TOKENS_PER_CALL = 0.1;
    private static final double LEAKED_TOKENS_PER_NANOSECOND = 10e-9;
    private static final int MAX_TOKEN_COUNT = 256;

    private final LongSupplier nanoClock;
    private double tokenCount;
    private long lastCallNanos;

    HedgeBudget(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        lastCallNanos = nanoClock.getAsLong();
    }

    /** Returns whether a hedge could start now. */
    synchronized boolean recordCalls(int callCount) {
        long nowNanos = nanoClock.getAsLong();
        tokenCount = Math.clamp(
                tokenCount + TOKENS_PER_CALL * callCount - LEAKED_TOKENS_PER_NANOSECOND * (nowNanos - lastCallNanos),
                0,
                MAX_TOKEN_COUNT);
        lastCallNanos = nowNanos;
        return tokenCount >= 1;
    }

    synchronized boolean tryStartHedge() {
        boolean hasToken = tokenCount >= 1;
        if (hasToken) {
            tokenCount--;
        }
        return hasToken;
    }
}
