package com.sonmar.gateway.system;

import com.google.common.base.Suppliers;
import com.sonmar.archive.Archive;
import com.sonmar.archive.SnapshotTotals;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.coordinator.Coordinator;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.TableEntry;
import com.sonmar.node.NodeReport;
import com.sonmar.rpc.RpcClient;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The system tables of tables, their two tiers and their snapshots. */
public record StorageTables(MetadataClient metadata, RpcClient rpc, Archive archive, Coordinator coordinator) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageTables.class);
    private static final int MAX_CONCURRENT_READS = 16;
    private static final Duration TAIL_COUNT_TIMEOUT = Duration.ofSeconds(10);

    private record Lag(String nodeName, double seconds) {}

    private record TieringRow(
            TableEntry table,
            Optional<SnapshotTotals> snapshot,
            Supplier<Optional<Long>> tailRowCount,
            Optional<Lag> lag) {}

    private record SnapshotRow(String tableName, ArchivePointer pointer, SnapshotTotals totals) {}

    public void registerTables(SystemTables tables) {
        tables.register(new SummaryTable(archive).createTable());
        tables.register(new ErasureTable(archive, metadata.getCatalogStore()).createTable());
        tables.register(new SystemTable<>(
                        "sonmar.saved_cuts",
                        context -> context.getCut().getCatalog().getSavedCuts())
                .addColumn("name", DataType.TEXT, CatalogObject.SavedCut::name)
                .addColumn(
                        "taken_at",
                        DataType.TIMESTAMPTZ,
                        cut -> Instant.EPOCH.plus(cut.timestampMicros(), ChronoUnit.MICROS))
                .addColumn("catalog_version", DataType.BIGINT, CatalogObject.SavedCut::catalogVersion)
                .addColumn(
                        "token",
                        DataType.TEXT,
                        cut -> coordinator.getCutResolver().formatToken(Cut.of(cut))));
        tables.register(new SystemTable<>(
                        "sonmar.tables",
                        context ->
                                listTables(context).map(TableEntry::definition).toList())
                .addColumn("table_name", DataType.TEXT, TableDefinition::name)
                .addColumn("table_id", DataType.BIGINT, TableDefinition::id)
                .addColumn("keyed", DataType.BOOLEAN, TableDefinition::isKeyed)
                .addColumn("bucket_count", DataType.INTEGER, TableDefinition::bucketCount));
        tables.register(new SystemTable<>("sonmar.tiering", this::readTiering)
                .addColumn(
                        "table_name",
                        DataType.TEXT,
                        row -> row.table().definition().name())
                .addColumn("paused", DataType.BOOLEAN, row -> row.table().tieringPaused())
                .addColumn(
                        "snapshot_id",
                        DataType.BIGINT,
                        row -> Optional.ofNullable(row.table().archive())
                                .map(ArchivePointer::snapshotId)
                                .orElse(null))
                .addColumn(
                        "archive_rows",
                        DataType.BIGINT,
                        row -> row.snapshot().map(SnapshotTotals::rowCount).orElse(0L))
                .addColumn(
                        "archive_files",
                        DataType.BIGINT,
                        row -> row.snapshot().map(SnapshotTotals::fileCount).orElse(0L))
                .addColumn(
                        "archive_bytes",
                        DataType.BIGINT,
                        row -> row.snapshot().map(SnapshotTotals::sizeInBytes).orElse(0L))
                .addColumn(
                        "tail_rows",
                        DataType.BIGINT,
                        row -> row.tailRowCount().get().orElse(null))
                .addColumn(
                        "node_name",
                        DataType.TEXT,
                        row -> row.lag().map(Lag::nodeName).orElse(null))
                .addColumn(
                        "lag_seconds",
                        DataType.BIGINT,
                        row -> row.lag().map(lag -> Math.round(lag.seconds())).orElse(null)));
        tables.register(new SystemTable<>("sonmar.snapshots", this::readSnapshots)
                .addColumn("table_name", DataType.TEXT, SnapshotRow::tableName)
                .addColumn("snapshot_id", DataType.BIGINT, row -> row.pointer().snapshotId())
                .addColumn(
                        "committed_at",
                        DataType.TIMESTAMPTZ,
                        row -> row.totals().commitTime())
                .addColumn("operation", DataType.TEXT, row -> row.totals().operation())
                .addColumn("row_count", DataType.BIGINT, row -> row.totals().rowCount())
                .addColumn("file_count", DataType.BIGINT, row -> row.totals().fileCount())
                .addColumn("size_bytes", DataType.BIGINT, row -> row.totals().sizeInBytes())
                .addColumn(
                        "metadata_location", DataType.TEXT, row -> row.pointer().metadataLocation()));
    }

    private static Stream<TableEntry> listTables(SystemContext context) {
        return context.getCut().getCatalog().getTables().stream();
    }

    private List<TieringRow> readTiering(SystemContext context) {
        Map<String, Lag> lagsByTable = readLags();
        PinnedCut cut = context.getCut();
        // Only a statement that reads tail_rows waits for the workers.
        Supplier<Map<Long, Long>> tailRowCounts = Suppliers.memoize(() -> countTailRows(cut));
        return listTables(context)
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_READS,
                        table -> new TieringRow(
                                table,
                                archive.loadSnapshot(table).findTotals(),
                                () -> Optional.ofNullable(tailRowCounts
                                        .get()
                                        .get(table.definition().id())),
                                Optional.ofNullable(lagsByTable.get(
                                        Long.toString(table.definition().id()))))))
                .toList();
    }

    /** Omits a table that no worker counts in time, which must not hide the other tables and columns. */
    private Map<Long, Long> countTailRows(PinnedCut cut) {
        Map<Long, Long> countsByTable = new ConcurrentHashMap<>();
        try (TaskGroup counts = new TaskGroup(MAX_CONCURRENT_READS)) {
            for (TableEntry table : cut.getCatalog().getTables()) {
                counts.submit(() -> {
                    try {
                        countsByTable.put(table.definition().id(), coordinator.countTailChanges(table, cut));
                    } catch (SonmarException e) {
                        LOGGER.warn(
                                "Cannot count the tail of table {}: {}",
                                table.definition().name(),
                                e.getMessage());
                    }
                });
            }
            counts.awaitCompletion(TAIL_COUNT_TIMEOUT);
            return Map.copyOf(countsByTable);
        }
    }

    /**
     * Returns the lags by table ID, since a dropped table's task may still report under a name that is in use again. A
     * table has no lag while no tiering node that answers holds its task.
     */
    private Map<String, Lag> readLags() {
        Map<String, Lag> lagsByTable = new ConcurrentHashMap<>();
        List<CompletableFuture<Void>> replies = metadata.getMembership().getMembers(Role.TIERING).stream()
                .map(member -> rpc.call(
                                member.rpcAddress(),
                                NodeReport.READ_GAUGES,
                                "sonmar.tiering.lag",
                                ClusterTables.NODE_TIMEOUT)
                        .exceptionally(_ -> new NodeReport.GaugeValue[0])
                        .thenAccept(gauges -> Arrays.stream(gauges)
                                .filter(gauge -> gauge.tags().containsKey("table_id"))
                                .forEach(gauge -> lagsByTable.put(
                                        gauge.tags().get("table_id"), new Lag(member.name(), gauge.value())))))
                .toList();
        replies.forEach(Futures::getResult);
        return lagsByTable;
    }

    private List<SnapshotRow> readSnapshots(SystemContext context) {
        Set<Long> tableIds =
                listTables(context).map(table -> table.definition().id()).collect(Collectors.toSet());
        return readRetainedEntries()
                .filter(table -> tableIds.contains(table.definition().id()))
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READS, this::readSnapshot))
                .flatMap(Optional::stream)
                .distinct()
                .toList();
    }

    private Stream<TableEntry> readRetainedEntries() {
        return metadata.getCatalogStore().readHistory().stream().flatMap(history -> history.retained().stream());
    }

    /** Returns nothing before the table's first commit, and for a snapshot that has expired since it was listed. */
    private Optional<SnapshotRow> readSnapshot(TableEntry table) {
        try {
            return archive.loadSnapshot(table)
                    .findTotals()
                    .map(totals -> new SnapshotRow(
                            table.definition().name(), Objects.requireNonNull(table.archive()), totals));
        } catch (SonmarException e) {
            // Expiry advances the horizon before it deletes, so a file of a snapshot that is still retained is lost.
            if (e.getState() == SqlState.UNDEFINED_FILE
                    && readRetainedEntries().noneMatch(entry -> Objects.equals(entry.archive(), table.archive()))) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
