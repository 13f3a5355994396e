package com.sonmar.gateway.system;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.type.DataType;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.PinRegistry;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.VersionedBytes;
import com.sonmar.node.NodeReport;
import com.sonmar.rpc.RpcClient;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The system tables of nodes, shards and pins. They show the present, whatever the statement's cut. */
public record ClusterTables(MetadataClient metadata, RpcClient rpc) {
    /** A node that takes longer is shown as not ready. It exceeds the wait of a gateway's readiness probe. */
    static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);

    private record NodeRow(Member member, Optional<NodeReport> report) {
        @Nullable
        Object getReported(Function<NodeReport, Object> accessor) {
            return report.map(accessor).orElse(null);
        }
    }

    private record ShardRow(ShardRecord state, long endPosition) {}

    private record PinRow(PinRegistry.Holder holder, long latestVersion) {}

    public void registerTables(SystemTables tables) {
        tables.register(new SystemTable<>("sonmar.nodes", _ -> readNodes())
                .addColumn("name", DataType.TEXT, node -> node.member().name())
                .addColumn("role", DataType.TEXT, node -> node.member().role().getLabel())
                .addColumn("zone", DataType.TEXT, node -> node.member().zone())
                .addColumn("rpc_address", DataType.TEXT, node -> node.member().rpcAddress())
                .addColumn("http_address", DataType.TEXT, node -> node.member().httpAddress())
                .addColumn(
                        "ready",
                        DataType.BOOLEAN,
                        node -> node.report().filter(NodeReport::ready).isPresent())
                .addColumn(
                        "started_at",
                        DataType.TIMESTAMPTZ,
                        node -> node.getReported(report -> Instant.ofEpochMilli(report.startMillis())))
                .addColumn("heap_used_bytes", DataType.BIGINT, node -> node.getReported(NodeReport::heapUsedBytes))
                .addColumn("heap_max_bytes", DataType.BIGINT, node -> node.getReported(NodeReport::heapMaxBytes)));
        tables.register(new SystemTable<>("sonmar.shards", this::readShards)
                .addColumn("shard", DataType.INTEGER, shard -> shard.state().shard())
                .addColumn(
                        "epoch", DataType.BIGINT, shard -> shard.state().epoch().number())
                .addColumn(
                        "leader",
                        DataType.TEXT,
                        shard -> shard.state().epoch().getLeader().name())
                .addColumn(
                        "replicas",
                        DataType.ofArray(DataType.TEXT),
                        shard -> shard.state().epoch().replicas().stream()
                                .map(Replica::name)
                                .toList())
                .addColumn(
                        "replica_count",
                        DataType.INTEGER,
                        shard -> shard.state().epoch().replicas().size())
                .addColumn("sealing", DataType.BOOLEAN, shard -> shard.state().claimant() != null)
                .addColumn(
                        "trim_position", DataType.BIGINT, shard -> shard.state().trimPosition())
                .addColumn("end_position", DataType.BIGINT, ShardRow::endPosition));
        tables.register(new SystemTable<>("sonmar.pins", _ -> readPins())
                .addColumn("node_name", DataType.TEXT, pin -> pin.holder().nodeName())
                .addColumn(
                        "catalog_version", DataType.BIGINT, pin -> pin.holder().catalogVersion())
                .addColumn(
                        "versions_behind",
                        DataType.BIGINT,
                        pin -> pin.latestVersion() - pin.holder().catalogVersion()));
    }

    private List<NodeRow> readNodes() {
        List<CompletableFuture<NodeRow>> rows = Arrays.stream(Role.values())
                .flatMap(role -> metadata.getMembership().getMembers(role).stream())
                .map(member -> rpc.call(member.rpcAddress(), NodeReport.READ, true, NODE_TIMEOUT)
                        .handle((report, _) -> new NodeRow(member, Optional.ofNullable(report))))
                .toList();
        return rows.stream().map(Futures::getResult).toList();
    }

    private List<ShardRow> readShards(SystemContext context) {
        List<Long> positions = context.getCut().getCut().positions();
        List<CompletableFuture<VersionedBytes>> values = IntStream.range(0, positions.size())
                .mapToObj(metadata.getEpochStore()::read)
                .toList();
        return values.stream()
                .map(value -> ShardRecord.decode(Futures.getResult(value).data()))
                .map(state -> new ShardRow(state, positions.get(state.shard())))
                .toList();
    }

    private List<PinRow> readPins() {
        List<PinRegistry.Holder> holders = metadata.getPinRegistry().readHolders();
        long latestVersion = metadata.getCatalogStore().readLatest().getVersion();
        return holders.stream().map(holder -> new PinRow(holder, latestVersion)).toList();
    }
}
