package com.sonmar.tiering.summary;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SummaryStore;
import com.sonmar.archive.TimePeriod;
import com.sonmar.archive.summary.Summary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.tiering.CompactionPlanner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Bounds the files that a query opens and that the index names, for one table's summaries. It commits nothing.
 * Thread-safe.
 *
 * <p>Small files are merged like data files. Late rows leave large files that span their whole period, so a period is
 * rewritten once many of its files overlap. Old periods are rewritten a last time, and move to pages.
 */
final class GrainCompactor {
    private static final int MAX_OVERLAP_COUNT = 24;
    private static final int MAX_SETTLED_OLD_FILE_COUNT = 4;

    /** Few rows are later than this. */
    private static final long OLD_AGE_MICROS = 8 * SummaryTimes.DAY;

    /** No further period joins a rewrite of old files that has this many cells. */
    private static final long MAX_PAGED_CELL_COUNT = 16L * DataFileWriter.MAX_ROW_COUNT;

    private final CellMerger merger;
    private final SummaryStore store;
    private final ObjectLocations locations;
    private final SummaryLimits limits;

    /** Outputs of merges that gave as many files as they took. */
    private final Set<String> finalPaths = ConcurrentHashMap.newKeySet();

    /** A change of a grain that keeps its states. */
    record Rewrite(
            List<ArchiveFile> removedFiles,
            List<ArchiveFile> addedFiles,
            List<Summary.Page> removedPages,
            List<Summary.Page> addedPages) {
        /** Returns {@code grain} unchanged unless it has all inputs. */
        Summary.Grain applyTo(Summary.Grain grain) {
            return Set.copyOf(grain.files()).containsAll(removedFiles)
                            && grain.pages().containsAll(removedPages)
                    ? grain.replaceFiles(removedFiles, addedFiles).replacePages(removedPages, addedPages)
                    : grain;
        }
    }

    GrainCompactor(CellMerger merger, SummaryStore store, ObjectLocations locations, SummaryLimits limits) {
        this.merger = merger;
        this.store = store;
        this.locations = locations;
        this.limits = limits;
    }

    /**
     * Writes the next rewrites of {@code grain}, if it needs any. Each has other inputs, and at least one. While it {@code isBackfilling},
     * more old files wait, so that they become fewer files.
     */
    List<Rewrite> writeRewrites(CellLayout layout, Summary.Grain grain, long nowMicros, boolean isBackfilling) {
        TableDefinition cellTable = layout.createCellTable();
        List<ArchiveFile> oldFiles = selectOldFiles(
                cellTable,
                grain,
                nowMicros - OLD_AGE_MICROS,
                isBackfilling ? limits.maxOldFileCount() : MAX_SETTLED_OLD_FILE_COUNT);
        if (!oldFiles.isEmpty()) {
            return List.of(moveToPage(layout, grain, oldFiles));
        }
        List<ArchiveFile> files = grain.files().stream()
                .filter(file -> !finalPaths.contains(file.path()))
                .toList();
        List<List<ArchiveFile>> jobs = CompactionPlanner.INCREMENTAL.planJobs(cellTable, files);
        if (jobs.isEmpty()) {
            jobs = groupByPeriod(cellTable, files).stream()
                    .filter(period -> countOverlaps(period) > MAX_OVERLAP_COUNT)
                    .limit(1)
                    .toList();
        }
        return Transforms.mapList(jobs, inputs -> {
            List<ArchiveFile> outputs = merger.mergeFiles(layout, grain.bucketMicros(), inputs, TimeRanges.NONE);
            if (outputs.size() >= inputs.size()) {
                outputs.forEach(file -> finalPaths.add(file.path()));
            }
            return new Rewrite(inputs, outputs, List.of(), List.of());
        });
    }

    /** Returns {@code summary} without the times and the cells of {@code days}. No bucket spans two days. */
    Summary removeDays(TableDefinition table, Summary summary, TimeRanges days) {
        CellLayout layout = new CellLayout(table, summary.definition());
        TimeRanges times = SummaryTimes.fromRanges(summary.times());
        TimeRanges removedDays = days.intersect(times.alignOutward(SummaryTimes.DAY));
        return summary.withCells(
                SummaryTimes.toRanges(times.subtract(days)), Transforms.mapList(summary.grains(), grain -> {
                    List<Summary.Page> pages = SummaryTimes.selectPages(grain.pages(), removedDays);
                    List<ArchiveFile> pagedFiles = removeCells(
                            store.loadFiles(pages),
                            removedDays,
                            file -> merger.copyPagedFile(layout, file, removedDays));
                    return new Summary.Grain(
                                    grain.bucketMicros(),
                                    removeCells(
                                            grain.files(),
                                            removedDays,
                                            file -> merger.mergeFiles(
                                                    layout, grain.bucketMicros(), List.of(file), removedDays)),
                                    grain.pages())
                            .replacePages(pages, writePages(pagedFiles));
                }));
    }

