package com.sonmar.incremental.segment;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.FileGroup;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.cache.ReadBudget;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.plan.FilterStatistics;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.union.ExcessBytes;
import com.sonmar.union.RowRun;
import com.sonmar.union.Split;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The table, shards and columns that a segment store holds, and the snapshot through which it reads them. Thread-safe. */
final class StoreSource {
    /** Adding a column reloads every row, so narrow ones are held before a view needs them, up to this many bytes a row. */
    private static final double MAX_SPECULATIVE_ROW_BYTES = 12;

    private static final double MAX_SPECULATIVE_VALUE_BYTES = 4;
    private static final int MAX_SPECULATIVE_COLUMN_COUNT = 16;
    private static final int MAX_SAMPLED_EXCESS_BYTES = 4 << 10;
    private static final int MAX_SECONDARY_CANDIDATE_COUNT = 3;
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** The large values that one load or one read of changes may hold on the heap. */
    private static final long MAX_EXCESS_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final StoreContext context;
    private final List<Integer> shards;
    private volatile FilterStatistics filters = new FilterStatistics();
    private final SingleFlight sampling = new SingleFlight();
    private volatile boolean isSampled;
    private volatile TableCut cut;
    private volatile List<Integer> columns = List.of();
    private int clusterColumn = SegmentLayout.NONE;

    StoreSource(StoreContext context, TableCut cut, List<Integer> shards) {
        this.context = context;
        this.cut = cut;
        this.shards = shards;
        addColumns(getTable().timeColumn() instanceof Integer timeColumn ? List.of(timeColumn) : List.of());
        addColumns(getTable().isKeyed() ? List.of(HiddenColumn.ROW_IDENTITY.getIndex()) : List.of());
    }

    StoreContext getContext() {
        return context;
    }

    /** Returns the snapshot in use, with positions that do not precede it. */
    TableCut getCut() {
        return cut;
    }

    void setCut(TableCut newCut) {
        cut = newCut;
    }

    TableDefinition getTable() {
        return cut.getDefinition();
    }

    List<Integer> getShards() {
        return shards;
    }

    FilterStatistics getFilters() {
        return filters;
    }

    /** Returns the columns of new segments. The list only grows. */
    List<Integer> getColumns() {
        return columns;
    }

    /** Takes over the columns and the filters of a store of the same table. */
    void inheritDemand(StoreSource predecessor) {
        addColumns(predecessor.columns);
        filters = predecessor.filters;
    }

    void recordFragment(Fragment fragment) {
        filters.recordFilters(fragment);
        if (!columns.containsAll(fragment.columns())) {
            if (isSampled && getTable().isKeyed() && cut.entry().archive() != null) {
                checkObjectStore();
            }
            addColumns(fragment.columns());
        }
        while (!isSampled) {
            sampling.runOrAwait(() -> {
                addColumns(findNarrowColumns());
                isSampled = true;
            });
        }
    }

