package com.sonmar.gateway;

import com.google.common.base.Ticker;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.erasure.ArchiveEraser;
import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.common.security.ClusterTls;
import com.sonmar.common.settings.Setting;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.Coordinator;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.gateway.audit.AuditEvent;
import com.sonmar.gateway.audit.AuditLog;
import com.sonmar.gateway.audit.AuditTableWriter;
import com.sonmar.gateway.http.HttpApi;
import com.sonmar.gateway.http.IcebergCatalog;
import com.sonmar.gateway.pgcatalog.PostgresCatalog;
import com.sonmar.gateway.schema.TableChangeDetector;
import com.sonmar.gateway.security.AccountTables;
import com.sonmar.gateway.security.Authenticator;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.session.ClusterSessions;
import com.sonmar.gateway.session.GatewaySession;
import com.sonmar.gateway.session.LoadShedder;
import com.sonmar.gateway.session.QueryAdmission;
import com.sonmar.gateway.session.QueryLog;
import com.sonmar.gateway.session.QueryReplay;
import com.sonmar.gateway.session.QueryStatisticsTable;
import com.sonmar.gateway.session.QueryTable;
import com.sonmar.gateway.session.RecentQueries;
import com.sonmar.gateway.session.SessionServices;
import com.sonmar.gateway.session.StatementMetrics;
import com.sonmar.gateway.session.TemporarySchemaCleaner;
import com.sonmar.gateway.session.TemporarySchemas;
import com.sonmar.gateway.system.ClusterTables;
import com.sonmar.gateway.system.KafkaMonitoring;
import com.sonmar.gateway.system.StorageTables;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.kafka.SourceCatalog;
import com.sonmar.kafka.SourceRunner;
import com.sonmar.kafka.TaskServices;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.OffloadingLogClient;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import com.sonmar.pgwire.ClientSecurity;
import com.sonmar.pgwire.PgwireServer;
import com.sonmar.sql.Planner;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The gateway role: it serves the PostgreSQL protocol and the HTTP API over one read path and one write path. */
public final class GatewayNode implements RoleService {
    /** Running statements and HTTP requests get this long to end when the node stops. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(20);

    private static final long MAX_BUFFER_BYTES = 1L << 30;

    private final RemoteLogClient log;
    private final ObjectStore objectStore;
    private final Coordinator coordinator;
    private final LogWriteService writeService;
    private final SourceRunner sourceRunner;
    private final ReadinessProbe readinessProbe;
    private final PgwireServer sqlServer;
    private final HttpApi httpApi;
    private final @Nullable AuditTableWriter auditWriter;
    private final TemporarySchemaCleaner schemaCleaner;
    private final QueryReplay queryReplay;
    private final Duration drainTimeout;
    private volatile long drainStartNanos;

    private GatewayNode(NodeContext context) {
        Settings settings = context.settings();
        MetadataClient metadata = context.metadata();
        drainTimeout = settings.get(GatewaySettings.DRAIN_TIMEOUT);
        log = RemoteLogClient.start(context.rpcClient(), metadata, settings);
        objectStore = new ObjectStore(settings);
        MemoryPool queryMemory = MemoryPool.create(settings, context.dataDirectory());
        context.meterRegistry().gauge("sonmar.query.memory.bytes", queryMemory, MemoryPool::getReservedBytes);
        context.meterRegistry().gauge("sonmar.query.spilled.bytes", queryMemory, MemoryPool::getSpilledBytes);
        context.meterRegistry().gauge("sonmar.query.memory.queued", queryMemory, MemoryPool::getQueuedCount);
        Archive archive = new Archive(objectStore);
        coordinator = Coordinator.start(metadata, context.rpcClient(), log, archive, queryMemory, settings);
        MaintenanceClient maintenance = new MaintenanceClient(context.rpcClient(), metadata);
        ArchiveEraser eraser = ArchiveEraser.create(metadata, archive, maintenance);
        OffloadingLogClient wholeLog =
                new OffloadingLogClient(log, new OffloadStore(objectStore, metadata.getClusterInfo()));
        writeService = new LogWriteService(
                wholeLog, coordinator.getCutResolver(), coordinator.getQueryRunner(), eraser, settings);
        context.meterRegistry().gauge("sonmar.write.queued", writeService, LogWriteService::getQueuedCount);
        readinessProbe = new ReadinessProbe(coordinator.getCutResolver(), metadata.getMembership());
        SystemTables systemTables = new SystemTables();
        new ClusterTables(metadata, context.rpcClient(), log).registerTables(systemTables);
        new StorageTables(metadata, context.rpcClient(), archive, coordinator).registerTables(systemTables);
        AccountTables.registerTables(systemTables, metadata.getCatalogStore());
        ClientSecrets secrets = new ClientSecrets(settings);
        TaskServices sourceServices = new TaskServices(
                metadata.getCatalogStore(),
                metadata.getRegisterStore(),
                log,
                coordinator.getCutResolver(),
                coordinator.getQueryRunner(),
                writeService,
                secrets);
        sourceRunner = new SourceRunner(metadata, context.self().name(), sourceServices);
        KafkaMonitoring.registerSources(sourceRunner, systemTables, context.meterRegistry());
        PostgresCatalog postgresCatalog = new PostgresCatalog(systemTables, archive);
        postgresCatalog.registerTables();
        Authenticator authenticator =
                new Authenticator(metadata.getCatalogStore(), coordinator.getCutResolver(), settings);
        QueryAdmission admission = new QueryAdmission(
                context.settings().get(GatewaySettings.MIN_CONCURRENT_QUERIES), Ticker.systemTicker());
        context.meterRegistry().gauge("sonmar.query.queued", admission, QueryAdmission::getQueuedCount);
        AuditLog auditLog = new AuditLog(context.self().name(), settings.get(GatewaySettings.AUDIT_TABLE));
        auditLog.registerMetrics(context.meterRegistry());
        SessionServices services = new SessionServices(
                new Planner(),
                admission,
                new LoadShedder(settings.get(GatewaySettings.OVERLOAD_LATENCY), Ticker.systemTicker()),
                new QueryLog(settings.get(GatewaySettings.SLOW_QUERY_TIME)),
                new RecentQueries(metadata.getClock()),
                auditLog,
                new TemporarySchemas(context.self().incarnation()),
                coordinator.getCutResolver(),
                coordinator.getQueryRunner(),
                writeService,
                metadata.getCatalogStore(),
                new TableChangeDetector(coordinator.getCutResolver(), wholeLog, archive),
                maintenance,
                new StatementMetrics(context.meterRegistry()),
                systemTables,
                postgresCatalog,
                new ClusterSessions(metadata.getMembership(), context.rpcClient()),
                authenticator,
                new SourceCatalog(sourceServices),
                describeCluster(settings));

        auditWriter = auditLog.isEnabled() ? new AuditTableWriter(services) : null;
        schemaCleaner = new TemporarySchemaCleaner(services, metadata.getMembership());
        systemTables.register(QueryTable.createTable(services));
        systemTables.register(QueryStatisticsTable.createTable(coordinator.getStatistics(), services));
        int maxMessageBytes = getBufferLimit(settings, GatewaySettings.MAX_MESSAGE_SIZE);
        sqlServer = PgwireServer.start(
                context.getSqlAddress(),
                GatewaySession.createFactory(services),
                new PgwireServer.Limits(
                        settings.get(GatewaySettings.MAX_CONNECTIONS), maxMessageBytes, User.ADMIN.name()),
                createClientSecurity(settings, services));
        services.sessions().attachServer(sqlServer, context.rpcServer());
        Gauge.builder("sonmar.sql.sessions", sqlServer, PgwireServer::getSessionCount)
                .register(context.meterRegistry());
        Gauge.builder("sonmar.shards", log::getShardCount).register(context.meterRegistry());
        Gauge.builder(
                        "sonmar.tables",
                        () -> metadata.getCatalogStore().getCached().getTables().size())
                .register(context.meterRegistry());
        HttpApi.Limits httpLimits =
                new HttpApi.Limits(maxMessageBytes, getBufferLimit(settings, GatewaySettings.MAX_HTTP_RESULT_SIZE));
        IcebergCatalog icebergCatalog = new IcebergCatalog(
                services,
                new OffloadingLogClient(log, new OffloadStore(objectStore, metadata.getClusterInfo())),
                eraser,
                settings);
        httpApi = new HttpApi(services, icebergCatalog, httpLimits, queryMemory);
        context.httpServer().setRoleHandler(httpApi);
        queryReplay = new QueryReplay(services, context.dataDirectory(), readinessProbe::isReady);
    }

    public static GatewayNode start(NodeContext context) {
        GatewayNode gateway = new GatewayNode(context);
        gateway.coordinator.startCutSampling();
        return gateway;
    }

    public int getSqlPort() {
        return sqlServer.getPort();
    }

    @Override
    public boolean isReady() {
        return queryReplay.isReady() && readinessProbe.isReady();
    }

    @Override
    public void startDrain() {
        drainStartNanos = System.nanoTime();
    }

    @Override
    public boolean isDrained() {
        return (sqlServer.getSessionCount() == 0 && !httpApi.hasActiveRequest())
                || System.nanoTime() - drainStartNanos > drainTimeout.toNanos();
    }

    @Override
    public void close() {
        try (log;
                objectStore;
                coordinator;
                writeService;
                sourceRunner;
                auditWriter;
                schemaCleaner;
                queryReplay) {
            awaitIdleClients();
            sqlServer.close();
        }
    }

    /** Returns once no statement or HTTP request runs, after {@link #STOP_TIMEOUT}, or if the thread is interrupted. */
    private void awaitIdleClients() {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < STOP_TIMEOUT.toNanos()
                && !Thread.currentThread().isInterrupted()
                && (sqlServer.hasActiveSession() || httpApi.hasActiveRequest())) {
            LockSupport.parkNanos(IDLE_CHECK_INTERVAL.toNanos());
        }
    }

    private static ClientSecurity createClientSecurity(Settings settings, SessionServices services) {
        return new ClientSecurity(
                ClusterTls.load(settings).map(ClusterTls::getContext).orElse(null),
                services.authenticator()::findVerifier,
                services.authenticator()::findPasswordCheck,
                (userName, address, processId, error) ->
                        services.auditLog().recordEvent(AuditEvent.forLogin(userName, address, processId, error)));
    }

    private static Map<String, String> describeCluster(Settings settings) {
        return Map.of(
                "sonmar.metadata_address", joinItems(settings.get(MetadataSettings.SERVERS)),
                "sonmar.object_store_endpoints", joinItems(settings.get(ArchiveSettings.ENDPOINTS)),
                "sonmar.object_store_bucket", settings.get(ArchiveSettings.BUCKET),
                "sonmar.object_store_region", settings.get(ArchiveSettings.REGION));
    }

    private static int getBufferLimit(Settings settings, Setting<Long> setting) {
        return (int) Math.min(settings.get(setting), MAX_BUFFER_BYTES);
    }

    private static String joinItems(List<?> items) {
        return items.stream().map(Object::toString).collect(Collectors.joining(","));
    }
}
