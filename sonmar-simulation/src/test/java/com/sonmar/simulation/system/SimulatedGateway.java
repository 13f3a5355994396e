package com.sonmar.simulation.system;

import com.google.common.base.Defaults;
import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.erasure.ArchiveEraser;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.SonmarException;
import com.sonmar.coordinator.Coordinator;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.gateway.GatewaySettings;
import com.sonmar.gateway.audit.AuditLog;
import com.sonmar.gateway.pgcatalog.PostgresCatalog;
import com.sonmar.gateway.schema.TableChangeDetector;
import com.sonmar.gateway.security.Authenticator;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.session.ClusterSessions;
import com.sonmar.gateway.session.GatewaySession;
import com.sonmar.gateway.session.LoadShedder;
import com.sonmar.gateway.session.QueryAdmission;
import com.sonmar.gateway.session.QueryLog;
import com.sonmar.gateway.session.RecentQueries;
import com.sonmar.gateway.session.SessionServices;
import com.sonmar.gateway.session.StatementMetrics;
import com.sonmar.gateway.session.TemporarySchemas;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.kafka.SourceCatalog;
import com.sonmar.kafka.TaskServices;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableEntry;
import com.sonmar.node.NodeContext;
import com.sonmar.pgwire.Client;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.Planner;
import com.sonmar.tiering.importer.ChangedFilePolicy;
import com.sonmar.tiering.importer.ImportResult;
import com.sonmar.tiering.importer.Importer;
import com.sonmar.union.Cut;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A gateway's sessions, planner, read path and write path, without its servers. */
final class SimulatedGateway implements AutoCloseable {
    private final NodeContext context;
    private final RemoteLogClient log;
    private final ObjectStore store;
    private final Archive archive;
    private final Coordinator coordinator;
    private final SessionServices services;

    /**
     * The result of a query whose columns are all integers.
     *
     * @param catalog the version that {@code cut} names or, in a rerun, the last that a gateway without metadata knows
     */
    record QueryResult(List<List<Long>> rows, Cut cut, Catalog catalog) {}

    SimulatedGateway(NodeContext context) {
        this.context = context;
        MetadataClient metadata = context.metadata();
        log = RemoteLogClient.start(context.rpcClient(), metadata, context.settings());
        store = new ObjectStore(context.settings());
        archive = new Archive(store);
        SystemTables systemTables = new SystemTables();
        coordinator = Coordinator.start(
                metadata,
                context.rpcClient(),
                log,
                archive,
                MemoryPool.create(context.settings(), context.dataDirectory()),
                context.settings());
        MaintenanceClient maintenance = new MaintenanceClient(context.rpcClient(), metadata);
        LogWriteService writeService = new LogWriteService(
                log,
                coordinator.getCutResolver(),
                coordinator.getQueryRunner(),
                ArchiveEraser.create(metadata, archive, maintenance),
                context.settings());
        services = new SessionServices(
                new Planner(),
                new QueryAdmission(2, Ticker.systemTicker()),
                new LoadShedder(context.settings().get(GatewaySettings.OVERLOAD_LATENCY), Ticker.systemTicker()),
                new QueryLog(context.settings().get(GatewaySettings.SLOW_QUERY_TIME)),
                new RecentQueries(metadata.getClock()),
                AuditLog.DISABLED,
                new TemporarySchemas(0),
                coordinator.getCutResolver(),
                coordinator.getQueryRunner(),
                writeService,
                metadata.getCatalogStore(),
                new TableChangeDetector(coordinator.getCutResolver(), log, archive),
                maintenance,
                new StatementMetrics(context.meterRegistry()),
                systemTables,
                new PostgresCatalog(systemTables, archive),
                new ClusterSessions(metadata.getMembership(), context.rpcClient()),
                new Authenticator(metadata.getCatalogStore(), coordinator.getCutResolver(), context.settings()),
                new SourceCatalog(new TaskServices(
                        metadata.getCatalogStore(),
                        metadata.getRegisterStore(),
                        log,
                        coordinator.getCutResolver(),
                        coordinator.getQueryRunner(),
                        writeService,
                        new ClientSecrets(context.settings()))),
                Map.of());
    }

