package com.sonmar.tiering.summary;

import com.google.common.math.LongMath;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.ArchivedTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongFunction;

/** Divides times into steps of bounded size, latest first, without listing the files of all of them. */
final class BackfillSteps {
    private static final int GROWTH_FACTOR = 2;

    private BackfillSteps() {}

    /** Returns the latest of {@code times}, which are whole minutes: about {@code rowCount} rows, or a minute if that has more. */
    static TimeRanges findStep(ArchiveSnapshot snapshot, TimeRanges times, long rowCount) {
        long nowMicros = readClockMicros();
        long end = Math.min(
                times.getEnd(times.getRangeCount() - 1), nowMicros / SummaryTimes.MINUTE * SummaryTimes.MINUTE);
        LongFunction<TimeRanges> selectMinutes =
                count -> times.intersect(TimeRanges.of(end - count * SummaryTimes.MINUTE, TimeRanges.MAX_TIME));
        // A sparse period may follow a dense one, so the search doubles the length, and bisects once that is too long.
        long shortCount = 0;
        long longCount = Long.MAX_VALUE;
        while (longCount - shortCount > 1) {
            long count = longCount == Long.MAX_VALUE
                    ? Math.max(1, shortCount * GROWTH_FACTOR)
                    : LongMath.mean(shortCount, longCount);
            TimeRanges step = selectMinutes.apply(count);
            long stepRowCount = estimateRowCount(snapshot, step);
            if (stepRowCount > rowCount) {
                longCount = count;
            } else if (stepRowCount >= rowCount / GROWTH_FACTOR || step.equals(times)) {
                return step;
            } else {
                shortCount = count;
            }
        }
        return selectMinutes.apply(longCount);
    }

    private static long estimateRowCount(ArchiveSnapshot snapshot, TimeRanges times) {
        try {
            return ArchivedTimes.planFiles(snapshot, times).estimateRowCount();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.OUT_OF_MEMORY) {
                throw e;
            }
            return Long.MAX_VALUE;
        }
    }

    /** Returns the length of the part of {@code times} that is not in the future. */
    static long getPastLength(TimeRanges times) {
        return times.intersect(TimeRanges.of(TimeRanges.MIN_TIME, readClockMicros()))
                .getLength();
    }

    static long readClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
