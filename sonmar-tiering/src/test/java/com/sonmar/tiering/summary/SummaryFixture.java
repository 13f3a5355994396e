package com.sonmar.tiering.summary;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.DeletionVectorWriter;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.batch.Batches;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import com.sonmar.tiering.TieringFixture;
import com.sonmar.tiering.WriterPool;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Runs a table's commits and its {@link SummaryMaintainer} on the calling thread, so that a test decides their order. */
final class SummaryFixture implements SummaryMaintainer.TableAccess, AutoCloseable {
    final TieringFixture cluster;
    final Archive archive;
    final ArchiveReader reader;
    final SummaryLimits limits;
    final List<DeclaredSummary> declarations = new ArrayList<>();

    /** The entry after each commit. */
    final List<TableEntry> history = new ArrayList<>();

    /** Runs when the maintainer asks for the head, which it does after a step's scan and before its commit. */
    Runnable beforeCommit = () -> {};

    /** Runs after the maintainer has got the head, like the commit of another writer. */
    Runnable afterHeadRead = () -> {};

    private final TableDefinition table;
    final Path jobDirectory;

    private final WriterPool pool = new WriterPool(2);
    private final TaskLease lease;
    private final ObjectLocations locations;
    private final ArchiveCommitter committer;
    private SummaryMaintainer maintainer;

    SummaryFixture(Path directory, List<Column> columns, SummaryLimits limits) {
        this(directory, columns, List.of(), limits);
    }

    SummaryFixture(Path directory, List<Column> columns, List<Integer> primaryKey, SummaryLimits limits) {
        this.limits = limits;
        jobDirectory = directory.resolve("running-jobs");
        cluster = new TieringFixture(directory, Map.of("tiering.shared-round-rows", "1"));
        cluster.stopNode("tiering-1");
        archive = cluster.archive;
        reader = new ArchiveReader(cluster.store, 0);
        table = cluster.createTable(columns, primaryKey, 0);
        lease = cluster.metadata.getTaskLeases().tryAcquire("test").orElseThrow();
        locations = new ObjectLocations(cluster.getTableLocation(table), lease.getId());
        committer = new ArchiveCommitter(
                archive, cluster.metadata.getCatalogStore(), cluster.metadata.getTaskLeases(), lease, locations);
        restartMaintainer();
    }

    void restartMaintainer() {
        maintainer = new SummaryMaintainer(
                archive, reader, pool, committer, locations, this, limits, new CrashGuard(jobDirectory));
    }

    CellMerger createMerger(long maxOpenBytes) {
        return new CellMerger(
                reader,
                cellTable -> new DataFileWriter(
                        archive.getStore(), locations, cellTable, ArchiveFile.ANY_SHARD, pool.getCellBufferBytes()),
                limits,
                maxOpenBytes);
    }

    SummaryMaintainer getMaintainer() {
        return maintainer;
    }

    /** Declares a summary of all times with the count of rows and the sums of {@code summedColumns}. */
    void declareSummary(long maxBucketMicros, List<Integer> dimensions, List<Integer> summedColumns) {
        declarations.add(new DeclaredSummary(
                table.id(), defineSummary(dimensions, summedColumns), TimeRanges.NULL_TIME, maxBucketMicros));
    }

    SummaryDefinition defineSummary(List<Integer> dimensions, List<Integer> summedColumns) {
        Function<Integer, SummaryDefinition.Field> getField =
                column -> SummaryDefinition.Field.of(table.columns().get(column));
        return SummaryDefinition.create(
                dimensions.stream().map(getField),
                Stream.concat(
                        Stream.of(SummaryDefinition.Measure.ROW_COUNT),
                        summedColumns.stream()
                                .map(column -> new SummaryDefinition.Measure("sum", getField.apply(column), null))));
    }

    SummaryIndex loadIndex() {
        return archive.loadSummaries(getCachedHead());
    }

    List<WrittenFile> writeRows(List<Batch> batches) {
        DataFileWriter writer = new DataFileWriter(
                cluster.store, locations, table, table.isKeyed() ? 0 : ArchiveFile.ANY_SHARD, 1 << 28);
        for (Batch rows : batches) {
            Vector zeros = LongVector.of(new long[rows.rowCount()]);
            writer.appendRows(Batches.appendColumns(rows, Batch.of(zeros, zeros, zeros)));
        }
        return writer.finishFiles();
    }

    SnapshotChange.Tiering createRound(List<WrittenFile> files) {
        LogCoverage start = archive.loadCoverage(getCachedHead());
        LogCoverage end =
                new LogCoverage(Transforms.mapList(start.positions(), position -> position + 1), start.offsets());
        return new SnapshotChange.Tiering(start, end, files, Map.of());
    }

    void tierRows(Batch rows) {
        commitChange(summarizeRound(getCachedHead(), createRound(writeRows(List.of(rows)))));
    }