    /** Returns the days on which a keyed table's {@code summary} has a cell of removed rows. It reads the coarsest grain. */
    TimeRanges findRemovalDays(TableDefinition table, Summary summary) {
        CellLayout layout = new CellLayout(table, summary.definition());
        Summary.Grain grain = summary.grains().getLast();
        Set<IntegerRange> days = new HashSet<>();
        for (ArchiveFile file : Iterables.concat(grain.files(), store.loadFiles(grain.pages()))) {
            merger.reader()
                    .readLiveRows(layout.createCellTable(), file, List.of(0, layout.findRemovalColumn()), cells -> {
                        long[] times = ((LongVector) cells.getColumn(0)).values();
                        long[] isRemoval = ((LongVector) cells.getColumn(1)).values();
                        IntStream.range(0, cells.rowCount())
                                .filter(row -> isRemoval[row] != 0)
                                .forEach(row -> days.add(new IntegerRange(times[row], times[row])));
                    });
        }
        return SummaryTimes.fromRanges(List.copyOf(days)).alignOutward(SummaryTimes.DAY);
    }

    /** {@code copier} writes a file's cells at other times. */
    private static List<ArchiveFile> removeCells(
            List<ArchiveFile> files, TimeRanges times, Function<ArchiveFile, List<ArchiveFile>> copier) {
        List<ArchiveFile> outputs = new ArrayList<>();
        for (ArchiveFile file : files) {
            IntegerRange range = file.sortRange();
            if (!times.overlaps(range.min(), range.max())) {
                outputs.add(file);
            } else if (!times.encloses(range.min(), range.max())) {
                outputs.addAll(copier.apply(file));
            }
        }
        return outputs;
    }

    /** Returns the earliest files that end before {@code endTime}, in whole periods, once there are more than {@code maxFileCount}. */
    private List<ArchiveFile> selectOldFiles(
            TableDefinition cellTable, Summary.Grain grain, long endTime, int maxFileCount) {
        List<ArchiveFile> oldFiles = grain.files().stream()
                .filter(file -> file.sortRange().max() < endTime - endTime % SummaryTimes.DAY)
                .sorted(Comparator.comparingLong(file -> file.sortRange().min()))
                .toList();
        List<ArchiveFile> selected = new ArrayList<>();
        if (oldFiles.size() > maxFileCount) {
            long cellCount = 0;
            for (List<ArchiveFile> period : groupByPeriod(cellTable, oldFiles)) {
                if (cellCount < MAX_PAGED_CELL_COUNT) {
                    selected.addAll(period);
                    cellCount += Summary.Totals.ofFiles(period).cellCount();
                }
            }
        }
        return selected;
    }

    private Rewrite moveToPage(CellLayout layout, Summary.Grain grain, List<ArchiveFile> files) {
        List<Summary.Page> openPages = grain.pages().stream()
                .filter(page -> page.totals().fileCount() < limits.maxPageFileCount())
                .toList();
        List<ArchiveFile> pagedFiles = new ArrayList<>(store.loadFiles(openPages));
        List<ArchiveFile> smallFiles = pagedFiles.stream()
                .min(Comparator.comparingInt(ArchiveFile::rowCount))
                .filter(file -> file.rowCount() < limits.getMaxCellCount() / 4)
                .stream()
                .toList();
        pagedFiles.removeAll(smallFiles);
        pagedFiles.addAll(merger.mergeIntoPage(layout, grain.bucketMicros(), files, smallFiles));
        files.forEach(file -> finalPaths.remove(file.path()));
        return new Rewrite(files, List.of(), openPages, writePages(pagedFiles));
    }

    private List<Summary.Page> writePages(List<ArchiveFile> files) {
        List<ArchiveFile> sortedFiles = files.stream()
                .sorted(Comparator.comparingLong(file -> file.sortRange().min()))
                .toList();
        return Transforms.mapList(
                Lists.partition(sortedFiles, limits.maxPageFileCount()), page -> store.writePage(locations, page));
    }

    private static Collection<List<ArchiveFile>> groupByPeriod(TableDefinition cellTable, List<ArchiveFile> files) {
        return files.stream()
                .collect(Collectors.groupingBy(
                        file -> TimePeriod.ofFile(cellTable, file), LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    /** Returns the most files whose bounds include one time. */
    private static int countOverlaps(List<ArchiveFile> files) {
        long[] starts = files.stream()
                .mapToLong(file -> file.sortRange().min())
                .sorted()
                .toArray();
        long[] ends = files.stream()
                .mapToLong(file -> file.sortRange().max())
                .sorted()
                .toArray();
        int maxCount = 0;
        int endedCount = 0;
        for (int index = 0; index < starts.length; index++) {
            while (ends[endedCount] < starts[index]) {
                endedCount++;
            }
            maxCount = Math.max(maxCount, index + 1 - endedCount);
        }
        return maxCount;
    }
}
