package com.sonmar.tiering;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.restore.CommitReplay;
import com.sonmar.log.restore.RecoveredLog;
import com.sonmar.log.restore.RestoreProtocol;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.log.restore.RestoreProtocol.LogIds;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CommitCopy;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The disks of the log nodes that wait for a restore. Methods block. */
record LogDisks(RpcClient rpc, List<Inventory> inventories) {
    /** A scan reads the whole write-ahead log. */
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    /** Throws unless each of {@code nodes} waits for a restore with a disk of the log of {@code backup}. */
    static LogDisks scanDisks(RpcClient rpc, List<Member> nodes, CatalogBackup backup) {
        var request = new RestoreProtocol.Scan(backup.cluster().logId(), backup.getVersion());
        return new LogDisks(rpc, callNodes(rpc, nodes, RestoreProtocol.SCAN, request));
    }

    /** Returns, by node name, those of {@code candidates} that the disk of each of {@code nodes} belongs to. */
    static Map<String, List<String>> findLogIds(RpcClient rpc, List<Member> nodes, Collection<String> candidates) {
        List<LogIds> replies = callNodes(rpc, nodes, RestoreProtocol.FIND_LOG_IDS, new LogIds(List.copyOf(candidates)));
        Map<String, List<String>> logIdsByNode = new TreeMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            logIdsByNode.put(nodes.get(index).name(), replies.get(index).values());
        }
        return logIdsByNode;
    }

    /** Returns the unverified cluster IDs that {@code nodes} have stored. */
    static List<String> readClusterIds(RpcClient rpc, List<Member> nodes) {
        return callNodes(rpc, nodes, RestoreProtocol.READ_CLUSTER_ID, true).stream()
                .filter(clusterId -> !clusterId.isEmpty())
                .toList();
    }

    private static <Q, R> List<R> callNodes(RpcClient rpc, List<Member> nodes, RpcMethod<Q, R> method, Q request) {
        List<CompletableFuture<R>> replies = nodes.stream()
                .map(node -> rpc.call(node.rpcAddress(), method, request, TIMEOUT)
                        .exceptionally(failure -> {
                            SonmarException cause = SonmarException.from(failure);
                            throw new SonmarException(
                                    cause.getState(),
                                    "cannot scan the disk of " + node.name() + ": " + cause.getMessage(),
                                    cause);
                        }))
                .toList();
        return replies.stream().map(Futures::getResult).toList();
    }

    List<Replica> listNodes() {
        return inventories.stream().map(Inventory::node).toList();
    }

    Optional<RecoveredLog> replayRecords(CatalogBackup backup) {
        return new CommitReplay(
                        backup,
                        inventories,
                        (disk, range) -> Futures.getResult(
                                        rpc.call(disk.node().address(), RestoreProtocol.READ_RECORDS, range, TIMEOUT))
                                .values())
                .replayRecords();
    }

    /** Returns the index of the first staged part of {@code shard}, before which its positions equal its indexes. */
    long findFirstPartIndex(int shard) {
        return inventories.stream()
                .mapToLong(disk -> disk.firstPartIndexesByShard().getOrDefault(shard, Long.MAX_VALUE))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Returns the commits after the backup that a release without a commit shard has stored, some repeatedly. */
    List<CommitCopy> listLegacyCommits() {
        return inventories.stream().flatMap(disk -> disk.commits().stream()).toList();
    }

    /** Returns each disk's newest copy of each register that such a release has stored. */
    Stream<RegisterCopy> streamLegacyRegisters() {
        return inventories.stream().flatMap(disk -> disk.registers().stream());
    }

    /** Ties the disks to the restored log. Every other disk is refused by it. */
    void addLogId(String logId) {
        listNodes()
                .forEach(node ->
                        Futures.getResult(rpc.call(node.address(), RestoreProtocol.ADD_LOG_ID, logId, TIMEOUT)));
    }
}
