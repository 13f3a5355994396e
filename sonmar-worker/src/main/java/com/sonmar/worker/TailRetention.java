package com.sonmar.worker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides how much of one tail to keep after the archive has taken it over. A scan that has waited in a queue reads through an earlier
 * snapshot, and would make every worker read that snapshot's tail from the log again, at the same time. So the retention grows with the
 * delay of recent scans. See journal/resident-memory.md. Not thread-safe.
 */
final class TailRetention {
    private static final int MAX_EXTENSION_FACTOR = 8;
    private static final int DELAY_MARGIN_FACTOR = 2;
    private static final Duration DELAY_EXPIRY = Duration.ofMinutes(10);

    private final long minNanos;
    private final long maxNanos;

    /** A snapshot's coverage of the shard, and when this worker first saw it. */
    private record Coverage(long position, long seenNanos) {}

    /** Oldest first. The first one's successor may still be within the longest retention. */
    private final List<Coverage> coverages = new ArrayList<>();

    /** The longest recent time from a snapshot's replacement to a scan through it. */
    private long scanDelayNanos;

    private long delayRecordedNanos;

    TailRetention(Duration minRetention) {
        minNanos = minRetention.toNanos();
        maxNanos = minRetention.multipliedBy(MAX_EXTENSION_FACTOR).toNanos();
    }

    void recordCoverage(long position, long nowNanos) {
        if (coverages.isEmpty() || coverages.getLast().position != position) {
            coverages.add(new Coverage(position, nowNanos));
        }
    }

    /** A scan of a cut that the longest retention would not have served, such as a saved one, has no effect. */
    void recordScan(long startPosition, long nowNanos) {
        for (int index = 1; index < coverages.size(); index++) {
            long delayNanos = nowNanos - coverages.get(index).seenNanos;
            if (coverages.get(index - 1).position == startPosition
                    && delayNanos <= maxNanos
                    && delayNanos > getScanDelayNanos(nowNanos) / DELAY_MARGIN_FACTOR) {
                scanDelayNanos = Math.max(delayNanos, getScanDelayNanos(nowNanos));
                delayRecordedNanos = nowNanos;
            }
        }
    }

    /** Returns the position before which the tail may be freed; 0 if there is none yet. */
    long findTrimPosition(long nowNanos) {
        while (coverages.size() > 1 && nowNanos - coverages.get(1).seenNanos > maxNanos) {
            coverages.removeFirst();
        }
        long retentionNanos = Math.clamp(DELAY_MARGIN_FACTOR * getScanDelayNanos(nowNanos), minNanos, maxNanos);
        long position = 0;
        for (Coverage coverage : coverages) {
            if (nowNanos - coverage.seenNanos > retentionNanos) {
                position = coverage.position;
            }
        }
        return position;
    }

    private long getScanDelayNanos(long nowNanos) {
        return nowNanos - delayRecordedNanos > DELAY_EXPIRY.toNanos() ? 0 : scanDelayNanos;
    }
}
