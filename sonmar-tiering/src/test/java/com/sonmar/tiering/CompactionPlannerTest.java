package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DeletionVector;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CompactionPlannerTest {
    @Test
    void boundsFileCountAndRewritesOverManyRounds() {
        List<ArchiveFile> files = new ArrayList<>();
        long rewrittenRowCount = 0;
        for (int round = 0; round < 3000; round++) {
            files.add(createFile(1000, 0, 0));
            for (List<ArchiveFile> job : CompactionPlanner.INCREMENTAL.planJobs(files)) {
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

        assertThat(CompactionPlanner.FULL.planJobs(files)).containsExactly(files.subList(0, 2));
    }

    @Test
    void purgesLargeFileIncrementallyOnlyWhenMuchOfItIsDeleted() {
        ArchiveFile slightlyDeleted = new ArchiveFile("a", 1, 1_000_000, 0, 0, new DeletionVector("v", 0, 1, 10));
        ArchiveFile halfDeleted = new ArchiveFile("b", 1, 1_000_000, 0, 0, new DeletionVector("v", 1, 1, 500_000));
        List<ArchiveFile> files = List.of(slightlyDeleted, halfDeleted);

        assertThat(CompactionPlanner.INCREMENTAL.planJobs(files)).containsExactly(List.of(halfDeleted));
        assertThat(CompactionPlanner.FULL.planJobs(files)).hasSize(2);
    }

    private static ArchiveFile createFile(int rowCount, int shard, int day) {
        return new ArchiveFile(UUID.randomUUID().toString(), rowCount, rowCount, shard, day, null);
    }
}
