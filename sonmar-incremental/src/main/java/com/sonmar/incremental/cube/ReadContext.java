package com.sonmar.incremental.cube;

import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.feed.OutdatedCuts;
import com.sonmar.incremental.feed.TableFeed;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.time.Slice;
import com.sonmar.incremental.time.SliceLevels;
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
        TableSource source,
        TableFeed feed,
        Version version,
        @Nullable Version scanVersion,
        long headTime) {
    /** Queries in flight have slightly older cuts, and can use a node only if it starts at or before them. */
    private static final long SCAN_VERSION_AGE_NANOS = Duration.ofMillis(300).toNanos();

    static ReadContext create(TableSource source, TableFeed feed, Version version, long nowMicros) {
        Predicate<Version> isScannable = candidate -> candidate.getNumber() <= version.getNumber()
                && Version.isAtOrBefore(source.getCoveredPositions(), candidate.getPositions());
        Version older =
                feed.findVersion(isScannable.and(candidate -> candidate.getAgeNanos() > SCAN_VERSION_AGE_NANOS));
        return new ReadContext(
                source,
                feed,
                version,
                older != null ? older : isScannable.test(version) ? version : null,
                feed.getHeadTime(nowMicros));
    }

    Version getScanVersion() {
        if (scanVersion == null) {
            throw OutdatedCuts.createError("the snapshot covers more than version " + version.getNumber());
        }
        return scanVersion;
    }

    Slice getHeadSlice() {
        return Slice.enclose(headTime, SliceLevels.HEAD_LENGTH);
    }

    /** Returns whether {@code slice} includes the rows that are arriving now, or ends just before them. */
    boolean isLive(Slice slice) {
        Slice head = getHeadSlice();
        return slice.start() < head.end() && slice.end() >= head.start() - SliceLevels.HEAD_LENGTH;
    }
}
