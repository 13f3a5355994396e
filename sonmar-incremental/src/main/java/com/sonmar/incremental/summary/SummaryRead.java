package com.sonmar.incremental.summary;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.summary.Summary;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.request.SplitScan;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cells of one summary that stand for a snapshot's rows in a query.
 *
 * @param times those whose archived rows the query must not read; the {@code parts} cover each of them exactly once
 */
public record SummaryRead(SummaryQuery query, CellLayout layout, TimeRanges times, List<Part> parts) {
    /** The part of {@code cells} that is in the whole buckets {@code times}. */
    public record Part(TimeRanges times, Summary.Grain cells) {
        List<ArchiveFile> listFiles(Archive archive) {
            return Stream.concat(
                            cells.files().stream(),
                            SummaryTimes.selectFiles(archive.getSummaryStore().loadFiles(cells.pages()), times)
                                    .stream())
                    .toList();
        }
    }

    public SummaryRead {
        TimeRanges uncovered = times;
        for (Part part : parts) {
            checkState(
                    part.times.subtract(uncovered).isEmpty()
                            && part.times
                                    .alignOutward(part.cells.bucketMicros())
                                    .equals(part.times),
                    "the buckets %s of %s microseconds are partial, or outside the uncovered times %s",
                    part.times,
                    part.cells.bucketMicros(),
                    uncovered);
            uncovered = uncovered.subtract(part.times);
        }
        checkState(uncovered.isEmpty(), "no cells cover the times %s", uncovered);
    }

    /** Returns the number of cells in the selected files and pages. */
    public long countCells() {
        return parts.stream()
                .mapToLong(part -> part.cells.computeTotals().cellCount())
                .sum();
    }

    /**
     * Returns the scans of the cells of added rows, or of removed ones. Their outputs are partial states of the query. It throws if a
     * page is damaged.
     */
    public List<SplitScan> listCellScans(Archive archive, boolean isRemoval) {
        if (isRemoval && !layout.table().isKeyed()) {
            return List.of();
        }
        TableEntry cellTable = new TableEntry(layout.createCellTable(), List.of(), null, false);
        return parts.stream()
                .map(part -> new SplitScan(
                        cellTable,
                        createCellFragment(cellTable.definition(), part.times, isRemoval),
                        toSplits(part.listFiles(archive))))
                .filter(scan -> !scan.splits().isEmpty())
                .toList();
    }

    /** Returns the scans of the other rows of the append-only {@code table} at {@code positions}: the archived ones with other times, and the log's. */
    public List<SplitScan> listRowScans(Archive archive, TableEntry table, List<Long> positions) {
        Fragment fragment = query.fragment();
        ArchiveSnapshot snapshot = archive.loadSnapshot(table);
        TimeRanges rawTimes = query.times().subtract(times);
        Set<ArchiveFile> files =
                new LinkedHashSet<>(snapshot.planFiles(restrictBounds(rawTimes.subtract(TimeRanges.NULLS))));
        if (rawTimes.contains(TimeRanges.NULL_TIME)) {
            files.addAll(snapshot.planUnpartitionedFiles(fragment.bounds()));
        }
        List<Split> tails = SplitPlanner.createSplits(
                table.definition(), List.of(), archive.loadCoverage(table), positions, fragment.bounds());
        return Stream.of(
                        new SplitScan(table, createRawFragment(rawTimes), toSplits(files)),
                        new SplitScan(table, fragment, tails))
                .filter(scan -> !scan.splits().isEmpty())
                .toList();
    }

    private ScanBounds restrictBounds(TimeRanges rawTimes) {
        Map<Integer, List<ValueRange>> ranges =
                new HashMap<>(query.fragment().bounds().ranges());
        ranges.putAll(TimeColumn.toBounds(layout.table(), rawTimes).ranges());
        return new ScanBounds(ranges);
    }

    /** Bounds only permit skipping, so a filter removes the covered rows. */
    private Fragment createRawFragment(TimeRanges rawTimes) {
        Fragment fragment = query.fragment();
        int timeColumn = requireNonNull(fragment.table().timeColumn());
        List<Integer> columns = new ArrayList<>(fragment.columns());
        if (!columns.contains(timeColumn)) {
            columns.add(timeColumn);
        }
        Expression time = new Expression.ColumnReference(
                columns.indexOf(timeColumn), fragment.table().getColumnType(timeColumn));
        List<Stage> stages = new ArrayList<>(fragment.stages());
        stages.addFirst(new Stage.Filter(
                Expressions.not(SummaryTimes.createPredicate(time, times)),
                listIndexes(fragment.columns().size())));
        return new Fragment(
                fragment.table(), columns, restrictBounds(rawTimes), fragment.context(), stages, fragment.output());
    }

    /** Runs the stages of the query's cube plan, each of which keeps all of its columns, on the cell columns that they need. */
    private Fragment createCellFragment(TableDefinition cellTable, TimeRanges buckets, boolean isRemoval) {
        CubePlan plan = query.plan();
        List<Expression> cellColumns = query.mapCubeColumns(layout);
        List<Integer> scanColumns = new ArrayList<>(cellColumns.stream()
                .map(column -> ((Expression.ColumnReference) column).index())
                .distinct()
                .toList());
        List<Expression> cellConditions = new ArrayList<>();
        if (layout.table().isKeyed()) {
            Expression removal = new Expression.ColumnReference(scanColumns.size(), DataType.BOOLEAN);
            scanColumns.add(layout.findRemovalColumn());
            cellConditions.add(isRemoval ? removal : Expressions.not(removal));
        }
        cellConditions.add(SummaryTimes.createPredicate(cellColumns.getFirst(), buckets));
        int shift = scanColumns.size() - cellColumns.size();
        UnaryOperator<Expression> remap = expression -> Expressions.remapColumns(
                expression,
                column -> column < cellColumns.size()
                        ? scanColumns.indexOf(((Expression.ColumnReference) cellColumns.get(column)).index())
                        : column + shift);
        List<Stage> stages = new ArrayList<>();
        for (Stage stage : plan.stages()) {
            stages.add(
                    switch (stage) {
                        case Stage.Filter filter ->
                            new Stage.Filter(
                                    remap.apply(filter.predicate()),
                                    listIndexes(filter.outputColumns().size() + shift));
                        case Stage.Join join ->
                            new Stage.Join(
                                    join.joinType(),
                                    join.probeColumnCount() + shift,
                                    join.build(),
                                    remap.apply(join.condition()),
                                    listIndexes(join.outputColumns().size() + shift));
                    });
        }
        // The search among the buckets costs more than most of the query's own filters, so it follows those.
        stages.add(
                (int) stages.stream().takeWhile(Stage.Filter.class::isInstance).count(),
                new Stage.Filter(Expressions.and(cellConditions), listIndexes(scanColumns.size())));
        Map<Integer, List<ValueRange>> ranges =
                new HashMap<>(TimeColumn.toBounds(cellTable, buckets).ranges());
        plan.dimensionBounds()
                .ranges()
                .forEach((dimension, values) ->
                        ranges.put(((Expression.ColumnReference) cellColumns.get(1 + dimension)).index(), values));
        return new Fragment(
                cellTable,
                scanColumns,
                new ScanBounds(ranges),
                query.fragment().context(),
                stages,
                new FragmentOutput.MergedStates(
                        Plans.rewriteAll(plan.outputs(), remap),
                        (FragmentOutput.PartialAggregate) query.fragment().output()));
    }

    private static List<Split> toSplits(Collection<ArchiveFile> files) {
        return files.stream().<Split>map(file -> new Split.File(file, null)).toList();
    }

    private static List<Integer> listIndexes(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
