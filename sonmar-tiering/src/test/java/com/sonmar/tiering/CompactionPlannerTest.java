package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DeletionVector;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.TimePeriod;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompactionPlannerTest {
    private static final TableDefinition TABLE =
            new TableDefinition(1, "t", List.of(new Column(1, "day", DataType.DATE, true)), List.of(), 1, List.of(), 0);

    @Test
    void fewFilesOverlapADayWhenRowsAreScatteredOverSixYears() {
        Map<ArchiveFile, List<TimePeriod.DayRows>> files = new LinkedHashMap<>();
        for (int round = 0; round < 2000; round++) {
            writeFiles(IntStream.range(0, 2190).mapToObj(day -> new TimePeriod.DayRows(day, 0, 20)), files);
            for (List<ArchiveFile> job : CompactionPlanner.INCREMENTAL.planJobs(TABLE, List.copyOf(files.keySet()))) {
                writeFiles(job.stream().flatMap(file -> files.remove(file).stream()), files);
            }
            assertThat(files.keySet())
                    .filteredOn(file ->
                            file.sortRange().min() <= 1000 && file.sortRange().max() >= 1000)
                    .hasSizeBetween(1, 30);
        }
    }

    @Test
    void boundsFileCountAndRewritesOverManyRounds() {
        List<ArchiveFile> files = new ArrayList<>();
        long rewrittenRowCount = 0;
        for (int round = 0; round < 3000; round++) {
            files.add(createFile(1000, 0, 0));
            for (List<ArchiveFile> job : CompactionPlanner.INCREMENTAL.planJobs(TABLE, files)) {
                long rowCount = CompactionPlanner.countLiveRows(job);
                files.removeAll(job);
                files.add(createFile((int) rowCount, 0, 0));
                rewrittenRowCount += rowCount;
            }
            assertThat(files).hasSizeLessThan(24);
        }
        assertThat(rewrittenRowCount).isLessThan(8 * CompactionPlanner.countLiveRows(files));
    }

    @Test
    void neverMixesShardsOrDays() {
        List<ArchiveFile> files =
                List.of(createFile(1, 0, 0), createFile(2, 0, 0), createFile(1, 1, 0), createFile(1, 0, 1));

        assertThat(CompactionPlanner.FULL.planJobs(TABLE, files)).containsExactly(files.subList(0, 2));
    }

    @Test
    void purgesLargeFileIncrementallyOnlyWhenMuchOfItIsDeleted() {
        ArchiveFile slightlyDeleted =
                new ArchiveFile("a", 1, 1_000_000, 0, 0, new IntegerRange(0, 0), new DeletionVector("v", 0, 1, 10));
        ArchiveFile halfDeleted = new ArchiveFile(
                "b", 1, 1_000_000, 0, 0, new IntegerRange(0, 0), new DeletionVector("v", 1, 1, 500_000));
        List<ArchiveFile> files = List.of(slightlyDeleted, halfDeleted);

        assertThat(CompactionPlanner.INCREMENTAL.planJobs(TABLE, files)).containsExactly(List.of(halfDeleted));
        assertThat(CompactionPlanner.FULL.planJobs(TABLE, files)).hasSize(2);
    }

    private static ArchiveFile createFile(int rowCount, int shard, int day) {
        return new ArchiveFile(
                UUID.randomUUID().toString(), rowCount, rowCount, shard, day, new IntegerRange(day, day), null);
    }

    private static void writeFiles(Stream<TimePeriod.DayRows> rows, Map<ArchiveFile, List<TimePeriod.DayRows>> files) {
        List<TimePeriod.DayRows> days = new ArrayList<>();
        rows.collect(Collectors.toMap(
                        TimePeriod.DayRows::day, TimePeriod.DayRows::rowCount, Integer::sum, TreeMap::new))
                .forEach((day, rowCount) -> days.add(new TimePeriod.DayRows(day, 0, rowCount)));
        for (List<TimePeriod.DayRows> fileDays : TimePeriod.planFiles(days)) {
            files.put(
                    new ArchiveFile(
                            UUID.randomUUID().toString(),
                            1,
                            TimePeriod.countRows(fileDays),
                            0,
                            fileDays.size() == 1 ? fileDays.getFirst().day() : null,
                            new IntegerRange(
                                    fileDays.getFirst().day(),
                                    fileDays.getLast().day()),
                            null),
                    fileDays);
        }
    }
}
