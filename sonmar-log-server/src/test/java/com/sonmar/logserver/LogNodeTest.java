package com.sonmar.logserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.Barrier;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.CutPositions;
import com.sonmar.log.CutRound;
import com.sonmar.log.DataEntry;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogRegister;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.TableActivity;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.metadata.Role;
import com.sonmar.node.NodeContext;
import com.sonmar.nodefixture.InProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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
        CommitRequest keyedRequest = CommitRequest.createBuilder(3)
                .addOutcome("load-17", new byte[] {1, 2})
                .addRegister(new LogRegister("progress", 1, new byte[] {3}))
                .buildRequest();
        assertThat(Futures.getResult(client.commit(keyedRequest))).isInstanceOf(CommitResult.Committed.class);

        cluster.stopNode("log-0");
        appendEntries(50, 1000);
        MoreFiles.deleteRecursively(directory.resolve("log-0"), RecursiveDeleteOption.ALLOW_INSECURE);
        startNodes(List.of("log-0"));
        NODE_NAMES.forEach(cluster::stopNode);
        startNodes(NODE_NAMES);
        cluster.stopNode("log-1");

        CutRound round = Futures.getResult(client.runCutRound());
        assertThat(round.barrierVersion()).isEqualTo(3);
        Map<List<Long>, byte[]> loggedPayloads = readPayloads(round);
        assertThat(loggedPayloads.keySet()).isEqualTo(acknowledgedPayloads.keySet());
        loggedPayloads.forEach((key, payload) -> assertThat(Arrays.mismatch(payload, acknowledgedPayloads.get(key)))
                .isEqualTo(-1));
        assertThat(Futures.getResult(client.commit(keyedRequest)))
                .isInstanceOfSatisfying(
                        CommitResult.Duplicate.class,
                        duplicate -> assertThat(duplicate.outcomesByKey().get("load-17"))
                                .containsExactly(1, 2));
        assertThat(Futures.getResult(client.findOutcomes(List.of("load-17", "load-18"))))
                .containsOnlyKeys("load-17");
        assertThat(Futures.getResult(client.readRegister("progress"))
                        .orElseThrow()
                        .value())
                .containsExactly(3);
        assertThat(client.mayHaveLegacyKeys()).isFalse();
        assertThat(Futures.getResult(client.findRegistration("load-17"))).isEmpty();
        assertThat(Futures.getResult(client.findPartRowCount(0, IdempotentPart.ofStream("topic", 1))))
                .isEmpty();
    }

    @Test
    void listsTheTablesOfOpenAndSealedEpochs() {
        Commits.commitPart(client, 0, 5, 1);
        Commits.commitPart(client, 0, 6, 1);
        for (long tableId = 10; tableId < 30; tableId++) {
            Commits.commitPart(client, 2, tableId, 500_000);
        }
        NODE_NAMES.forEach(cluster::stopNode);
        startNodes(NODE_NAMES);
        Commits.commitPart(client, 0, 7, 1);
        trimFirstPosition();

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
        trimFirstPosition();
        assertThat(Futures.getResult(client.readTrimPosition(0))).isEqualTo(1);
    }

    @Test
    void readsPartsInTheOrderOfTheirCommitsWithTheBarriersVersion() {
        Futures.getResult(client.writeBarrier(1));
        CommitRequest first = Commits.stageParts(client, 1, new LogPart(0, 1, 1, new byte[] {1}))
                .buildRequest();
        var _ = Commits.stageParts(client, 1, new LogPart(0, 1, 1, new byte[] {2}));
        CommitRequest third = Commits.stageParts(
                        client, 1, new LogPart(0, 1, 1, new byte[] {3}), new LogPart(1, 1, 1, new byte[1]))
                .buildRequest();
        assertThat(Futures.getResult(client.runCutRound()).positions()).containsOnly(0L);

        Futures.getResult(client.commit(third));
        Futures.getResult(client.commit(first.withBarrier(new Barrier(2, 77, new byte[1]))));

        List<DataEntry> entries = new ArrayList<>();
        new TableLogReader(client, 1, 0).readRange(0, 2, Long.MAX_VALUE, result -> entries.addAll(result.entries()));
        assertThat(entries)
                .extracting(entry -> entry.payload()[0] + " in version " + entry.catalogVersion())
                .containsExactly("3 in version 1", "1 in version 2");
        assertThat(Futures.getResult(client.writeBarrier(2)).commitId()).isEqualTo(77);
        assertThat(Futures.getResult(client.findCut(List.of(1L, 0L, 0L, 0L))))
                .isEqualTo(new CutPositions(List.of(1L, 1L, 0L, 0L), 1));
    }

    /** Returns once the shard's leader has learned of the trim. */
    private void trimFirstPosition() {
        Futures.getResult(client.trim(List.of(1L, 0L, 0L, 0L)));
        ReadRequest request = new ReadRequest(0, 0, null, 1 << 20, Duration.ZERO);
        await().untilAsserted(() -> assertThatThrownBy(() -> Futures.getResult(client.read(request)))
                .isInstanceOfSatisfying(
                        SonmarException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD)));
    }

    private void startNodes(List<String> names) {
        for (String name : names) {
            cluster.startNode(name, Role.LOG, context -> nodes.compute(name, (_, _) -> LogNode.start(context)));
        }
        await().atMost(Duration.ofMinutes(1))
                .until(() -> nodes.values().stream().allMatch(LogNode::isReady));
    }

    /** Commits {@code count} parts together. */
    private void appendEntries(int count, int payloadBytes) {
        LogPart[] parts = new LogPart[count];
        for (int index = 0; index < count; index++) {
            parts[index] = new LogPart(index % SHARD_COUNT, 1, 1, new byte[payloadBytes]);
            random.nextBytes(parts[index].payload());
        }
        Futures.getResult(client.writeBarrier(3));
        CommitResult result = Futures.getResult(
                client.commit(Commits.stageParts(client, 3, parts).buildRequest()));
        List<Long> positions = new ArrayList<>(((CommitResult.Committed) result).positions());
        for (LogPart part : List.of(parts).reversed()) {
            positions.set(part.shard(), positions.get(part.shard()) - 1);
            acknowledgedPayloads.put(List.of((long) part.shard(), positions.get(part.shard())), part.payload());
        }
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
