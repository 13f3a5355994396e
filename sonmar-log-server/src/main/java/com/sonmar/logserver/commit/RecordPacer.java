package com.sonmar.logserver.commit;

import com.sonmar.log.protocol.Proposal;
import com.sonmar.log.runtime.EventLoop;
import java.time.Duration;

/**
 * Spaces the records of concurrent bulk commits. A record costs a sync on three nodes, and a message and a read of the changes on each
 * worker, whatever its size. A lone writer never waits, since no other commit could join its record.
 */
final class RecordPacer {
    private static final int MIN_BULK_PART_COUNT = 8;

    /** Records are spaced for this long after two commits have overlapped. */
    private static final Duration OVERLAP_PERIOD = Duration.ofMillis(100);

    private final EventLoop loop;
    private final Duration interval;
    private long appendNanos;
    private long overlapNanos;

    RecordPacer(EventLoop loop, Duration interval) {
        this.loop = loop;
        this.interval = interval;
        appendNanos = loop.getNanos() - interval.toNanos();
        overlapNanos = loop.getNanos() - OVERLAP_PERIOD.toNanos();
    }

    /** Other commits may have to wait for one with a condition or a barrier, so that is never delayed. */
    static boolean isBulk(Proposal proposal) {
        return proposal.parts().size() >= MIN_BULK_PART_COUNT
                && proposal.conditions().isEmpty()
                && proposal.barrier() == null;
    }

    /** Notes that a bulk commit has arrived while another commit was pending. */
    void recordOverlap() {
        overlapNanos = loop.getNanos();
    }

    void recordAppend() {
        appendNanos = loop.getNanos();
    }

    /** Returns the time until a record of bulk commits is due, which is not positive if it is due now. */
    Duration getDelay() {
        return loop.hasElapsed(overlapNanos, OVERLAP_PERIOD)
                ? Duration.ZERO
                : interval.minusNanos(loop.getNanos() - appendNanos);
    }
}