    RoundSummarizer createSummarizer(TableEntry base) {
        return new RoundSummarizer(archive, reader, pool, locations, limits, base);
    }

    SnapshotChange.Tiering summarizeRound(TableEntry base, SnapshotChange.Tiering round) {
        RoundSummarizer summarizer = createSummarizer(base);
        summarizer.addFiles(round);
        return summarizer.attachCells(round, List.of(summarizer.finishCells()));
    }

    void importRows(Batch rows) {
        commitChange(new SnapshotChange.Import(List.of(), writeRows(List.of(rows))));
    }

    /** Rewrites the files that have a time before {@code firstTime} without those rows. */
    void removeRowsBefore(long firstTime) {
        List<ArchiveFile> files = cluster.listFiles(getCachedHead()).stream()
                .filter(file -> file.sortRange().min() < firstTime)
                .toList();
        commitChange(new SnapshotChange.Retention(files, copyRows(files, time -> time < firstTime), firstTime));
    }

    /** Gives deletion vectors to the files that have rows on the UTC day from {@code dayStart}, for every second one of those rows. */
    void eraseRows(long dayStart) {
        IntegerRange day = new IntegerRange(dayStart, dayStart + SummaryTimes.DAY - 1);
        Map<ArchiveFile, RoaringBitmap> deletedRows = new HashMap<>();
        for (ArchiveFile file : cluster.listFiles(getCachedHead())) {
            RoaringBitmap rows = reader.loadDeletedRows(file).clone();
            for (RowGroup rowGroup : reader.listRowGroups(table, file, ScanBounds.ALL)) {
                reader.readRowGroup(table, file, rowGroup, List.of(0)).forEachRemaining(times -> {
                    for (int row = 0; row < times.batch().rowCount(); row += 2) {
                        if (times.batch().getColumn(0).getObject(row) instanceof Long time
                                && time >= day.min()
                                && time <= day.max()) {
                            rows.add(times.firstRow() + row);
                        }
                    }
                });
            }
            if (!rows.equals(reader.loadDeletedRows(file))) {
                deletedRows.put(file, rows);
            }
        }
        TableEntry head = getCachedHead();
        SnapshotChange erasure =
                new SnapshotChange.Erasure(List.of(), deletedRows, day, List.of(day), null, 1, null, Instant.EPOCH);
        cluster.metadata
                .getCatalogStore()
                .commitArchive(
                        table.id(),
                        _ -> true,
                        head.archive(),
                        archive.writeSnapshot(locations, head, erasure, new DeletionVectorWriter(archive, locations)),
                        lease,
                        true);
        history.add(getCachedHead());
    }

    void compactRows() {
        List<ArchiveFile> files = cluster.listFiles(getCachedHead());
        commitChange(new SnapshotChange.Compaction(files, copyRows(files, _ -> false)));
    }

    void commitChange(SnapshotChange change) {
        commitChange(getCachedHead(), change);
    }

    void commitChange(TableEntry base, SnapshotChange change) {
        history.add(committer.commitChange(base, change).getTable(table.id()));
    }

    List<ArchiveFile> listCellFiles(Summary.Grain grain) {
        return Stream.concat(grain.files().stream(), archive.getSummaryStore().loadFiles(grain.pages()).stream())
                .toList();
    }

    /** Returns the keys and the results of the merged cells of {@code grain}. */
    Batch readResults(Summary summary, Summary.Grain grain) {
        CellLayout layout = new CellLayout(getCachedHead().definition(), summary.definition());
        TableDefinition cellTable = layout.createCellTable();
        GroupTable groups = layout.createGroupTable();
        List<Integer> columns =
                IntStream.range(0, cellTable.columns().size()).boxed().toList();
        listCellFiles(grain).forEach(file -> reader.readLiveRows(cellTable, file, columns, groups::mergeStates));
        return groups.getResults();
    }

    @Override
    public TableEntry getCachedHead() {
        return cluster.readHead(table);
    }

    @Override
    public List<DeclaredSummary> listDeclarations() {
        return declarations;
    }

    @Override
    public <T> T runBesideRounds(Function<TableEntry, T> step) {
        return step.apply(getCachedHead());
    }

    @Override
    public <T> T runOnHead(Function<TableEntry, T> step) {
        beforeCommit.run();
        TableEntry head = getCachedHead();
        afterHeadRead.run();
        T result = step.apply(head);
        if (!getCachedHead().equals(head)) {
            history.add(getCachedHead());
        }
        return result;
    }

    @Override
    public void close() {
        pool.close();
        cluster.close();
    }

    private List<WrittenFile> copyRows(List<ArchiveFile> files, LongPredicate isDropped) {
        List<Integer> columns =
                IntStream.range(0, table.columns().size()).boxed().toList();
        List<Batch> batches = new ArrayList<>();
        files.forEach(file -> reader.readLiveRowsExcept(table, file, columns, 0, isDropped, batches::add));
        return writeRows(batches);
    }
}
