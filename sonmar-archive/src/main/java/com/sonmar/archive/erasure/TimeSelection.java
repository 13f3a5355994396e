package com.sonmar.archive.erasure;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.LogCoverage;
import com.sonmar.common.schema.HiddenColumn;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * All rows of a cut within one range of times. It is valid for a later snapshot only if no import has added rows since.
 *
 * @param times starts at {@code Long.MIN_VALUE} if it includes NULL
 * @param endOffsets by bucket, an offset above those of these rows, and not above that of any later row
 * @param wholeFilePaths files of the cut's snapshot that have no other rows
 */
public record TimeSelection(IntegerRange times, long[] endOffsets, Set<String> wholeFilePaths, long rowCount)
        implements RowSelection {
    /** {@code snapshot} is that of the cut. */
    public static TimeSelection create(ArchiveSnapshot snapshot, IntegerRange times, long[] endOffsets, long rowCount) {
        boolean hasNulls = times.min() == Long.MIN_VALUE;
        return new TimeSelection(
                times,
                endOffsets,
                RowLocator.planFiles(snapshot, hasNulls ? null : times).stream()
                        .filter(file -> (hasNulls || file.day() != null)
                                && times.min() <= file.sortRange().min()
                                && file.sortRange().max() <= times.max())
                        .map(ArchiveFile::path)
                        .collect(Collectors.toUnmodifiableSet()),
                rowCount);
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public boolean isArchived(LogCoverage coverage) {
        return IntStream.range(0, endOffsets.length)
                .allMatch(bucket -> endOffsets[bucket] <= coverage.offsets()[bucket]);
    }

    @Override
    public Optional<IntegerRange> findTimeBounds() {
        return times.min() == Long.MIN_VALUE ? Optional.empty() : Optional.of(times);
    }

    @Override
    public boolean overlapsTimes(long minTime, long maxTime) {
        return minTime <= times.max() && times.min() <= maxTime;
    }

    @Override
    public boolean containsFile(ArchiveFile file) {
        return wholeFilePaths.contains(file.path());
    }

    @Override
    public boolean containsRow(long identity, long time) {
        return overlapsTimes(time, time)
                && (identity < 0 || HiddenColumn.getOffset(identity) < endOffsets[HiddenColumn.getBucket(identity)]);
    }
}
