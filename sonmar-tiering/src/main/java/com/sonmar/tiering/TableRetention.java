package com.sonmar.tiering;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.erasure.FileRewrite;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.TableOption;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Value;
import com.sonmar.functions.time.IntervalParser;
import com.sonmar.metadata.TableEntry;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Removes the archived rows whose time is before a UTC day, in passes of bounded size, without committing them. */
public final class TableRetention {
    /** A file of one day is removed without being read, so a pass may take many. */
    private static final int MAX_PASS_FILE_COUNT = 10_000;

    private final TieringContext context;
    private final ObjectLocations locations;

    TableRetention(TieringContext context, ObjectLocations locations) {
        this.context = context;
        this.locations = locations;
    }

    /** Returns the first day that has a time within {@code retention}, a positive interval, of {@code now}. */
    static long getFirstRetainedDay(Instant now, Interval retention) {
        return now.minus(retention.micros(), ChronoUnit.MICROS)
                .atOffset(ZoneOffset.UTC)
                .toLocalDate()
                .minusMonths(retention.months())
                .minusDays(retention.days())
                .toEpochDay();
    }

    /** Returns the lowest value of the time column that is retained at {@code now}; nothing if the table has no retention. */
    public static OptionalLong findFirstRetainedTime(TableDefinition table, Instant now) {
        String retention = table.options().get(TableOption.RETENTION);
        return retention == null || table.timeColumn() == null
                ? OptionalLong.empty()
                : OptionalLong.of(LongMath.saturatedMultiply(
                        getFirstRetainedDay(now, IntervalParser.parse(retention)),
                        StoredColumns.getTimeUnitsPerDay(table)));
    }

    /** Returns nothing if the table has no retention or no expired row. Rows whose time is null stay. */
    Optional<FileRewrite> writeChange(TableEntry base) {
        TableDefinition table = base.definition();
        OptionalLong firstRetainedTime =
                findFirstRetainedTime(table, context.metadata().getClock().instant());
        if (firstRetainedTime.isEmpty()) {
            return Optional.empty();
        }
        int timeColumn = requireNonNull(table.timeColumn());
        long firstTime = firstRetainedTime.getAsLong();
        DataType type = table.getColumnType(timeColumn);
        ValueRange expiredTimes =
                new ValueRange(Value.ofNull(type), new Value(type, LongMath.saturatedSubtract(firstTime, 1)));
        List<ArchiveFile> expiredFiles = context.archive()
                .loadSnapshot(base)
                .planFiles(new ScanBounds(Map.of(timeColumn, List.of(expiredTimes))));
        List<ArchiveFile> rewrittenFiles = expiredFiles.stream()
                .filter(file -> file.day() == null)
                .limit(context.writerPool().getThreadCount())
                .toList();
        List<ArchiveFile> droppedFiles = expiredFiles.stream()
                .filter(file -> file.day() != null)
                .limit(MAX_PASS_FILE_COUNT)
                .toList();
        List<ArchiveFile> removedFiles =
                Stream.concat(rewrittenFiles.stream(), droppedFiles.stream()).toList();
        if (table.isVersioned() && !removedFiles.isEmpty()) {
            ExpiredVersionWriter versions = new ExpiredVersionWriter(context, base);
            removedFiles.forEach(file -> versions.commitVersions(file, firstTime));
        }
        List<FileRewrite.Job> jobs = new ArrayList<>();
        context.writerPool()
                .runJobs(
                        rewrittenFiles,
                        file -> new FileRewrite.Job(
                                List.of(file), copyRetainedRows(table, file, timeColumn, firstTime)),
                        jobs::add);
        droppedFiles.forEach(file -> jobs.add(new FileRewrite.Job(List.of(file), List.of())));
        return jobs.isEmpty()
                ? Optional.empty()
                : Optional.of(new FileRewrite(
                        context.archive(),
                        context.reader(),
                        jobs,
                        (removed, added, deletedRows) ->
                                new SnapshotChange.Retention(removed, added, deletedRows, firstTime)));
    }

    private List<WrittenFile> copyRetainedRows(
            TableDefinition table, ArchiveFile file, int timeColumn, long firstTime) {
        DataFileWriter writer = context.createWriter(locations, table, file.shard());
        context.reader()
                .readLiveRowsExcept(
                        table,
                        file,
                        StoredColumns.getWholeRowColumns(table),
                        timeColumn,
                        time -> time < firstTime,
                        writer::appendRows);
        return writer.finishFiles();
    }
}
