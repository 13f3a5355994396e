package com.sonmar.archive.summary;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.type.Interval;
import java.util.List;
import java.util.stream.Stream;

/**
 * The summaries of one snapshot.
 *
 * @param stateVersion the {@link #STATE_VERSION} of the cells
 * @param changedDays the times, in whole UTC days, whose rows have changed without their cells; no summary is valid for them
 */
public record SummaryIndex(int stateVersion, List<Summary> summaries, List<IntegerRange> changedDays) {
    /** Changes with the layout of the index and with the encoding of any stored state. Summaries of another version are ignored. */
    public static final int STATE_VERSION = 3;

    public static final SummaryIndex EMPTY = of(List.of());

    public static SummaryIndex of(List<Summary> summaries) {
        return new SummaryIndex(STATE_VERSION, summaries, List.of());
    }

    public SummaryIndex withSummaries(List<Summary> newSummaries) {
        return new SummaryIndex(stateVersion, newSummaries, changedDays);
    }

    /** Returns the index after {@code change}. Rows that come or go without cells make their days invalid. */
    public SummaryIndex applyChange(SnapshotChange change) {
        if (change.summaries() instanceof SummaryIndex updated) {
            // An import may have changed further days since a round began.
            return change instanceof SnapshotChange.Tiering ? withSummaries(updated.summaries) : updated;
        }
        if (summaries.isEmpty() || change instanceof SnapshotChange.Compaction) {
            return this;
        }
        long maxTime = change instanceof SnapshotChange.Retention retention
                ? LongMath.saturatedSubtract(retention.firstRetainedTime(), 1)
                : Long.MAX_VALUE;
        RangeSet<Long> days = TreeRangeSet.create();
        listChangedTimes(change)
                .map(times -> new IntegerRange(times.min(), Math.min(times.max(), maxTime)))
                .filter(times -> times.min() <= times.max())
                .forEach(times -> days.add(toDays(times)));
        changedDays.forEach(times -> days.add(toDays(times)));
        return new SummaryIndex(
                stateVersion,
                summaries,
                days.asRanges().stream()
                        .map(range -> new IntegerRange(
                                LongMath.saturatedMultiply(range.lowerEndpoint(), Interval.MICROS_PER_DAY),
                                LongMath.saturatedSubtract(
                                        LongMath.saturatedMultiply(range.upperEndpoint(), Interval.MICROS_PER_DAY), 1)))
                        .toList());
    }

    public Stream<Summary.Grain> listGrains() {
        return summaries.stream().flatMap(summary -> summary.grains().stream());
    }

    private static Stream<IntegerRange> listChangedTimes(SnapshotChange change) {
        if (change instanceof SnapshotChange.Erasure erasure) {
            return erasure.days().stream();
        }
        return Streams.concat(
                        change.addedFiles().stream().map(WrittenFile::file),
                        change.removedFiles().stream(),
                        change.deletedRows().keySet().stream())
                .map(ArchiveFile::sortRange);
    }

    private static Range<Long> toDays(IntegerRange times) {
        return Range.closedOpen(
                Math.floorDiv(times.min(), Interval.MICROS_PER_DAY),
                Math.floorDiv(times.max(), Interval.MICROS_PER_DAY) + 1);
    }
}
