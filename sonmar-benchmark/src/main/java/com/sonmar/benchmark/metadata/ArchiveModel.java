package com.sonmar.benchmark.metadata;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.DeletionVector;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.TimePeriod;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.parquet.ColumnStatistics;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.RowRandom;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Representation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The files of a synthetic keyed table, which exist only in manifests. The history follows from each file's index, so it
 * takes no memory. Column 0 is the key and column 1 the time, and a row has the same value in both.
 */
final class ArchiveModel {
    static final long HISTORY_END = Micros.fromInstant(Instant.parse("2025-01-01T00:00:00Z"));

    private static final int DAY_COUNT = 2192;
    private static final int SHARD_COUNT = 16;
    private static final int BYTES_PER_ROW = 30;
    private static final int HISTORY_FILE_ROW_COUNT = 2_000_000;
    private static final int DELETION_VECTOR_PERIOD = 4;
    private static final long ROUND_DURATION = 30 * Micros.SECOND;

    /** A shard's share of 300,000 changes a second. */
    private static final int ROUND_ROW_COUNT = 562_500;

    /** 1% of the rows are late: half of those by less than a day, a quarter by one day, and so on. */
    private static final int LATE_ROW_COUNT = ROUND_ROW_COUNT / 100;

    private final List<Column> columns;
    private final ObjectLocations locations;
    private final long seed;
    private final int filesPerDayAndShard;
    private final Map<String, LiveFile> liveFiles = new HashMap<>();
    private final Map<String, Integer> deletedRowCounts = new HashMap<>();
    private long roundStart = HISTORY_END;

    /** Rows of one day. */
    private record RowSet(IntegerRange times, int rowCount) {
        int getDay() {
            return (int) (times.min() / Micros.DAY);
        }

        RowSet merge(RowSet other) {
            return new RowSet(times.merge(other.times), rowCount + other.rowCount);
        }
    }

    private record LiveFile(ArchiveFile file, List<RowSet> days) {}

    ArchiveModel(TableDefinition table, ObjectLocations locations, int minFileCount, long seed) {
        columns = StoredColumns.getColumns(table);
        this.locations = locations;
        this.seed = seed;
        filesPerDayAndShard = Math.ceilDiv(minFileCount, DAY_COUNT * SHARD_COUNT);
    }

    int getHistoryFileCount() {
        return filesPerDayAndShard * DAY_COUNT * SHARD_COUNT;
    }

    ArchiveFile getHistoryFile(int index) {
        long bits = RowRandom.getBits(seed, index);
        ArchiveFile file = createFile(
                new UUID(bits, RowRandom.getBits(bits, 0)),
                index % SHARD_COUNT,
                List.of(new RowSet(getHistoryTimes(index), HISTORY_FILE_ROW_COUNT)));
        return bits % DELETION_VECTOR_PERIOD == 0
                ? file.withDeletionVector(new DeletionVector(locations.createLocation(".puffin"), 4, 2000, 1000))
                : file;
    }

