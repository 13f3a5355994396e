package com.sonmar.kafka;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Detects that the failures which a task retries without reporting them keep it at the same offsets. */
final class StallDetector {
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private @Nullable Map<Integer, Long> failedOffsets;
    private long firstFailureNanos;

    /** Returns whether an attempt has already failed at {@code offsets} more than {@link #TIMEOUT} before {@code nowNanos}. */
    boolean recordFailure(Map<Integer, Long> offsets, long nowNanos) {
        if (!offsets.equals(failedOffsets)) {
            failedOffsets = offsets;
            firstFailureNanos = nowNanos;
        }
        return nowNanos - firstFailureNanos > TIMEOUT.toNanos();
    }
}
