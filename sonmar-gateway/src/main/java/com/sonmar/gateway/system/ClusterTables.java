package com.sonmar.gateway.system;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.type.DataType;
import com.sonmar.log.LogClient;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.Epoch;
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
public record ClusterTables(MetadataClient metadata, RpcClient rpc, LogClient log) {
    /** A node that takes longer is shown as not ready. It exceeds the wait of a gateway's readiness probe. */
    static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);

    private record NodeRow(Member member, Optional<NodeReport> report) {
        @Nullable
        Object getReported(Function<NodeReport, Object> accessor) {
            return report.map(accessor).orElse(null);
        }
    }

    private record ShardRow(ShardRecord state, long trimPosition, long endPosition) {}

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
        tables.register(addReplicaColumns(
                        new SystemTable<>("sonmar.shards", this::readShards)
                                .addColumn(
                                        "shard",
                                        DataType.INTEGER,
                                        shard -> shard.state().shard()),
                        ShardRow::state)
                .addColumn("trim_position", DataType.BIGINT, ShardRow::trimPosition)
                .addColumn("end_position", DataType.BIGINT, ShardRow::endPosition));
        tables.register(addReplicaColumns(
                new SystemTable<>("sonmar.commit_shard", _ -> List.of(readCommitShard())), state -> state));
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

    private static <T> SystemTable<T> addReplicaColumns(SystemTable<T> table, Function<T, ShardRecord> getState) {
        Function<T, Epoch> getEpoch = getState.andThen(ShardRecord::epoch);
        return table.addColumn(
                        "epoch", DataType.BIGINT, row -> getEpoch.apply(row).number())
                .addColumn(
                        "leader",
                        DataType.TEXT,
                        row -> getEpoch.apply(row).getLeader().name())
                .addColumn(
                        "replicas",
                        DataType.ofArray(DataType.TEXT),
                        row -> getEpoch.apply(row).replicas().stream()
                                .map(Replica::name)
                                .toList())
                .addColumn(
                        "replica_count",
                        DataType.INTEGER,
                        row -> getEpoch.apply(row).replicas().size())
                .addColumn(
                        "sealing", DataType.BOOLEAN, row -> getState.apply(row).claimant() != null);
    }

    private ShardRecord readCommitShard() {
        int shard = CommitRecord.getCommitShard(log.getShardCount());
        return ShardRecord.decode(
                Futures.getResult(metadata.getEpochStore().read(shard)).data());
    }

    private List<ShardRow> readShards(SystemContext context) {
        List<Long> positions = context.getCut().getCut().positions();
        List<CompletableFuture<VersionedBytes>> values = IntStream.range(0, positions.size())
                .mapToObj(metadata.getEpochStore()::read)
                .toList();
        List<CompletableFuture<Long>> trimPositions = IntStream.range(0, positions.size())
                .mapToObj(log::readTrimPosition)
                .toList();
        return values.stream()
                .map(value -> ShardRecord.decode(Futures.getResult(value).data()))
                .map(state -> new ShardRow(
                        state, Futures.getResult(trimPositions.get(state.shard())), positions.get(state.shard())))
                .toList();
    }

    private List<PinRow> readPins() {
        List<PinRegistry.Holder> holders = metadata.getPinRegistry().readHolders();
        long latestVersion = metadata.getCatalogStore().readLatest().getVersion();
        return holders.stream().map(holder -> new PinRow(holder, latestVersion)).toList();
    }
}
