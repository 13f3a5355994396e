package com.sonmar.benchmark.metadata;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.ObjectStore;
import com.sonmar.benchmark.data.Holiday;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.settings.Settings;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Plans, commits, compacts and expires over six years of synthetic manifests, and checks the plans against a model. */
public final class MetadataBenchmark {
    private static final String CUT_RETENTION = "1s";

    public static final Map<String, String> SETTINGS =
            Map.of("cut.retention", CUT_RETENTION, "object-store.latency", "20ms", "object-store.failure-rate", "0.01");

    private static final int CHECKPOINT_COUNT = 10;
    private static final int WARM_PLAN_COUNT = 20;
    private static final double DISK_BYTES_PER_FILE = 200;
    private static final double MEMORY_BYTES = 6e9;
    private static final Pattern SCAN_SUMMARY = Pattern.compile("Archive: (\\d+) rows");

    private final Options options;
    private final Console console;
    private final Measurements measurements = new Measurements();

    /** Each round replaces the deletion vectors of {@code changedFileCount} files, chosen uniformly from all six years. */
    public record Options(int fileCount, int commitCount, int changedFileCount, long seed) {}

    public MetadataBenchmark(Options options, Console console) {
        this.options = options;
        this.console = console;
    }

    /** Returns whether every check passed. */
    public boolean runWorkload(TemporaryCluster.Options clusterOptions) {
        try (TemporaryCluster cluster = TemporaryCluster.startCluster(
                clusterOptions, 1e9 + DISK_BYTES_PER_FILE * options.fileCount(), MEMORY_BYTES, console)) {
            cluster.getNodes(Role.TIERING)
                    .forEach(node -> cluster.getProcesses().stopNode(node.name()));
            measureCluster(cluster, cluster.getNodes(Role.GATEWAY).getFirst());
        }
        measurements.printLatencies(console);
        if (!measurements.getFailures().isEmpty()) {
            console.printLine(
                    "invalid: %d checks failed; the first is %s",
                    measurements.getFailures().size(),
                    measurements.getFailures().getFirst());
            return false;
        }
        console.printLine(
                "median holiday plan: %.1f ms warm, %.0f ms cold; commit p99: %.0f ms",
                measurements.getMillis(Measurements.WARM_PLAN, 50),
                measurements.getMillis(Measurements.COLD_PLAN, 50),
                measurements.getMillis(Measurements.COMMIT, 99));
        return true;
    }

    private void measureCluster(TemporaryCluster cluster, NodeStatus gateway) {
        runStatement(
                gateway,
                Table.EVENTS.getFields().stream()
                        .map(field ->
                                field.getColumnName() + " " + field.getType().getSqlName())
                        .collect(Collectors.joining(
                                ", ",
                                "CREATE TABLE events (",
                                ", PRIMARY KEY (event_id)) WITH (time_column = 'event_time')")));
        Settings settings = new Settings(Map.of(
                MetadataSettings.CUT_RETENTION.key(),
                CUT_RETENTION,
                MetadataSettings.SERVERS.key(),
                runStatement(gateway, "SHOW sonmar.metadata_address"),
                ArchiveSettings.ENDPOINTS.key(),
                runStatement(gateway, "SHOW sonmar.object_store_endpoints")));
        try (NettyTransport transport = new NettyTransport(settings);
                ZooKeeperMetadataClient metadata =
                        ZooKeeperMetadataClient.connectTool("benchmark", settings, transport);
                ObjectStore store = new ObjectStore(settings);
                SyntheticTiering tiering = new SyntheticTiering(
                        metadata,
                        store,
                        metadata.getCatalogStore().readLatest().getTable("events"),
                        options,
                        measurements)) {
            tiering.commitHistory(console);
            console.printLine(
                    "  commits       files  small files  commit ms  cold plan ms  warm plan ms  planned files  live heap MiB");
            for (int checkpoint = 1; checkpoint <= CHECKPOINT_COUNT; checkpoint++) {
                while (tiering.getCommitCount() < options.commitCount() * checkpoint / CHECKPOINT_COUNT) {
                    try (TaskGroup expiry = new TaskGroup(1)) {
                        expiry.submit(tiering::expireSnapshots);
                        tiering.runRound(options.changedFileCount());
                        expiry.awaitCompletion();
                    }
                }
                measurePlanning(tiering, new Archive(store), listHolidayHours(2 * checkpoint));
            }
            measurements.checkEqual("snapshots after expiry", 1, tiering.expireAllSnapshots());
            measurements.checkEqual("unreferenced objects after expiry", 0, tiering.sweepObjects());
            measureGatewayStart(cluster, gateway, tiering.getModel());
        }
    }

