package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.net.PortRange;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Metadata servers and their clients inside this JVM. */
final class TestEnsemble implements AutoCloseable {
    private final PortRange ports = PortRange.reserve();
    private final NettyTransport clientTransport = new NettyTransport(Settings.DEFAULTS);
    private final Path directory;
    private final List<NodeAddress> addresses;
    private final Map<Integer, RunningServer> servers = new HashMap<>();
    private final List<ZooKeeperMetadataClient> clients = new ArrayList<>();

    private record RunningServer(NettyTransport transport, MetadataServer server, Thread starter, Future<?> start) {}

    TestEnsemble(Path directory, int serverCount) {
        this.directory = directory;
        this.addresses = IntStream.range(0, serverCount)
                .mapToObj(
                        index -> new NodeAddress("127.0.0.1", ports.getBasePort() + index * Ensemble.PORTS_PER_SERVER))
                .toList();
    }

    static TableDefinition createDefinition(String name) {
        return new TableDefinition(
                0, name, List.of(new Column(1, "id", DataType.BIGINT, false)), List.of(0), 8, List.of(0), null);
    }

    static Member createMember(String name) {
        NodeAddress unused = new NodeAddress("127.0.0.1", 0);
        return new Member(
                name, Role.TIERING, ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), "a", unused, unused);
    }

    NodeAddress getAddress(int index) {
        return addresses.get(index);
    }

    Path getDataDirectory(int index) {
        return directory.resolve("server-" + index);
    }

    void startAllServers() throws IOException {
        for (int index = 0; index < addresses.size(); index++) {
            if (!servers.containsKey(index)) {
                startServer(index);
            }
        }
        servers.forEach((index, running) ->
                assertThat(running.start()).as("the start of server %d", index).succeedsWithin(Duration.ofSeconds(60)));
    }

    /** Returns before the server's guard lets its peer start. */
    void startServer(int index) throws IOException {
        NettyTransport transport = new NettyTransport(Settings.DEFAULTS);
        MetadataServer server = new MetadataServer(
                transport.listen(addresses.get(index)),
                Files.createDirectories(getDataDirectory(index)),
                createSettings(Map.of()),
                transport,
                transport);
        FutureTask<?> start = new FutureTask<>(() -> {
            server.startPeer();
            return null;
        });
        servers.put(index, new RunningServer(transport, server, Thread.startVirtualThread(start), start));
    }

    boolean isServing(int index) {
        return servers.get(index).server().isServing();
    }

    boolean isHealthy(int index) {
        return servers.get(index).server().isHealthy();
    }

    void stopServer(int index) throws IOException, InterruptedException {
        RunningServer running = servers.remove(index);
        running.starter().interrupt();
        running.starter().join();
        running.transport().close();
        running.server().close();
    }

    void wipeServer(int index) throws IOException {
        MoreFiles.deleteRecursively(getDataDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Replaces the disk of the server at {@code targetIndex}. Both servers must be stopped. */
    void copyDisk(int sourceIndex, int targetIndex) throws IOException {
        wipeServer(targetIndex);
        Path source = getDataDirectory(sourceIndex);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, getDataDirectory(targetIndex).resolve(source.relativize(path)));
            }
        }
    }

    ZooKeeperMetadataClient connect(String name) {
        return connect(createMember(name), Map.of());
    }

    ZooKeeperMetadataClient connect(Member member, Map<String, String> settings) {
        ZooKeeperMetadataClient client =
                ZooKeeperMetadataClient.connect(member, createSettings(settings), clientTransport);
        clients.add(client);
        return client;
    }

    @Override
    public void close() throws IOException, InterruptedException {
        clients.forEach(ZooKeeperMetadataClient::close);
        for (int index : List.copyOf(servers.keySet())) {
            stopServer(index);
        }
        clientTransport.close();
        ports.close();
    }

    private Settings createSettings(Map<String, String> overrides) {
        Map<String, String> values = new HashMap<>();
        values.put(
                MetadataSettings.SERVERS.key(),
                addresses.stream().map(NodeAddress::toString).collect(Collectors.joining(",")));
        values.putAll(overrides);
        return new Settings(values);
    }
}