    /** Adds the files of the next 30 seconds. */
    List<WrittenFile> addRound() {
        List<WrittenFile> files = new ArrayList<>();
        long dayStart = roundStart - roundStart % Micros.DAY;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            files.add(addFile(
                    shard,
                    List.of(new RowSet(
                            new IntegerRange(roundStart, roundStart + ROUND_DURATION - 1), ROUND_ROW_COUNT))));
            List<RowSet> lateRows = new ArrayList<>();
            for (int rowCount = LATE_ROW_COUNT / 2; rowCount > 0; rowCount /= 2) {
                long start = dayStart - lateRows.size() * Micros.DAY;
                lateRows.add(new RowSet(
                        new IntegerRange(start, Math.min(roundStart, start + Micros.DAY - 1)), rowCount));
            }
            files.addAll(addRows(shard, lateRows));
        }
        roundStart += ROUND_DURATION;
        return files;
    }

    /** Replaces the files of a compaction job with the files that its rows give. */
    List<WrittenFile> rewriteFiles(List<ArchiveFile> job) {
        return addRows(
                job.getFirst().shard(),
                job.stream()
                        .flatMap(file -> requireNonNull(liveFiles.remove(file.path()), file.path()).days().stream())
                        .toList());
    }

    /** Deletes one more row of a history file, and returns all its deleted rows. */
    RoaringBitmap deleteRow(ArchiveFile historyFile) {
        deletedRowCounts.merge(historyFile.path(), 1, Integer::sum);
        return RoaringBitmap.bitmapOfRange(getLiveRowCount(historyFile), historyFile.rowCount());
    }

    /** Returns the live row count, by path, of each file with a time in one of {@code ranges}. It tests every file. */
    Map<String, Integer> findFiles(List<IntegerRange> ranges) {
        Predicate<IntegerRange> isSelected =
                times -> ranges.stream().anyMatch(range -> range.min() <= times.max() && times.min() <= range.max());
        Stream<ArchiveFile> historyFiles = IntStream.range(0, getHistoryFileCount() / SHARD_COUNT)
                .map(index -> index * SHARD_COUNT)
                .filter(index -> isSelected.test(getHistoryTimes(index)))
                .flatMap(index -> IntStream.range(index, index + SHARD_COUNT))
                .mapToObj(this::getHistoryFile);
        return Stream.concat(
                        historyFiles,
                        liveFiles.values().stream()
                                .map(LiveFile::file)
                                .filter(file -> isSelected.test(file.sortRange())))
                .collect(Collectors.toMap(ArchiveFile::path, this::getLiveRowCount));
    }

    IntegerRange getLastHour() {
        return new IntegerRange(roundStart - Micros.HOUR, roundStart);
    }

    long countSmallFiles() {
        return liveFiles.values().stream()
                .filter(live -> live.file().rowCount() < DataFileWriter.SMALL_FILE_ROW_COUNT)
                .count();
    }

    /** Gives the other columns random bounds, which compress as badly as real ones. */
    WrittenFile addStatistics(ArchiveFile file) {
        SplittableRandom random = new SplittableRandom(file.path().hashCode());
        List<ColumnStatistics> statistics = new ArrayList<>(Collections.nCopies(
                2,
                new ColumnStatistics(
                        0,
                        file.rowCount(),
                        file.sortRange().min(),
                        file.sortRange().max())));
        for (Column column : columns.subList(2, columns.size())) {
            long min = random.nextLong(16);
            long max = 5_000_000 - random.nextLong(4096);
            statistics.add(
                    column.type().getRepresentation() == Representation.LONG
                            ? new ColumnStatistics(0, file.rowCount(), min, max)
                            : new ColumnStatistics(
                                    0,
                                    file.rowCount(),
                                    ByteString.ofUtf8("first " + min),
                                    ByteString.ofUtf8("last " + min)));
        }
        return new WrittenFile(file, columns, statistics);
    }

    private int getLiveRowCount(ArchiveFile file) {
        return file.getLiveRowCount() - deletedRowCounts.getOrDefault(file.path(), 0);
    }

    private IntegerRange getHistoryTimes(int index) {
        long dayStart = HISTORY_END - (DAY_COUNT - index / SHARD_COUNT / filesPerDayAndShard) * Micros.DAY;
        int indexInDay = index / SHARD_COUNT % filesPerDayAndShard;
        return new IntegerRange(
                dayStart + Micros.DAY * indexInDay / filesPerDayAndShard,
                dayStart + Micros.DAY * (indexInDay + 1) / filesPerDayAndShard - 1);
    }

    /** Divides {@code rows} among files with the code that the Parquet writer uses. */
    private List<WrittenFile> addRows(int shard, List<RowSet> rows) {
        Map<Integer, RowSet> rowsByDay =
                rows.stream().collect(Collectors.toMap(RowSet::getDay, day -> day, RowSet::merge, TreeMap::new));
        return TimePeriod.planFiles(rowsByDay.values().stream()
                        .map(day -> new TimePeriod.DayRows(day.getDay(), 0, day.rowCount()))
                        .toList())
                .stream()
                .map(days -> addFile(
                        shard,
                        days.stream()
                                .map(day -> requireNonNull(rowsByDay.get(day.day())))
                                .toList()))
                .toList();
    }

    private WrittenFile addFile(int shard, List<RowSet> days) {
        ArchiveFile file = createFile(UUID.randomUUID(), shard, days);
        liveFiles.put(file.path(), new LiveFile(file, days));
        return addStatistics(file);
    }

    private ArchiveFile createFile(UUID id, int shard, List<RowSet> days) {
        RowSet rows = days.stream().reduce(RowSet::merge).orElseThrow();
        return new ArchiveFile(
                locations.getDataLocation(id, shard),
                (long) BYTES_PER_ROW * rows.rowCount(),
                rows.rowCount(),
                shard,
                days.size() == 1 ? rows.getDay() : null,
                rows.times(),
                null);
    }
}
