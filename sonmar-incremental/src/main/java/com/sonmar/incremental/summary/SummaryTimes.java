package com.sonmar.incremental.summary;

import com.google.common.math.LongMath;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.scalar.RangeSearch;
import com.sonmar.functions.time.Dates;
import com.sonmar.functions.time.SqlTimeZone;
import com.sonmar.incremental.time.TimeRanges;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The times and the buckets of summaries. */
public final class SummaryTimes {
    public static final long MINUTE = Dates.MICROS_PER_MINUTE;
    public static final long HOUR = Dates.MICROS_PER_HOUR;
    public static final long DAY = Dates.MICROS_PER_DAY;

    /** Ascending. A summary has the grains from one of the first two on. */
    public static final List<Long> BUCKET_LENGTHS = List.of(MINUTE, HOUR, DAY);

    /** The whole days in which {@link TimeGranules} holds. Rows with other times, or with none, are always scanned. */
    public static final TimeRanges SUPPORTED =
            TimeRanges.of(SqlTimeZone.ALIGNMENT_START, TimeGranules.MAX_TIME / DAY * DAY);

    private SummaryTimes() {}

    /** Returns the times whose rows the cells of {@code summary}, which is in {@code index}, hold exactly. */
    public static TimeRanges findValidTimes(SummaryIndex index, Summary summary) {
        return fromRanges(summary.times()).subtract(fromRanges(index.changedDays()));
    }

    /** Returns the most complete summary of {@code index} for {@code declaration}, or else a new one. */
    public static Summary findDeclaredSummary(SummaryIndex index, DeclaredSummary declaration) {
        return index.summaries().stream()
                .filter(summary -> summary.serves(declaration))
                .min(Comparator.comparingLong(
                        summary -> findMissingTimes(index, summary, declaration).getLength()))
                .orElseGet(() -> Summary.createEmpty(
                        declaration.definition(),
                        true,
                        BUCKET_LENGTHS.stream().filter(length -> length >= declaration.maxBucketMicros())));
    }

    /** Returns the times that {@code declaration} needs and {@code summary} lacks, as whole minutes. */
    public static TimeRanges findMissingTimes(SummaryIndex index, Summary summary, DeclaredSummary declaration) {
        return SUPPORTED
                .intersect(TimeRanges.of(declaration.minTime(), TimeRanges.MAX_TIME))
                .alignOutward(HOUR)
                .intersect(SUPPORTED)
                .subtract(findValidTimes(index, summary));
    }

    public static List<Summary.Page> selectPages(List<Summary.Page> pages, TimeRanges times) {
        return pages.stream()
                .filter(page -> times.overlaps(page.times().min(), page.times().max()))
                .toList();
    }

    public static TimeRanges fromRanges(List<IntegerRange> ranges) {
        TimeRanges.Builder times = new TimeRanges.Builder();
        ranges.stream()
                .sorted(Comparator.comparingLong(IntegerRange::min))
                .forEach(range -> times.addRange(range.min(), LongMath.saturatedAdd(range.max(), 1)));
        return times.build();
    }

    public static List<IntegerRange> toRanges(TimeRanges times) {
        return IntStream.range(0, times.getRangeCount())
                .mapToObj(range -> new IntegerRange(times.getStart(range), times.getEnd(range) - 1))
                .toList();
    }

    public static List<ArchiveFile> selectFiles(List<ArchiveFile> files, TimeRanges times) {
        return files.stream()
                .filter(file ->
                        times.overlaps(file.sortRange().min(), file.sortRange().max()))
                .toList();
    }

    /** Returns whether {@code time} is in {@code times}, which is false for NULL. */
    public static Expression createPredicate(Expression time, TimeRanges times) {
        return RangeSearch.createCall(time, times.boundaries());
    }

    /** Narrows each range to multiples of {@code length}. */
    static TimeRanges alignInward(TimeRanges times, long length) {
        return times.subtract(TimeRanges.ALL.subtract(times).alignOutward(length));
    }
}
