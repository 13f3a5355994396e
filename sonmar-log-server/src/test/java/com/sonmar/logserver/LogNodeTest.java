package com.sonmar.logserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.CutRound;
import com.sonmar.log.DataEntry;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RequestRegistration;
import com.sonmar.log.TableActivity;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.metadata.Role;
import com.sonmar.node.NodeContext;
import com.sonmar.nodefixture.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three log nodes on real files, RPC and ZooKeeper. */
class LogNodeTest {
    private static final List<String> NODE_NAMES = List.of("log-0", "log-1", "log-2");
    private static final int SHARD_COUNT = 4;

    private final Map<String, LogNode> nodes = new HashMap<>();
    private final Map<List<Long>, byte[]> acknowledgedPayloads = new HashMap<>();
    private final Random random = new Random(1);

    @TempDir
    private Path directory;

    private InProcessCluster cluster;
    private RemoteLogClient client;

    @BeforeEach
    void startCluster() {
        cluster = InProcessCluster.start(
                directory, Map.of("log.shards", Integer.toString(SHARD_COUNT), "log.segment-size", "2MiB"));
        NodeContext context = cluster.startClient("client");
        client = RemoteLogClient.start(context.rpcClient(), context.metadata(), context.settings());
        startNodes(NODE_NAMES);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void keepsAcknowledgedEntriesThroughFailoverDiskLossAndRestart() throws IOException {
        appendEntries(200, 50_000);
        appendEntries(1, LogClient.MAX_PAYLOAD_BYTES);
        Futures.getResult(client.writeBarrier(3));
        RequestRegistration registration = new RequestRegistration(new byte[] {1, 2}, new byte[] {3});
        Futures.getResult(client.registerRequest("load-17", registration));

        cluster.stopNode("log-0");
        appendEntries(50, 1000);
        MoreFiles.deleteRecursively(directory.resolve("log-0"), RecursiveDeleteOption.ALLOW_INSECURE);
        startNodes(List.of("log-0"));
        NODE_NAMES.forEach(cluster::stopNode);
        startNodes(NODE_NAMES);
        cluster.stopNode("log-1");

        CutRound round = Futures.getResult(client.runCutRound());
        assertThat(round.barrierVersions()).containsOnly(3L);
        Map<List<Long>, byte[]> loggedPayloads = readPayloads(round);
        assertThat(loggedPayloads.keySet()).isEqualTo(acknowledgedPayloads.keySet());
        loggedPayloads.forEach((key, payload) -> assertThat(Arrays.mismatch(payload, acknowledgedPayloads.get(key)))
                .isEqualTo(-1));
        RequestRegistration repeated = new RequestRegistration(new byte[] {9}, new byte[0]);
        assertThat(Futures.getResult(client.registerRequest("load-17", repeated)))
                .usingRecursiveComparison()
                .isEqualTo(registration);
    }

    @Test
    void listsTheTablesOfOpenAndSealedEpochs() {
        Futures.getResult(client.append(AppendRequest.of(0, 5, 0, new byte[1], 1)));
        Futures.getResult(client.append(AppendRequest.of(0, 6, 0, new byte[1], 1)));
        for (long tableId = 10; tableId < 30; tableId++) {
            Futures.getResult(client.append(AppendRequest.of(2, tableId, 0, new byte[500_000], 1)));
        }
        NODE_NAMES.forEach(cluster::stopNode);
        startNodes(NODE_NAMES);
        Futures.getResult(client.append(AppendRequest.of(0, 7, 0, new byte[1], 1)));
        Futures.getResult(client.trim(0, 1));

        TableActivity activity = TableActivity.createEmpty(SHARD_COUNT).readNewEntries(client);

        assertThat(LongStream.range(10, 30)).allMatch(tableId -> activity.mayHaveEntries(tableId, 2, 0));
        assertThat(activity.mayHaveEntries(5, 0, 0)).isTrue();
        assertThat(activity.mayHaveEntries(5, 0, 1)).isFalse();
        assertThat(activity.mayHaveEntries(6, 0, 1)).isTrue();
        assertThat(activity.mayHaveEntries(6, 0, 2)).isFalse();
        assertThat(activity.mayHaveEntries(7, 0, 2)).isTrue();
        assertThat(activity.mayHaveEntries(7, 1, 0)).isFalse();
        assertThat(activity.mayHaveEntries(7, activity.getEndPositions())).isFalse();
    }

    @Test
    void wakesALongPollAndRefusesTrimmedPositions() {
        ReadRequest request = new ReadRequest(0, 0, null, 1 << 20, Duration.ofMinutes(1));
        CompletableFuture<ReadResult> poll = client.read(request);
        appendEntries(1, 10);

        assertThat(Futures.getResult(poll).entries()).hasSize(1);
        Futures.getResult(client.trim(0, 1));
        assertThatThrownBy(() -> Futures.getResult(client.read(request)))
                .isInstanceOfSatisfying(
                        SonmarException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD));
    }