    /** Plans with {@code archive}, whose caches are empty, and prints a checkpoint's line. */
    private void measurePlanning(SyntheticTiering tiering, Archive archive, List<IntegerRange> hours) {
        ScanBounds bounds = tiering.createBounds(1, hours);
        Map<String, Integer> expectedFiles = tiering.getModel().findFiles(hours);
        for (int run = 0; run <= WARM_PLAN_COUNT; run++) {
            checkPlan(
                    expectedFiles,
                    measurements.timeCall(
                            run == 0 ? Measurements.COLD_PLAN : Measurements.WARM_PLAN,
                            () -> archive.loadSnapshot(tiering.getHead()).planFiles(bounds)));
        }
        ArchiveSnapshot snapshot = archive.loadSnapshot(tiering.getHead());
        List<IntegerRange> lastHour = List.of(tiering.getModel().getLastHour());
        checkPlan(tiering.getModel().findFiles(lastHour), snapshot.planFiles(tiering.createBounds(1, lastHour)));
        ManagementFactory.getMemoryMXBean().gc();
        console.printLine(
                "%,9d %,11d %,12d %10.0f %13.0f %13.1f %,14d %,14d",
                tiering.getCommitCount(),
                snapshot.findTotals().orElseThrow().fileCount(),
                tiering.getModel().countSmallFiles(),
                measurements.takeMedianMillis(Measurements.COMMIT),
                measurements.takeMedianMillis(Measurements.COLD_PLAN),
                measurements.takeMedianMillis(Measurements.WARM_PLAN),
                expectedFiles.size(),
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    }

    private void checkPlan(Map<String, Integer> expectedFiles, List<ArchiveFile> files) {
        measurements.checkEqual("planned files", expectedFiles.size(), files.size());
        measurements.checkEqual(
                "planned files with the model's path and live rows",
                expectedFiles.size(),
                files.stream()
                        .filter(file -> expectedFiles.getOrDefault(file.path(), -1) == file.getLiveRowCount())
                        .distinct()
                        .count());
    }

    private void measureGatewayStart(TemporaryCluster cluster, NodeStatus gateway, ArchiveModel model) {
        List<IntegerRange> hours = listHolidayHours(13);
        long expectedRowCount = model.findFiles(hours).values().stream()
                .mapToLong(Integer::longValue)
                .sum();
        String query = hours.stream()
                .map(hour -> "event_time BETWEEN '%s' AND '%s'"
                        .formatted(Micros.toInstant(hour.min()), Micros.toInstant(hour.max())))
                .collect(Collectors.joining(" OR ", "EXPLAIN SELECT sum(amount) FROM events WHERE ", ""));
        cluster.getProcesses().stopNode(gateway.name());
        measurements.timeRun("gateway start", () -> cluster.getProcesses().startNode(gateway.name()));
        for (int run = 0; run <= WARM_PLAN_COUNT; run++) {
            Matcher summary = SCAN_SUMMARY.matcher(measurements.timeCall(
                    run == 0 ? "gateway's first EXPLAIN" : "gateway's later EXPLAINs",
                    () -> runStatement(gateway, query)));
            measurements.checkEqual(
                    "archive rows in the gateway's plan",
                    expectedRowCount,
                    summary.find() ? Long.parseLong(summary.group(1)) : -1);
        }
    }

    private static List<IntegerRange> listHolidayHours(int localHour) {
        return Holiday.listBefore(ArchiveModel.HISTORY_END).stream()
                .map(holiday -> holiday.getHourStart(localHour))
                .map(start -> new IntegerRange(start, start + Micros.HOUR - 1))
                .toList();
    }

    /** Runs {@code sql} on a new connection, and returns the concatenated values of its first column. */
    private static String runStatement(NodeStatus gateway, String sql) {
        try (Connection connection = DriverManager.getConnection(gateway.getJdbcUrl());
                Statement statement = connection.createStatement()) {
            StringBuilder values = new StringBuilder();
            if (statement.execute(sql)) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    values.append(rows.getString(1));
                }
            }
            return values.toString();
        } catch (SQLException e) {
            throw SonmarException.from(e);
        }
    }
}
