package com.sonmar.logserver.staging;

import com.sonmar.log.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** When the parts of one data shard were staged, as far as this node has led it. It spans epochs, which may be shorter than the timeout. */
final class PartAges {
    private record EndSample(long nanos, long committedEnd) {}

    private final EventLoop loop;
    private final Duration stagingTimeout;
    private final Deque<EndSample> samples = new ArrayDeque<>();
    private long expiredEnd;

    PartAges(EventLoop loop, Duration stagingTimeout) {
        this.loop = loop;
        this.stagingTimeout = stagingTimeout;
    }

    /** Records the shard's current {@code committedEnd}, and returns the staging index before which all parts have timed out. */
    long advanceExpiredEnd(long committedEnd) {
        samples.add(new EndSample(loop.getNanos(), committedEnd));
        while (!samples.isEmpty() && loop.hasElapsed(samples.getFirst().nanos(), stagingTimeout)) {
            expiredEnd = samples.removeFirst().committedEnd();
        }
        return expiredEnd;
    }
}