    /** Throws SQLSTATE 53200, which makes the gateway scan, if one read of rows may not hold {@code excessBytes}. */
    void checkExcessBytes(long excessBytes) {
        if (excessBytes > MAX_EXCESS_BYTES) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the rows of table %s need %d bytes of memory at once, but the cache's limit is %d bytes",
                    getTable().name(), excessBytes, MAX_EXCESS_BYTES);
        }
    }

    /** Estimates the {@link ExcessBytes} of one row of the store's columns, from the largest of {@code files}. */
    double estimateExcessRowBytes(TableCut sampled, List<ArchiveFile> files) {
        List<Integer> sampledColumns = columns;
        if (sampledColumns.stream().map(getTable()::getColumnType).noneMatch(ExcessBytes::isVariableLength)) {
            return 0;
        }
        return findSampleRun(sampled, files.stream())
                .map(run ->
                        (double) ExcessBytes.estimateExcess(getTable(), run, sampledColumns) / run.estimateRowCount())
                .orElse(0.0);
    }

    SegmentWriter createWriter(List<Integer> writtenColumns) {
        int primary = chooseClusterColumn();
        List<Integer> secondary = filters.listVaryingColumns().stream()
                .filter(column ->
                        column != primary && ClusterKeys.isSupported(getTable().getColumnType(column)))
                .limit(MAX_SECONDARY_CANDIDATE_COUNT)
                .toList();
        return new SegmentWriter(
                SegmentLayout.forTable(getTable(), writtenColumns, primary, secondary),
                context.memory(),
                Medium.MEMORY);
    }

    /** Returns the column whose filters differ most between views. It changes only for one that has twice as many. */
    synchronized int chooseClusterColumn() {
        Map<Integer, Integer> counts = filters.countValues();
        int requiredCount = 2 * counts.getOrDefault(clusterColumn, 0);
        counts.entrySet().stream()
                .filter(entry -> entry.getValue() >= Math.max(2, requiredCount)
                        && ClusterKeys.isSupported(getTable().getColumnType(entry.getKey())))
                .max(Map.Entry.comparingByValue())
                .ifPresent(entry -> clusterColumn = entry.getKey());
        return clusterColumn;
    }

    /**
     * Throws SQLSTATE 58030 during an outage. A keyed table's changes read each of the store's columns from the archive,
     * so a column whose files cannot be loaded would stop all of its views.
     */
    private void checkObjectStore() {
        ObjectStore store = context.snapshots().archive().getStore();
        boolean isReachable = IntStream.range(0, store.getEndpointCount())
                .mapToObj(endpointIndex -> store.probeEndpoint(endpointIndex, PROBE_TIMEOUT))
                .toList()
                .stream()
                .allMatch(Futures::getResult);
        if (!isReachable) {
            throw SqlState.IO_ERROR.toException(
                    "cannot load another column of table %s: the object store did not reply within %d s",
                    getTable().name(), PROBE_TIMEOUT.toSeconds());
        }
    }

    private synchronized void addColumns(List<Integer> added) {
        columns = Stream.concat(columns.stream(), added.stream()).distinct().toList();
    }

    private List<Integer> findNarrowColumns() {
        TableDefinition table = getTable();
        TableCut sampled = cut;
        ArchiveSnapshot snapshot = context.snapshots().archive().loadSnapshot(sampled.entry());
        Stream<ArchiveFile> recentFiles = snapshot.getGroups().stream()
                .sorted(Comparator.comparingLong(FileGroup::getSequenceNumber).reversed())
                .limit(2)
                .flatMap(group -> snapshot.listFiles(group, Long.MAX_VALUE).stream());
        if (!(findSampleRun(sampled, recentFiles).orElse(null) instanceof RowRun run)) {
            return List.of();
        }
        List<Integer> candidates = IntStream.range(0, table.columns().size())
                .filter(column -> !table.bucketKey().contains(column)
                        && ExcessBytes.estimateExcess(table, run, List.of(column)) <= MAX_SAMPLED_EXCESS_BYTES)
                .boxed()
                .toList();
        double[] widths = measureWidths(run, candidates);
        List<Integer> narrow = new ArrayList<>();
        double rowBytes = 0;
        for (int index : IntStream.range(0, widths.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> widths[index]))
                .limit(MAX_SPECULATIVE_COLUMN_COUNT)
                .toList()) {
            rowBytes += candidates.get(index).equals(table.timeColumn()) ? 0 : widths[index];
            if (widths[index] <= MAX_SPECULATIVE_VALUE_BYTES && rowBytes <= MAX_SPECULATIVE_ROW_BYTES) {
                narrow.add(candidates.get(index));
            }
        }
        return narrow;
    }

    /** Returns the first row group of the largest of {@code files}. */
    private Optional<RowRun> findSampleRun(TableCut sampled, Stream<ArchiveFile> files) {
        return files.max(Comparator.comparingInt(ArchiveFile::getLiveRowCount))
                .flatMap(file ->
                        context
                                .splits()
                                .open(sampled.entry(), new Split.File(file, null), ScanBounds.ALL)
                                .runs()
                                .stream()
                                .findFirst());
    }

    /** Returns the encoded bytes of a value of each column in {@code run}; none if it has no rows. */
    private static double[] measureWidths(RowRun run, List<Integer> candidates) {
        try (ReadBudget.Reservation _ = run.reserveMemory(candidates)) {
            List<EncodedBatch> blocks = new ArrayList<>();
            run.fetchRows(candidates).scanRows(blocks::add);
            if (blocks.isEmpty()) {
                return new double[0];
            }
            Batch rows = blocks.get(blocks.size() / 2).decodeRows();
            return rows.columns().stream()
                    .mapToDouble(
                            column -> (double) BatchCodec.encodeTransient(Batch.of(column)).length / rows.rowCount())
                    .toArray();
        }
    }
}
