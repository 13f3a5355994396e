package com.sonmar.tiering;

import com.google.common.collect.Iterables;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.FileGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Selects the jobs of one table's successive compaction passes. It examines a group again only after the group has changed. */
public final class CompactionSelector {
    private static final int MAX_PASS_FILE_COUNT = 512;
    private static final int GROUPS_PER_LOAD = 32;

    /** Spreads the reading of the groups that are older than the selector over many passes. */
    private static final int MAX_OLD_GROUP_COUNT = 16;

    private final CompactionPlanner planner;
    private final long maxPassRowCount;
    private Set<String> compactGroupIds = Set.of();
    private long firstSequenceNumber = Long.MAX_VALUE;
    private boolean isComplete;

    public CompactionSelector(CompactionPlanner planner, int writerCount) {
        this.planner = planner;
        maxPassRowCount = (long) writerCount * DataFileWriter.MAX_ROW_COUNT;
    }

    /**
     * Returns a bounded number of jobs, which merge only files that satisfy {@code isEligible}. A full compaction takes only the
     * files of its first snapshot, so that it ends although tiering keeps adding more.
     */
    public List<List<ArchiveFile>> selectJobs(ArchiveSnapshot snapshot, Predicate<ArchiveFile> isEligible) {
        firstSequenceNumber = Math.min(firstSequenceNumber, snapshot.getSequenceNumber());
        Set<String> compactIds = new HashSet<>();
        List<FileGroup> changedGroups = new ArrayList<>();
        List<FileGroup> oldGroups = new ArrayList<>();
        for (FileGroup group : snapshot.getGroups().reversed()) {
            if (compactGroupIds.contains(group.getId())) {
                compactIds.add(group.getId());
            } else if (group.getSequenceNumber() > firstSequenceNumber) {
                changedGroups.add(group);
            } else if (oldGroups.size() < MAX_OLD_GROUP_COUNT) {
                oldGroups.add(group);
            }
        }

        long maxSequenceNumber = planner == CompactionPlanner.FULL ? firstSequenceNumber : Long.MAX_VALUE;
        List<List<ArchiveFile>> jobs = new ArrayList<>();
        for (List<FileGroup> batch : Iterables.partition(Iterables.concat(changedGroups, oldGroups), GROUPS_PER_LOAD)) {
            snapshot.loadGroups(batch);
            for (FileGroup group : batch) {
                List<ArchiveFile> files = snapshot.listFiles(group, maxSequenceNumber).stream()
                        .filter(isEligible.or(planner::needsPurge))
                        .toList();
                if (!jobs.addAll(planner.planJobs(snapshot.getTable(), files))) {
                    compactIds.add(group.getId());
                }
            }
        }
        compactGroupIds = compactIds;
        isComplete = compactIds.size() == snapshot.getGroups().size();
        return limitJobs(jobs);
    }

    /** Returns whether no group of the last snapshot needs compaction. */
    boolean isComplete() {
        return isComplete;
    }

    private List<List<ArchiveFile>> limitJobs(List<List<ArchiveFile>> jobs) {
        jobs.sort(Comparator.<List<ArchiveFile>>comparingInt(List::size).reversed());
        int jobCount = 0;
        long rowCount = 0;
        for (int fileCount = 0;
                jobCount < jobs.size() && rowCount < maxPassRowCount && fileCount < MAX_PASS_FILE_COUNT;
                jobCount++) {
            fileCount += jobs.get(jobCount).size();
            rowCount += CompactionPlanner.countLiveRows(jobs.get(jobCount));
        }
        return jobs.subList(0, jobCount);
    }
}