    /** Runs a message whose statements return no rows, and returns the last command tag. */
    String execute(Map<String, String> sessionSettings, String sql) {
        return execute(sessionSettings, sql, () -> {});
    }

    String execute(Map<String, String> sessionSettings, String sql, Runnable beforeCommit) {
        try (GatewaySession session = openSession(User.ADMIN.name(), sessionSettings)) {
            List<SessionStatement> statements = session.parse(sql);
            String tag = "";
            for (int index = 0; index < statements.size(); index++) {
                session.setMoreStatements(index < statements.size() - 1);
                tag = ((StatementResult.Completion) statements.get(index).execute(List.of())).tag();
            }
            beforeCommit.run();
            return session.hasWriteGroup() ? session.commitWriteGroup().getLast() : tag;
        }
    }

    /** Stores the catalog version of a TRUNCATE whose session ends before it writes the barrier. */
    void truncateWithoutBarrier(String tableName) {
        services.catalogStore().editCatalog(catalog -> {
            TableEntry table = catalog.getTable(tableName);
            return List.of(CatalogEdit.forTable(
                    table.withDefinition(table.definition().withTruncateVersion(catalog.getVersion() + 1))));
        });
    }

    QueryResult query(Map<String, String> sessionSettings, String sql) {
        return query(User.ADMIN.name(), sessionSettings, sql);
    }

    QueryResult query(String userName, Map<String, String> sessionSettings, String sql) {
        try (GatewaySession session = openSession(userName, sessionSettings);
                BatchStream batches =
                        ((StatementResult.Rows) session.parse(sql).getFirst().execute(List.of())).batches()) {
            Cut cut = Cut.parseToken(session.getLastCutToken());
            long knownVersion = services.catalogStore().getCached().getVersion();
            Catalog catalog = services.catalogStore()
                    .getVersion(
                            sessionSettings.containsKey("sonmar.cut")
                                    ? Math.min(cut.catalogVersion(), knownVersion)
                                    : cut.catalogVersion());
            List<List<Long>> rows = new ArrayList<>();
            for (Batch batch : batches.readAll()) {
                rows.addAll(toRows(batch));
            }
            return new QueryResult(rows, cut, catalog);
        }
    }

    /** Returns the positions that the snapshots of {@code tables} cover. It omits those that it cannot read, as after their expiry. */
    Map<String, List<Long>> loadSnapshotPositions(Catalog catalog, List<String> tables) {
        Map<String, List<Long>> positionsByTable = new TreeMap<>();
        for (String table : tables) {
            TableEntry entry = catalog.getTable(table);
            try {
                if (entry.archive() != null) {
                    positionsByTable.put(table, archive.loadCoverage(entry).positions());
                }
            } catch (SonmarException _) {
                break;
            }
        }
        return positionsByTable;
    }

    /** Runs the importer with this process's clients, so that the gateway's faults are also the importer's. */
    ImportResult importFiles(String table, List<Path> paths) {
        return new Importer(context.metadata(), log, store, _ -> {})
                .importFiles(table, paths, ChangedFilePolicy.REFUSE);
    }

    static List<List<Long>> toRows(Batch batch) {
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> batch.columns().stream()
                        .map(column -> (Long) column.getObject(row))
                        .toList())
                .toList();
    }

    @Override
    public void close() {
        coordinator.close();
        log.close();
    }

    private GatewaySession openSession(String userName, Map<String, String> sessionSettings) {
        Client client =
                Reflection.newProxy(Client.class, (_, method, _) -> Defaults.defaultValue(method.getReturnType()));
        return new GatewaySession(services, services.authenticator().getUser(userName), sessionSettings, client);
    }
}
