package com.sonmar.tiering.summary;

import com.google.common.math.IntMath;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.TimePeriod;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the cell files of one table's summaries, without committing them. The caller holds the task's write lock. */
final class SummaryWriter {
    /** This many files of one period and size class are merged. */
    private static final int MERGED_FILE_COUNT = 8;

    /** A conservative size of a cell's column in a table, which bounds a merge. */
    private static final int CELL_COLUMN_BYTES = 48;

    private final CellAggregator aggregator;
    private final Function<TableDefinition, DataFileWriter> writerFactory;

    /** Outputs of merges that gave as many files as they took. */
    private final Set<String> finalPaths = new HashSet<>();

    private record MergeClass(TimePeriod period, int sizeClass) {}

    SummaryWriter(CellAggregator aggregator, Function<TableDefinition, DataFileWriter> writerFactory) {
        this.aggregator = aggregator;
        this.writerFactory = writerFactory;
    }

    /** Returns {@code index} with the cells of the rows in {@code files}. */
    SummaryIndex addRows(TableDefinition table, SummaryIndex index, List<ArchiveFile> files) {
        List<Summary> summaries = index.summaries().stream()
                .filter(summary -> summary.definition().matchesTable(table))
                .toList();
        List<CellAggregator.Target> targets = summaries.stream()
                .map(summary -> new CellAggregator.Target(
                        createTable(table, summary), SummaryTimes.findValidTimes(index, summary)))
                .toList();
        aggregator.addRows(table, files, targets, aggregator.pool().getThreadCount());
        return index.withSummaries(aggregator
                .pool()
                .runJobs(
                        IntStream.range(0, summaries.size()).boxed().toList(),
                        summary -> addCells(
                                summaries.get(summary), targets.get(summary).cells(), TimeRanges.NONE)));
    }

    /** Returns an empty table for the finest grain of {@code summary}. */
    CellTable createTable(TableDefinition table, Summary summary) {
        return aggregator.createTable(
                new CellLayout(table, summary.definition()),
                summary.grains().getFirst().bucketMicros());
    }

    /** Returns {@code summary} with {@code cells} in each grain. They include all rows at {@code addedTimes}, which it lacked. */
    Summary addCells(Summary summary, CellTable cells, TimeRanges addedTimes) {
        List<Summary.Grain> grains = new ArrayList<>();
        CellTable rolledUp = cells;
        for (Summary.Grain grain : summary.grains()) {
            rolledUp = rolledUp.rollUp(grain.bucketMicros());
            grains.add(replaceFiles(grain, List.of(), rolledUp.writeFiles(writerFactory)));
        }
        return new Summary(
                summary.definition(),
                SummaryTimes.toRanges(SummaryTimes.fromRanges(summary.times()).unite(addedTimes)),
                grains);
    }

    /** Returns {@code summary} without the times and the cells of {@code days}. No bucket spans two days. */
    Summary removeDays(TableDefinition table, Summary summary, TimeRanges days) {
        CellLayout layout = new CellLayout(table, summary.definition());
        TimeRanges times = SummaryTimes.fromRanges(summary.times());
        TimeRanges removedDays = days.intersect(times.alignOutward(SummaryTimes.DAY));
        List<Summary.Grain> grains = new ArrayList<>();
        for (Summary.Grain grain : summary.grains()) {
            List<ArchiveFile> inputs = SummaryTimes.selectFiles(grain.files(), removedDays);
            List<ArchiveFile> outputs = inputs.stream()
                    .filter(file -> !removedDays.encloses(
                            file.sortRange().min(), file.sortRange().max()))
                    .flatMap(file -> rewriteFiles(layout, grain, List.of(file), removedDays).stream())
                    .toList();
            grains.add(replaceFiles(grain, inputs, outputs));
        }
        return new Summary(summary.definition(), SummaryTimes.toRanges(times.subtract(days)), grains);
    }

    /** Returns {@code summary} after at most one merge of small files in each grain. */
    Summary mergeFiles(TableDefinition table, Summary summary) {
        CellLayout layout = new CellLayout(table, summary.definition());
        List<Summary.Grain> grains = new ArrayList<>();
        for (Summary.Grain grain : summary.grains()) {
            List<ArchiveFile> inputs = selectMerge(layout, grain);
            List<ArchiveFile> outputs =
                    inputs.isEmpty() ? List.of() : rewriteFiles(layout, grain, inputs, TimeRanges.NONE);
            if (outputs.size() >= inputs.size()) {
                outputs.forEach(file -> finalPaths.add(file.path()));
            }
            grains.add(replaceFiles(grain, inputs, outputs));
        }
        return new Summary(summary.definition(), summary.times(), grains);
    }

    boolean needsMerge(TableDefinition table, Summary summary) {
        CellLayout layout = new CellLayout(table, summary.definition());
        return summary.grains().stream()
                .anyMatch(grain -> !selectMerge(layout, grain).isEmpty());
    }

    /** A size class is a factor of {@link #MERGED_FILE_COUNT}, so a cell is rewritten a logarithmic number of times. */
    private List<ArchiveFile> selectMerge(CellLayout layout, Summary.Grain grain) {
        TableDefinition cellTable = layout.createCellTable();
        long maxRowCount =
                aggregator.maxBytes() / CELL_COLUMN_BYTES / cellTable.columns().size() / MERGED_FILE_COUNT;
        return grain.files().stream()
                .filter(file -> file.rowCount() <= maxRowCount && !finalPaths.contains(file.path()))
                .sorted(Comparator.comparingLong(file -> file.sortRange().min()))
                .collect(Collectors.groupingBy(file -> new MergeClass(
                        TimePeriod.ofFile(cellTable, file), IntMath.log2(file.rowCount(), RoundingMode.FLOOR) / 3)))
                .values()
                .stream()
                .filter(files -> files.size() >= MERGED_FILE_COUNT)
                .map(files -> files.subList(0, MERGED_FILE_COUNT))
                .findFirst()
                .orElse(List.of());
    }

    private List<ArchiveFile> rewriteFiles(
            CellLayout layout, Summary.Grain grain, List<ArchiveFile> files, TimeRanges droppedTimes) {
        return aggregator.pool().runJob(() -> {
            CellTable cells = aggregator.createTable(layout, grain.bucketMicros());
            files.forEach(file -> aggregator.readCells(layout, file, droppedTimes, cells::addCells));
            return cells.writeFiles(writerFactory);
        });
    }

    private static Summary.Grain replaceFiles(Summary.Grain grain, List<ArchiveFile> removed, List<ArchiveFile> added) {
        Set<ArchiveFile> removedSet = Set.copyOf(removed);
        return new Summary.Grain(
                grain.bucketMicros(),
                Stream.concat(grain.files().stream().filter(file -> !removedSet.contains(file)), added.stream())
                        .toList());
    }
}
