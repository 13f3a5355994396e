package com.sonmar.incremental.segment;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.FileGroup;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.SingleFlight;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.plan.FilterStatistics;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.ResidentRows;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.union.ExcessBytes;
import com.sonmar.union.RowRun;
import com.sonmar.union.Split;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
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
    private static final Duration COLUMN_AGE_MARGIN = Duration.ofSeconds(30);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** The large values that one load or one read of changes may hold on the heap. */
    private static final long MAX_EXCESS_BYTES = HeapLimit.SEGMENT_LARGE_VALUES.getBytes();

    private final StoreContext context;
    private final List<Integer> shards;
    private final BitSet excludedShards;
    private final ColumnDemand demand;
    private volatile FilterStatistics filters = new FilterStatistics();
    private final SingleFlight sampling = new SingleFlight();
    private volatile boolean isSampled;
    private volatile TableCut cut;
    private volatile boolean hasRepeatedRequests;
    private int clusterColumn = SegmentLayout.NONE;

    StoreSource(StoreContext context, TableCut cut, List<Integer> shards) {
        this.context = context;
        this.cut = cut;
        this.shards = shards;
        excludedShards = complementShards(cut, shards);
        demand = new ColumnDemand(TimeColumn.fromDuration(getTable(), COLUMN_AGE_MARGIN));
        demand.addPermanentColumns(
                getTable().timeColumn() instanceof Integer timeColumn ? List.of(timeColumn) : List.of());
        demand.addPermanentColumns(getTable().isKeyed() ? List.of(HiddenColumn.ROW_IDENTITY.getIndex()) : List.of());
    }

    /** Returns the table's shards other than {@code shards}. */
    static BitSet complementShards(TableCut cut, List<Integer> shards) {
        BitSet others = new BitSet();
        others.set(
                0,
                BucketRouter.getUsedShardCount(
                        cut.getDefinition(), cut.positions().values().length));
        shards.forEach(others::clear);
        return others;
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

    /** Returns the table's other shards, whose rows the segments of a predecessor may still have. */
    BitSet getExcludedShards() {
        return excludedShards;
    }

    ColumnDemand getDemand() {
        return demand;
    }

    FilterStatistics getFilters() {
        return filters;
    }

    /** Returns the columns of new changes: those in demand, and {@code requiredColumns}. */
    List<Integer> listColumns(List<Integer> requiredColumns) {
        return uniteColumns(demand.getColumns(), requiredColumns);
    }

    /** Returns the columns of a load of {@code times}. */
    List<Integer> listColumns(List<Integer> requiredColumns, TimeRanges times) {
        long endTime = times.isEmpty() ? TimeRanges.MAX_TIME : times.getEnd(times.getRangeCount() - 1);
        return uniteColumns(demand.selectColumns(demand.getColumns(), endTime), requiredColumns);
    }

    private static List<Integer> uniteColumns(List<Integer> columns, List<Integer> added) {
        return columns.containsAll(added)
                ? columns
                : Stream.concat(columns.stream(), added.stream())
                        .distinct()
                        .sorted()
                        .toList();
    }

    /** Takes over the columns and the filters of a store of the same table. */
    synchronized void inheritDemand(StoreSource predecessor) {
        ColumnTranslation translation = new ColumnTranslation(predecessor.getTable(), getTable());
        demand.recordAges(translation.translateKeys(predecessor.demand.getAges()), predecessor.demand.getNow());
        filters = predecessor.filters;
        clusterColumn = translation.translateColumn(predecessor.chooseClusterColumn());
        hasRepeatedRequests = predecessor.hasRepeatedRequests;
        if (predecessor.isSampled
                && predecessor.cut.content().id() == cut.content().id()) {
            demand.addPermanentColumns(translation.retainColumns(predecessor.demand.listPermanentColumns()));
            isSampled = true;
        }
    }

    /** Takes over the columns and the filters of another worker's store. */
    void recordResidentRows(ResidentRows rows) {
        demand.recordAges(
                new ColumnTranslation(rows.cut().getDefinition(), getTable()).translateKeys(rows.agesByColumn()),
                rows.now());
        filters.addBitmaps(rows.filterBitmaps());
        sampleColumns();
    }

    /**
     * Makes the store hold {@code columns}, which {@code input} reads from {@code startTime} on, and counts its filters. Returns false
     * instead if a query that is not repeated would add columns or times to those of repeated ones.
     */
    boolean recordFragment(DeltaInput input, List<Integer> columns, long startTime, boolean isRepeated) {
        filters.recordFilters(input.fragment());
        if (!isRepeated && hasRepeatedRequests) {
            return demand.includesRequest(columns, startTime);
        }
        if (isSampled
                && getTable().isKeyed()
                && cut.entry().archive() != null
                && !demand.getColumns().containsAll(columns)) {
            checkObjectStore();
        }
        demand.recordRequest(columns, startTime, TimeColumn.fromMicros(getTable(), input.nowMicros()));
        if (isRepeated) {
            hasRepeatedRequests = true;
        }
        sampleColumns();
        return true;
    }

    private void sampleColumns() {
        while (!isSampled) {
            sampling.runOrAwait(() -> {
                demand.addPermanentColumns(findNarrowColumns());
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

    /** Estimates the {@link ExcessBytes} of one row of {@code sampledColumns}, from the largest of {@code files}. */
    double estimateExcessRowBytes(TableCut sampled, List<Integer> sampledColumns, List<ArchiveFile> files) {
        if (sampledColumns.stream().map(getTable()::getColumnType).noneMatch(ExcessBytes::isVariableLength)) {
            return 0;
        }
        return findSampleRun(sampled, files.stream())
                .map(run ->
                        (double) ExcessBytes.estimateExcess(getTable(), run, sampledColumns) / run.estimateRowCount())
                .orElse(0.0);
    }

    PartitionWriter createPartitionWriter(List<Integer> columns) {
        return new PartitionWriter(
                createWriter(SegmentLayout.appendShardColumn(columns)),
                context.scheduler(),
                excludedShards,
                getTable().isKeyed(),
                RangeReader.MAX_BUFFERED_ROW_COUNT);
    }

    SegmentWriter createWriter(List<Integer> writtenColumns) {
        int primary = chooseClusterColumn();
        List<Integer> secondary = filters.listVaryingColumns(getTable()).stream()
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
        Map<Integer, Integer> counts = filters.countValues(getTable());
        int requiredCount = 2 * counts.getOrDefault(clusterColumn, 0);
        counts.entrySet().stream()
                .filter(entry -> entry.getValue() >= Math.max(2, requiredCount)
                        && ClusterKeys.isSupported(getTable().getColumnType(entry.getKey())))
                .max(Map.Entry.comparingByValue())
                .ifPresent(entry -> clusterColumn = entry.getKey());
        return clusterColumn == SegmentLayout.DROPPED ? SegmentLayout.NONE : clusterColumn;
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
        try (MemoryReservation _ = run.reserveMemory(candidates)) {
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
