package com.sonmar.incremental.cube;

import com.sonmar.common.error.SqlState;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.TableFeed;
import com.sonmar.incremental.feed.Version;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one query contributes to the nodes that it creates.
 *
 * @param version the newest version at or before the query's cut
 * @param scanVersion the version at which missing slices are scanned; null if the query's snapshot covers more than any
 * @param headTime about the time of the rows that are arriving now
 */
record ReadContext(
        TableSource source, Version version, @Nullable Version scanVersion, long headTime) {
    /** Queries in flight have slightly older cuts, and can use a node only if it starts at or before them. */
    private static final long SCAN_VERSION_AGE_NANOS = Duration.ofMillis(300).toNanos();

    static ReadContext create(TableSource source, TableFeed feed, Version version, long nowMicros) {
        Predicate<Version> isScannable = candidate -> candidate.getNumber() <= version.getNumber()
                && Version.isAtOrBefore(source.getCoveredPositions(), candidate.getPositions());
        Version older =
                feed.findVersion(isScannable.and(candidate -> candidate.getAgeNanos() > SCAN_VERSION_AGE_NANOS));
        return new ReadContext(
                source,
                version,
                older != null ? older : isScannable.test(version) ? version : null,
                Math.max(nowMicros, feed.getHeadTime()));
    }

    Version getScanVersion() {
        if (scanVersion == null) {
            throw SqlState.SNAPSHOT_TOO_OLD.toException(
                    "the snapshot covers more than version %d of the feed", version.getNumber());
        }
        return scanVersion;
    }
}
