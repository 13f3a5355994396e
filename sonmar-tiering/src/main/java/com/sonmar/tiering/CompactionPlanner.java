package com.sonmar.tiering;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.TimePeriod;
import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Chooses the files to rewrite. A job's files share a shard and a {@link TimePeriod}, and become one file, and one more for
 * each shorter period that has gathered enough rows.
 */
public enum CompactionPlanner {
    /**
     * Merges small files only with others of a similar total size, so that a row is rewritten a logarithmic number of
     * times, and a period and shard keeps at most about ten small files.
     */
    INCREMENTAL {
        @Override
        int countMergedFiles(List<ArchiveFile> ascendingFiles) {
            int count = ascendingFiles.size();
            while (count >= MIN_MERGED_FILE_COUNT) {
                int largestRowCount = ascendingFiles.get(count - 1).getLiveRowCount();
                if (largestRowCount
                        <= Math.max(NEGLIGIBLE_ROW_COUNT, countLiveRows(ascendingFiles.subList(0, count - 1)))) {
                    return count;
                }
                count--;
            }
            return 0;
        }

        @Override
        boolean needsPurge(ArchiveFile file) {
            int deletedCount = file.rowCount() - file.getLiveRowCount();
            return file.getLiveRowCount() == 0 || deletedCount >= Math.max(NEGLIGIBLE_ROW_COUNT, file.rowCount() / 4);
        }
    },
    /** Merges all small files and purges every deleted row. */
    FULL {
        @Override
        int countMergedFiles(List<ArchiveFile> ascendingFiles) {
            return ascendingFiles.size() > 1 ? ascendingFiles.size() : 0;
        }

        @Override
        boolean needsPurge(ArchiveFile file) {
            return file.deletionVector() != null;
        }
    };

    private static final int MIN_MERGED_FILE_COUNT = 5;
    private static final int MAX_MERGED_FILE_COUNT = 64;
    private static final int NEGLIGIBLE_ROW_COUNT = 4096;

    private static final long SMALL_FILE_BYTES = 16 << 20;

    private record Partition(int shard, TimePeriod period) {}

    /** Returns how many of the first of {@code ascendingFiles}, which fit in one job, are worth merging. */
    abstract int countMergedFiles(List<ArchiveFile> ascendingFiles);

    abstract boolean needsPurge(ArchiveFile file);

    /** Returns disjoint jobs. */
    public List<List<ArchiveFile>> planJobs(TableDefinition table, List<ArchiveFile> files) {
        Map<Partition, List<ArchiveFile>> smallFiles = files.stream()
                .filter(file -> file.getLiveRowCount() < DataFileWriter.SMALL_FILE_ROW_COUNT
                        && file.sizeInBytes() < SMALL_FILE_BYTES)
                .sorted(Comparator.comparingInt(ArchiveFile::getLiveRowCount))
                .collect(Collectors.groupingBy(file -> new Partition(file.shard(), TimePeriod.ofFile(table, file))));
        List<List<ArchiveFile>> jobs = new ArrayList<>();
        smallFiles.values().forEach(partitionFiles -> addMergeJobs(partitionFiles, jobs));
        Set<ArchiveFile> mergedFiles = jobs.stream().flatMap(List::stream).collect(Collectors.toSet());
        files.stream()
                .filter(file -> needsPurge(file) && !mergedFiles.contains(file))
                .forEach(file -> jobs.add(List.of(file)));

        return jobs;
    }

    static long countLiveRows(List<ArchiveFile> files) {
        return files.stream().mapToLong(ArchiveFile::getLiveRowCount).sum();
    }

    private void addMergeJobs(List<ArchiveFile> ascendingFiles, List<List<ArchiveFile>> jobs) {
        for (int start = 0; start < ascendingFiles.size(); ) {
            int end = Math.min(ascendingFiles.size(), start + MAX_MERGED_FILE_COUNT);
            while (countLiveRows(ascendingFiles.subList(start, end)) > DataFileWriter.MAX_ROW_COUNT) {
                end--;
            }
            int count = countMergedFiles(ascendingFiles.subList(start, end));
            if (count > 0) {
                jobs.add(ascendingFiles.subList(start, start + count));
            }
            start += Math.max(1, count);
        }
    }
}
