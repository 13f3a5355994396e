package com.sonmar.tiering.summary;

import static com.sonmar.incremental.summary.SummaryTimes.DAY;
import static com.sonmar.incremental.summary.SummaryTimes.HOUR;
import static com.sonmar.incremental.summary.SummaryTimes.MINUTE;

import com.google.common.collect.Lists;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Prints what summaries cost tiering. It runs only when it is named, and only on Linux. CPU times include the object store and garbage collection, but not JIT compilation. */
class SummaryBenchmark {
    private static final int ROUND_COUNT = Integer.getInteger("rounds", 8);
    private static final int SLICE_COUNT = Integer.getInteger("slices", 16);
    private static final int SLICE_ROW_COUNT = 1_687_500;
    private static final long ROUND_MICROS = 10_000_000;
    private static final double LATE_FRACTION = 0.01;
    private static final long MAX_LATE_MICROS = 2 * DAY;
    private static final SummaryLimits LIMITS = new SummaryLimits(256 << 20, 50_000_000, 1, 1, Duration.ZERO, 64, 1024);
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "t", DataType.TIMESTAMPTZ, false),
            new Column(2, "store", DataType.INTEGER, false),
            new Column(3, "kind", DataType.INTEGER, false),
            new Column(4, "channel", DataType.INTEGER, false),
            new Column(5, "amount", DataType.INTEGER, false));

    private final SplittableRandom random = new SplittableRandom(1);

    /** The default rounds have 2.7M rows a second. */
    @Test
    void measureRounds(@TempDir Path directory) {
        try (SummaryFixture fixture = new SummaryFixture(directory, COLUMNS, LIMITS)) {
            long start = Instant.now().getEpochSecond() * 1_000_000;
            fixture.declareSummary(Long.getLong("bucket.minutes", 1) * MINUTE, List.of(1, 2, 3), List.of(4));
            fixture.tierRows(drawRows(10, start));
            fixture.getMaintainer().maintainSummaries();
            for (int round = 0; round < ROUND_COUNT; round++) {
                List<WrittenFile> files = new ArrayList<>();
                for (int slice = 0; slice < SLICE_COUNT; slice++) {
                    files.addAll(fixture.writeRows(List.of(drawRows(SLICE_ROW_COUNT, start + round * ROUND_MICROS))));
                }
                long startNanos = getCpuNanos();
                SnapshotChange change = fixture.summarizeRound(fixture.getCachedHead(), fixture.createRound(files));
                long cellNanos = getCpuNanos() - startNanos;
                fixture.commitChange(change);
                startNanos = getCpuNanos();
                fixture.getMaintainer().maintainSummaries();
                double rowCount = (double) SLICE_COUNT * SLICE_ROW_COUNT;
                Summary.Totals totals =
                        fixture.loadIndex().summaries().getFirst().computeTotals();
                System.out.printf(
                        "round %d: cells %.1f ns a row, compaction %.1f ns a row, %.3f bytes a row, %s%n",
                        round,
                        cellNanos / rowCount,
                        (getCpuNanos() - startNanos) / rowCount,
                        totals.sizeInBytes() / rowCount / (round + 1),
                        totals);
            }
        }
    }

    /** Commits to an index with the pages of six dense years, whose files do not exist. */
    @Test
    @Timeout(3600)
    void measureCommits(@TempDir Path directory) {
        try (SummaryFixture fixture = new SummaryFixture(directory, COLUMNS, LIMITS)) {
            long start = Instant.now().getEpochSecond() * 1_000_000;
            fixture.declareSummary(MINUTE, List.of(1, 2, 3), List.of(4));
            fixture.tierRows(drawRows(10, start));
            fixture.getMaintainer().maintainSummaries();
            Summary summary = fixture.loadIndex().summaries().getFirst();
            List<Summary.Grain> grains = Transforms.mapList(
                    summary.grains(),
                    grain -> grain.replacePages(
                            List.of(), writePages(fixture, start, grain.bucketMicros() == MINUTE ? HOUR / 2 : DAY)));
            fixture.commitChange(
                    new SnapshotChange.Summaries(SummaryIndex.of(List.of(summary.withCells(summary.times(), grains)))));
            int commitCount = Integer.getInteger("commits", 1000);
            long startNanos = System.nanoTime();
            for (int commit = 1; commit <= commitCount; commit++) {
                fixture.tierRows(drawRows(1000, start + commit * ROUND_MICROS));
                fixture.getMaintainer().maintainSummaries();
                fixture.history.clear();
                if (commit % (commitCount / 5) == 0) {
                    System.out.printf(
                            "commit %d: %.1f ms each, %d entries in the index, %s%n",
                            commit,
                            (System.nanoTime() - startNanos) / 1e6 / (commitCount / 5.0),
                            fixture.loadIndex()
                                    .listGrains()
                                    .flatMap(Summary.Grain::listBounds)
                                    .count(),
                            fixture.loadIndex().summaries().getFirst().computeTotals());
                    startNanos = System.nanoTime();
                }
            }
            TimeRanges holidayHours = LongStream.range(0, 60)
                    .map(holiday -> (start / HOUR - (holiday * 36 + 11) * 24) * HOUR)
                    .mapToObj(hour -> TimeRanges.of(hour, hour + HOUR))
                    .reduce(TimeRanges.NONE, TimeRanges::unite);
            Archive archive = new Archive(fixture.cluster.store);
            TableEntry head = fixture.getCachedHead();
            for (int run = 0; run < 4; run++) {
                startNanos = System.nanoTime();
                Summary.Grain minutes = archive.loadSummaries(head)
                        .summaries()
                        .getFirst()
                        .grains()
                        .getFirst();
                int fileCount = SummaryTimes.selectFiles(
                                archive.getSummaryStore()
                                        .loadFiles(SummaryTimes.selectPages(minutes.pages(), holidayHours)),
                                holidayHours)
                        .size();
                System.out.printf(
                        "holiday plan %d: %d files of minute cells in %.1f ms%n",
                        run, fileCount, (System.nanoTime() - startNanos) / 1e6);
            }
        }
    }

    private static List<Summary.Page> writePages(SummaryFixture fixture, long end, long fileMicros) {
        ObjectLocations locations = new ObjectLocations(fixture.cluster.store.toLocation("benchmark"), "lease");
        List<ArchiveFile> files = LongStream.iterate(
                        end - 6 * 365 * DAY, time -> time < end - 10 * DAY, time -> time + fileMicros)
                .mapToObj(time -> new ArchiveFile(
                        locations.createLocation(".parquet"),
                        20 << 20,
                        1 << 20,
                        ArchiveFile.ANY_SHARD,
                        (int) (time / DAY),
                        new IntegerRange(time, time + fileMicros - 1),
                        null))
                .toList();
        return Transforms.mapList(
                Lists.partition(files, LIMITS.maxPageFileCount()),
                page -> fixture.archive.getSummaryStore().writePage(locations, page));
    }

    /** The stores with low numbers are the busiest. */
    private Batch drawRows(int rowCount, long start) {
        List<LongSupplier> columns = List.of(
                () -> start
                        + random.nextLong(ROUND_MICROS)
                        - (random.nextDouble() < LATE_FRACTION
                                ? MINUTE + (long) (MAX_LATE_MICROS * Math.pow(random.nextDouble(), 4))
                                : 0),
                () -> (long) (1000 * Math.pow(random.nextDouble(), 3)),
                () -> random.nextInt(8),
                () -> random.nextInt(5),
                () -> random.nextInt(100_000));
        return new Batch(
                Transforms.mapList(
                        columns,
                        column -> LongVector.of(
                                LongStream.generate(column).limit(rowCount).toArray())),
                rowCount);
    }

    private static long getCpuNanos() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            long nanos = 0;
            for (Path thread : threads.toList()) {
                if (!Files.readString(thread.resolve("comm")).contains("CompilerThre")) {
                    String statistics = Files.readString(thread.resolve("schedstat"));
                    nanos += Long.parseLong(statistics.substring(0, statistics.indexOf(' ')));
                }
            }
            return nanos;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
