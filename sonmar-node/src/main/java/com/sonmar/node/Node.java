package com.sonmar.node;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.common.settings.Setting;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataSessionException;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.zookeeper.MetadataServer;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcSettings;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: the transport, the HTTP server, the metadata client and the role that uses them. */
public final class Node implements AutoCloseable {
    /** The settings of everything that a node runs besides its role. */
    public static final List<Setting<?>> SETTINGS = Stream.of(
                    NodeSettings.ALL, SecuritySettings.ALL, RpcSettings.ALL, MetadataSettings.ALL)
            .flatMap(List::stream)
            .toList();

    /** The service of a node that has nothing to run besides the parts of {@link Node}, as in the metadata role. */
    public static final RoleService NO_SERVICE = new RoleService() {
        @Override
        public boolean isReady() {
            return true;
        }

        @Override
        public void close() {}
    };

    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final Closer resources;
    private final NodeContext context;
    private volatile boolean isClosing;
    private final Supplier<Health> health;
    private final CompletableFuture<SonmarException> fatalError;

    private Node(Settings settings, Function<NodeContext, ? extends RoleService> startRole, Closer resources)
            throws IOException {
        this.resources = resources;
        checkListenAddress(settings);
        if (Set.of(Role.GATEWAY, Role.WORKER, Role.SCANNER).contains(settings.get(NodeSettings.ROLE))) {
            CarrierWatchdog.startOnce();
        }
        String host = settings.get(NodeSettings.HOST);
        Path dataDirectory = Files.createDirectories(Path.of(settings.get(NodeSettings.DATA_DIRECTORY)));
        resources.register(DirectoryLock.acquire(dataDirectory));
        CompressionLibraries.loadLibraries(settings.get(NodeSettings.ROLE), dataDirectory);
        NettyTransport transport = new NettyTransport(settings);
        resources.register(transport::close);
        NodeAddress rpcAddress = transport.listen(new NodeAddress(host, settings.get(NodeSettings.RPC_PORT)));
        NodeHttpServer http = new NodeHttpServer(new NodeAddress(host, settings.get(NodeSettings.HTTP_PORT)), settings);
        resources.register(http::close);
        // Alerts need these metrics also while the start waits, which has no timeout.
        Gauge.builder("sonmar.node.ready", () -> http.getHealth() == Health.READY ? 1 : 0)
                .register(http.getMeterRegistry());
        resources.register(new MemoryMonitor(MemoryTree.PROCESS, http.getMeterRegistry())::close);
        new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(http.getMeterRegistry());
        Member self = new Member(
                settings.get(NodeSettings.NAME),
                settings.get(NodeSettings.ROLE),
                new SecureRandom().nextLong(1, Long.MAX_VALUE),
                settings.get(NodeSettings.ZONE),
                rpcAddress,
                http.getAddress(),
                settings.get(NodeSettings.SERVING_GROUP));

        BooleanSupplier isAvailable = () -> true;
        if (self.role() == Role.METADATA) {
            MetadataServer server = new MetadataServer(rpcAddress, dataDirectory, settings, transport, transport);
            resources.register(server::close);
            server.startPeer();
            isAvailable = server::isHealthy;
        }
        LOG.info("{} is connecting to the metadata servers {}", self, settings.get(MetadataSettings.SERVERS));
        ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connect(self, settings, transport);
        resources.register(metadata::close);
        if (self.role().hasLogState()) {
            transport.bindToLog(() -> metadata.getClusterInfo().logId());
            // A log node joins by itself, because it may have to serve a restore first.
            if (self.role() != Role.LOG) {
                metadata.joinCluster();
            }
        }

        context = new NodeContext(
                self, dataDirectory, settings, transport, transport, metadata, http.getMeterRegistry(), http);
        RoleService service = startRole.apply(context);
        resources.register(service::close);
        // Callers retry after a lost connection, but would take the errors of a closing role as final.
        resources.register(transport::stopListening);
        metadata.registerMember();
        DrainHandler drainHandler = new DrainHandler(context, service, metadata::unregisterMember);
        drainHandler.registerMethods();
        fatalError = metadata.getLogMismatch().applyToEither(service.getFatalError(), error -> error);
        ReachabilityProbe.registerMethods(context);
        if (self.role() == Role.TIERING) {
            AvailabilityMonitor monitor = new AvailabilityMonitor(context, service, metadata::setMemberSuspended);
            resources.register(monitor::close);
            monitor.startChecks();
            isAvailable = monitor::isAvailable;
        }
        health = createHealthCheck(isAvailable, drainHandler, service);
        http.finishStart(health);
        NodeReport.registerHandlers(transport, this::isReady, http.getMeterRegistry());
        LOG.info("{} has started", self.name());
    }

    /** Starts a node, or throws after releasing what it had started. It waits for a metadata quorum without a timeout. */
    public static Node start(Settings settings, Function<NodeContext, ? extends RoleService> startRole) {
        Role role = settings.get(NodeSettings.ROLE);
        while (true) {
            try {
                return startOnce(settings, startRole);
            } catch (RuntimeException e) {
                // The failed start of a log or metadata role may have left its files open.
                if (!role.hasLogState()
                        || role == Role.LOG
                        || Throwables.getCausalChain(e).stream()
                                .noneMatch(MetadataSessionException.class::isInstance)) {
                    throw e;
                }
                LOG.warn("Repeating the start of {}: {}", settings.get(NodeSettings.NAME), e.getMessage());
            }
        }
    }

    private static Node startOnce(Settings settings, Function<NodeContext, ? extends RoleService> startRole) {
        Closer resources = Closer.create();
        try {
            return new Node(settings, startRole, resources);
        } catch (IOException e) {
            closeResources(resources);
            throw new SonmarException(
                    SqlState.IO_ERROR, "node " + settings.get(NodeSettings.NAME) + " cannot start: " + e, e);
        } catch (RuntimeException e) {
            closeResources(resources);
            throw e;
        }
    }

    /** Throws if other hosts could reach a node that authenticates nobody. */
    static void checkListenAddress(Settings settings) throws UnknownHostException {
        String host = settings.get(NodeSettings.HOST);
        if (!SecuritySettings.isSecured(settings)
                && !InetAddress.getByName(host).isLoopbackAddress()) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "%s is %s, which is not a loopback address, so the node needs %s; `sonmar configure` generates it",
                    NodeSettings.HOST.key(), host, SecuritySettings.KEY_STORE.key());
        }
    }

    public NodeContext getContext() {
        return context;
    }

    public boolean isReady() {
        return health.get() == Health.READY;
    }

    /** Blocks until this node can never serve again, and returns the reason. */
    public SonmarException waitForFatalError() {
        return Futures.getResult(fatalError);
    }

    /** Fails {@code /health}, so that load balancers leave the node, and stops the role and then the parts that it uses. */
    @Override
    public synchronized void close() {
        isClosing = true;
        closeResources(resources);
    }

    private Supplier<Health> createHealthCheck(
            BooleanSupplier isAvailable, DrainHandler drainHandler, RoleService service) {
        return () -> {
            if (isClosing
                    || fatalError.isDone()
                    || !isAvailable.getAsBoolean()
                    || drainHandler.isDraining()
                    || !service.isReady()) {
                return Health.NOT_READY;
            }
            return service.isReadOnly() ? Health.READ_ONLY : Health.READY;
        };
    }

    private static void closeResources(Closer resources) {
        // An interrupted start must still release its ports and threads.
        boolean interrupted = Thread.interrupted();
        try {
            resources.close();
        } catch (IOException | RuntimeException e) {
            LOG.warn("The node did not stop cleanly", e);
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