    @Test
    void delaysOtherWritersOfAReservedKeyUntilItsOwnerAppendsOrTimesOut() {
        AppendRequest upsert = AppendRequest.of(0, 1, 0, new byte[1], 1).withKeyHashes(new long[] {7});
        AppendRequest update = upsert.withReservation(new KeyReservation(42, Duration.ofSeconds(1)));
        assertThat(Futures.getResult(client.append(upsert))).isEqualTo(new AppendResult.Committed(0, 1));
        assertThat(Futures.getResult(client.append(update.withUnchangedSincePosition(0))))
                .isInstanceOf(AppendResult.Refused.class);

        CompletableFuture<AppendResult> delayed = client.append(upsert);
        CompletableFuture<AppendResult> unrelated = client.append(upsert.withKeyHashes(new long[] {8}));
        assertThat(Futures.getResult(client.append(update.withUnchangedSincePosition(1))))
                .isInstanceOf(AppendResult.Committed.class);
        assertThat(Futures.getResult(unrelated)).isEqualTo(new AppendResult.Committed(1, 1));
        assertThat(Futures.getResult(delayed)).isEqualTo(new AppendResult.Committed(3, 1));

        assertThat(Futures.getResult(client.append(update.withUnchangedSincePosition(0))))
                .isInstanceOf(AppendResult.Refused.class);
        assertThat(Futures.getResult(client.append(upsert))).isEqualTo(new AppendResult.Committed(4, 1));
    }

    private void startNodes(List<String> names) {
        for (String name : names) {
            cluster.startNode(name, Role.LOG, context -> nodes.compute(name, (_, _) -> LogNode.start(context)));
        }
        await().atMost(Duration.ofMinutes(1))
                .until(() -> nodes.values().stream().allMatch(LogNode::isReady));
    }

    private void appendEntries(int count, int payloadBytes) {
        Map<AppendRequest, CompletableFuture<AppendResult>> calls = new HashMap<>();
        for (int index = 0; index < count; index++) {
            byte[] payload = new byte[payloadBytes];
            random.nextBytes(payload);
            AppendRequest request = AppendRequest.of(index % SHARD_COUNT, 1, 3, payload, 1);
            calls.put(request, client.append(request));
        }
        calls.forEach((request, call) -> assertThat(Futures.getResult(call))
                .isInstanceOfSatisfying(
                        AppendResult.Committed.class,
                        committed -> acknowledgedPayloads.put(
                                List.of((long) request.shard(), committed.position()), request.payload())));
    }

    private Map<List<Long>, byte[]> readPayloads(CutRound round) {
        Map<List<Long>, byte[]> payloads = new HashMap<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            for (long position = 0; position < round.positions().get(shard); ) {
                ReadResult result =
                        Futures.getResult(client.read(new ReadRequest(shard, position, null, 1 << 20, Duration.ZERO)));
                for (DataEntry entry : result.entries()) {
                    payloads.put(List.of((long) shard, entry.position()), entry.payload());
                }
                position = result.nextPosition();
            }
        }
        return payloads;
    }
}
