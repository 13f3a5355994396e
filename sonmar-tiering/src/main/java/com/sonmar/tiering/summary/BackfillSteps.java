package com.sonmar.tiering.summary;

import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Divides times into steps of bounded size, latest first, without listing the files of all of them. */
final class BackfillSteps {
    private static final int GROWTH_FACTOR = 2;
    private static final long SAMPLED_ROW_COUNT = 2L * DataFileWriter.MAX_ROW_COUNT;

    private BackfillSteps() {}

    /** Returns the latest of {@code times}, which are whole minutes: about {@code rowCount} rows, or a minute if that has more. */
    static TimeRanges findStep(ArchiveSnapshot snapshot, TimeRanges times, long rowCount) {
        long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        long end = Math.min(
                times.getEnd(times.getRangeCount() - 1), nowMicros / SummaryTimes.MINUTE * SummaryTimes.MINUTE);
        for (long length = SummaryTimes.MINUTE; ; length *= GROWTH_FACTOR) {
            TimeRanges step = times.intersect(TimeRanges.of(end - length, TimeRanges.MAX_TIME));
            if (step.equals(times)
                    || ArchivedTimes.planFiles(snapshot, step).estimateRowCount() >= rowCount / GROWTH_FACTOR) {
                return step;
            }
        }
    }

    /** Returns enough of {@code times} to estimate the size of a summary. */
    static TimeRanges findFirstRows(ArchiveSnapshot snapshot, TimeRanges times) {
        return findStep(snapshot, times, SAMPLED_ROW_COUNT * GROWTH_FACTOR);
    }
}
