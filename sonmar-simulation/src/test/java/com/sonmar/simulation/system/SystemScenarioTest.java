package com.sonmar.simulation.system;

import static com.sonmar.simulation.system.Tables.EVENTS;
import static com.sonmar.simulation.system.Tables.ORDERS;
import static com.sonmar.simulation.system.Tables.SCRATCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.TableEntry;
import com.sonmar.simulation.agent.CarrierThread;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.environment.SimulatedZooKeeper;
import com.sonmar.simulation.system.RequestTriggers.HeldRequest;
import com.sonmar.simulation.system.SimulatedGateway.QueryResult;
import com.sonmar.simulation.system.SystemHistory.Outcome;
import com.sonmar.simulation.system.SystemHistory.Read;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted interleavings of all roles. Each ends with cold reads of the tables and with the checkers of every promise. */
class SystemScenarioTest {
    private static final String LEASED_COMMIT = "write /sonmar/catalog .*task-leases";
    private static final Duration BEYOND_RETENTION = SystemCluster.CUT_RETENTION.multipliedBy(3);
    private static final Duration MAX_DELAY_BY_A_GATEWAY = Duration.ofMillis(500);

    private SystemCluster cluster;
    private RecordingClient client;
    private RequestTriggers triggers;
    private RoleHost gateway;
    private RoleHost otherGateway;

    @ParameterizedTest
    @ValueSource(strings = {EVENTS, ORDERS})
    void replacedTieringTaskCannotCommitItsRound(String table) {
        runScenario(() -> {
            insertRows(table, 1, 2, 3);
            HeldRequest commit = triggers.holdNextRequest(LEASED_COMMIT);
            CompletableFuture<Boolean> call = startProcedure("tier", table);
            commit.waitForSender().getProcess().pause(BEYOND_RETENTION);
            commit.release();
            gateway.crash(Duration.ZERO);
            assertThat(call.join()).isFalse();

            callProcedures(table, "tier");
            TableEntry committed = readTableEntry(table);
            Futures.sleep(BEYOND_RETENTION.multipliedBy(2));
            assertThat(readTableEntry(table)).isEqualTo(committed);
        });
    }

    @Test
    void taskCannotCommitFilesThatExpiryHasDeleted() {
        runScenario(() -> {
            insertRows(EVENTS, 1, 2, 3);
            HeldRequest commit = triggers.holdNextRequest(LEASED_COMMIT);
            CompletableFuture<Boolean> call = startProcedure("tier", EVENTS);
            RoleHost tiering = commit.waitForSender();
            gateway.crash(Duration.ZERO);
            assertThat(call.join()).isFalse();
            assertThat(listDataFiles()).isNotEmpty();

            tiering.getProcess().pause(BEYOND_RETENTION);
            commit.release();
            callProcedures(EVENTS, "expire");
            assertThat(listDataFiles()).isEmpty();
            Futures.sleep(BEYOND_RETENTION.multipliedBy(2));
            callProcedures(EVENTS, "tier", "expire");
        });
    }

    @Test
    void lateCommitOfAnImportDoesNotRepeatItsRerun() {
        runScenario(() -> {
            HeldRequest commit = triggers.holdNextRequest(LEASED_COMMIT);
            CompletableFuture<Outcome> firstImport = cluster.client.submit(() -> client.importFile(1, gateway));
            commit.waitForSender().getProcess().pause(BEYOND_RETENTION);
            commit.release();

            assertThat(client.importFile(1, otherGateway)).isEqualTo(Outcome.ACKNOWLEDGED);
            assertThat(firstImport.join()).isEqualTo(Outcome.UNKNOWN);
            assertThat(readRows(EVENTS).result().rows()).hasSize(Tables.IMPORT_ROW_COUNT);
        });
    }

    @Test
    void commitWithALostReplyIsNotRepeatedAfterAnImport() {
        // The session must outlast the cut link, or the task loses its lease and cannot repeat the commit.
        runScenario(Map.of("metadata.session-timeout", "30s", "metadata.request-timeout", "1s"), () -> {
            insertRows(EVENTS, 1, 2, 3);
            HeldRequest commit = triggers.holdNextRequest(LEASED_COMMIT);
            CompletableFuture<Boolean> call = startProcedure("tier", EVENTS);
            RoleHost tiering = commit.waitForSender();
            cluster.network.cutLink(SimulatedZooKeeper.HOST, tiering.name, Duration.ofSeconds(10));
            commit.release();

            assertThat(client.importFile(1, otherGateway)).isEqualTo(Outcome.ACKNOWLEDGED);
            assertThat(call.join()).isTrue();
        });
    }

    @Test
    void slowQueryOutlastsCompactionAndExpiry() {
        runScenario(() -> {
            insertRows(ORDERS, 1, 2, 3);
            callProcedures(ORDERS, "tier");
            deleteOrder(1);
            HeldRequest scan = triggers.holdNextRequest("gateway-0 worker.start");
            CompletableFuture<QueryResult> query =
                    startQuery(Map.of("sonmar.cache", "off"), "SELECT id FROM orders ORDER BY id");
            scan.waitForSender();
            deleteOrder(2);
            for (int round = 0; round < 2; round++) {
                Tables.NAMES.forEach(table -> callProcedures(table, "tier", "compact", "expire"));
                Futures.sleep(BEYOND_RETENTION);
            }
            restartHosts(cluster.workers);
            scan.release();

            assertThat(query.join().rows()).containsExactly(List.of(2L), List.of(3L));
        });
    }

    @Test
    void gatewayWithoutMetadataIssuesNoCutThatExpiresEarly() {
        runScenario(() -> {
            client.executeUntilSuccess("ALTER TABLE orders SET (tiering_interval = '1s')");
            insertRows(ORDERS, 1, 2, 3);
            assertThat(client.readRows(ORDERS, gateway)).isPresent();
            isolateFromMetadata(gateway);
            for (long id = 4; id < 24; id++) {
                client.insertRows(ORDERS, List.of(id), List.of(otherGateway));
                // Unlike a call of sonmar.tier, a periodic round adds a catalog version without a barrier.
                Futures.sleep(Duration.ofSeconds(1));
            }
            client.readRows(ORDERS, gateway).ifPresent(read -> client.rerunRead(read, otherGateway));
        });
    }

    @Test
    void gatewayWithoutMetadataRerunsCutsOfOlderAndNewerVersions() {
        runScenario(() -> {
            Duration tieringDelay = Duration.ofMillis(1500);
            client.executeUntilSuccess("ALTER TABLE orders SET (tiering_interval = '1s')");
            Read older = client.readRows(ORDERS, gateway).orElseThrow();
            insertRows(ORDERS, 1);
            Futures.sleep(tieringDelay);
            isolateFromMetadata(gateway);
            client.insertRows(ORDERS, List.of(2L), List.of(otherGateway));
            Futures.sleep(tieringDelay);
            cluster.listHosts().forEach(this::isolateFromMetadata);
            Futures.sleep(tieringDelay);
            Read current = client.readRows(ORDERS, gateway).orElseThrow();
            Read newer = client.readRows(ORDERS, otherGateway).orElseThrow();
            assertThat(List.of(older, current, newer))
                    .map(read -> read.result().cut().catalogVersion())
                    .isSorted()
                    .doesNotHaveDuplicates();

            assertThat(client.rerunRead(older, gateway)).isPresent();
            assertThat(client.rerunRead(newer, gateway)).isPresent();
        });
    }

    @Test
    void gatewaysServeWhileNoNodeReachesTheMetadata() {
        runScenario(() -> {
            cluster.gateways.forEach(host -> client.readRows(ORDERS, host));
            cluster.listHosts().forEach(this::isolateFromMetadata);
            Futures.sleep(BEYOND_RETENTION);
            insertRows(ORDERS, 1);
            Read read = client.readRows(ORDERS, gateway).orElseThrow();
            assertThat(client.rerunRead(read, otherGateway)).isPresent();
        });
    }

    @Test
    void gatewayWithoutMetadataServesNoOldCutAfterARevoke() {
        runScenario(() -> {
            client.executeUntilSuccess("CREATE USER ann");
            client.executeUntilSuccess("GRANT READ ON orders TO ann");
            Function<Map<String, String>, QueryResult> queryAsUser = settings -> Futures.getResult(gateway.submit(
                    SimulatedGateway.class, service -> service.query("ann", settings, "SELECT id FROM orders")));
            Map<String, String> oldCut =
                    Map.of("sonmar.cut", queryAsUser.apply(Map.of()).cut().toToken());
            isolateFromMetadata(gateway);
            assertThat(queryAsUser.apply(oldCut).rows()).isEmpty();

            assertThat(client.execute("REVOKE READ ON orders FROM ann", otherGateway))
                    .isTrue();

            assertThatThrownBy(() -> queryAsUser.apply(oldCut))
                    .hasMessageContaining("the metadata service is unavailable");
        });
    }

    @Test
    void restartedWorkerServesACutFromBeforeTheDeletionVectors() {
        runScenario(() -> {
            insertRows(ORDERS, 1, 2, 3);
            callProcedures(ORDERS, "tier");
            deleteOrder(1);
            Read original = readRows(ORDERS);
            deleteOrder(2);
            insertRows(ORDERS, 3);
            callProcedures(ORDERS, "tier");
            restartHosts(cluster.workers);

            assertThat(client.rerunRead(original, otherGateway)
                            .orElseThrow()
                            .result()
                            .rows())
                    .hasSize(2);
        });
    }

    @Test
    void deleteHoldsThroughCompactionExpiryAndRestarts() {
        runScenario(() -> {
            for (long firstId : List.of(1L, 4L)) {
                insertRows(ORDERS, firstId, firstId + 1, firstId + 2);
                callProcedures(ORDERS, "tier");
            }
            deleteOrder(1);
            for (String procedure : List.of("compact", "tier", "compact", "expire")) {
                callProcedures(ORDERS, procedure);
                assertThat(readRows(ORDERS).result().rows()).hasSize(5);
                Futures.sleep(BEYOND_RETENTION);
                restartHosts(cluster.listHosts());
                assertThat(readRows(ORDERS).result().rows()).hasSize(5);
            }
        });
    }

    @Test
    void staleGatewayAcknowledgesNoWriteToADroppedTable() {
        runScenario(() -> {
            assertThat(client.readRows(SCRATCH, gateway)).isPresent();
            cluster.network.cutLink(SimulatedZooKeeper.HOST, gateway.name, Duration.ofSeconds(10));
            assertThat(client.execute("DROP TABLE scratch", otherGateway)).isTrue();
            assertThat(client.execute(Tables.createTable(SCRATCH), otherGateway))
                    .isTrue();

            assertThat(client.insertRows(SCRATCH, List.of(2L), List.of(gateway)))
                    .isNotEqualTo(Outcome.ACKNOWLEDGED);
        });
    }

    @Test
    void writeUnderATruncateWithoutABarrierPrecedesLaterWrites() {
        runScenario(Map.of("tiering.expiry-interval", "1h"), () -> {
            client.executeUntilSuccess("CREATE TABLE stock (id bigint PRIMARY KEY)");
            assertThat(client.execute("INSERT INTO stock VALUES (0)", otherGateway))
                    .isTrue();
            cluster.network.cutLink(SimulatedZooKeeper.HOST, otherGateway.name, Duration.ofSeconds(1));
            Futures.getResult(gateway.submit(
                    SimulatedGateway.class,
                    service -> service.execute(Map.of(), "INSERT INTO stock VALUES (1)", () -> {
                        service.truncateWithoutBarrier("stock");
                        // The gateway adopts the version from its watch.
                        Futures.sleep(Duration.ofMillis(100));
                    })));

            assertThat(client.execute("INSERT INTO stock VALUES (2)", otherGateway))
                    .isTrue();

            assertThat(startQuery(Map.of(), "SELECT id FROM stock ORDER BY id")
                            .join()
                            .rows())
                    .as("the rows after the TRUNCATE")
                    .containsExactly(List.of(1L), List.of(2L));
        });
    }

    @Test
    void readerFinishesTheReloadOfAPausedGateway() {
        runScenario(Map.of("tiering.expiry-interval", "1h"), () -> {
            HeldRequest proposal = startReload();
            HeldRequest finish = triggers.holdNextRequest("gateway-0 write /sonmar/catalog /sonmar/catalog/");
            proposal.release();
            finish.waitForSender();

            long startNanos = cluster.scheduler.getNanos();
            assertThat(client.runAudit(otherGateway))
                    .as("an audit beside the paused gateway")
                    .isTrue();

            assertThat(Duration.ofNanos(cluster.scheduler.getNanos() - startNanos))
                    .as("the duration of an audit beside the paused gateway")
                    .isLessThan(MAX_DELAY_BY_A_GATEWAY);
            assertThat(listReloadedAmounts()).containsOnly(1L);
            finish.release();
        });
    }

    @Test
    void catalogWriterFinishesTheReloadOfAPausedGateway() {
        runScenario(Map.of("tiering.expiry-interval", "1h"), () -> {
            HeldRequest proposal = startReload();
            HeldRequest otherChange = triggers.holdNextRequest("write /sonmar/catalog /sonmar/catalog/");
            CompletableFuture<Boolean> pause = cluster.client.submit(
                    () -> client.execute(Tables.formatCall("pause_tiering", EVENTS), otherGateway));
            otherChange.waitForSender();
            HeldRequest finish = triggers.holdNextRequest("gateway-0 write /sonmar/catalog /sonmar/catalog/");
            proposal.release();
            finish.waitForSender();

            otherChange.release();

            assertThat(pause.join()).isTrue();
            assertThat(client.runAudit(otherGateway))
                    .as("an audit after the other change")
                    .isTrue();
            assertThat(listReloadedAmounts())
                    .as("an audit after the other change")
                    .containsOnly(1L);
            finish.release();
        });
    }

    @Test
    void schemaChangeAbortsTheReloadOfAPausedGateway() {
        runScenario(() -> {
            HeldRequest proposal = startReload();
            triggers.addTrigger(
                    Pattern.compile("gateway-0 log.(cut|commit)"),
                    host -> host.getProcess().pause(BEYOND_RETENTION));
            proposal.release();
            Futures.sleep(Duration.ofMillis(100));
            assertThat(cluster.datacenter.zooKeeper.listChildren("/sonmar")).contains("pending-change");

            long startNanos = cluster.scheduler.getNanos();
            assertThat(client.execute("ALTER TABLE events ADD COLUMN note bigint", otherGateway))
                    .isTrue();

            assertThat(Duration.ofNanos(cluster.scheduler.getNanos() - startNanos))
                    .isLessThan(MAX_DELAY_BY_A_GATEWAY);
            assertThat(client.runAudit(otherGateway)).isTrue();
            assertThat(listReloadedAmounts()).containsOnly(0L);
            Futures.sleep(BEYOND_RETENTION.multipliedBy(2));
            client.retryUntilSuccess("an audit", client::runAudit);
        });
    }

    @Test
    void untieredRowsOutlastManyRetentionPeriods() {
        runScenario(() -> {
            callProcedures(ORDERS, "pause_tiering");
            for (long id = 0; id < 3; id++) {
                insertRows(ORDERS, id);
                insertRows(EVENTS, id);
                Stream.of(EVENTS, Tables.COUNTERS, SCRATCH).forEach(table -> callProcedures(table, "tier", "expire"));
                Futures.sleep(BEYOND_RETENTION);
            }
            assertThat(readTableEntry(ORDERS).archive()).isNull();
        });
    }

    @Test
    void columnAddedDuringARoundAndAQueryKeepsItsValues() {
        runScenario(() -> {
            insertRows(EVENTS, 1);
            HeldRequest upload = triggers.holdNextRequest("PUT .*parquet");
            CompletableFuture<Boolean> round = startProcedure("tier", EVENTS);
            HeldRequest scan = triggers.holdNextRequest("gateway.* worker");
            CompletableFuture<QueryResult> oldQuery = startQuery(Map.of(), "SELECT * FROM events");
            upload.waitForSender();
            scan.waitForSender();
            HeldRequest catalogRead = triggers.holdNextRequest("gateway-0 read /sonmar/catalog");

            assertThat(client.execute("ALTER TABLE events ADD COLUMN note bigint", otherGateway))
                    .isTrue();
            catalogRead.waitForSender();
            CompletableFuture<Outcome> oldWrite =
                    cluster.client.submit(() -> client.insertRows(EVENTS, List.of(2L), List.of(gateway)));
            assertThat(client.execute("INSERT INTO events VALUES (3, 0, 1000, now(), 7)", otherGateway))
                    .isTrue();
            Stream.of(upload, scan, catalogRead).forEach(HeldRequest::release);

            assertThat(round.join()).isTrue();
            assertThat(oldWrite.join()).isEqualTo(Outcome.ACKNOWLEDGED);
            assertThat(oldQuery.join().rows()).extracting(List::size).containsExactly(4);
            callProcedures(EVENTS, "tier", "compact");
            assertThat(startQuery(Map.of("sonmar.cache", "off"), "SELECT note FROM events ORDER BY id")
                            .join()
                            .rows())
                    .extracting(List::getFirst)
                    .containsExactly(null, null, 7L);
            assertThat(startQuery(Map.of("sonmar.cut", oldQuery.join().cut().toToken()), "SELECT * FROM events")
                            .join()
                            .rows())
                    .isEqualTo(oldQuery.join().rows());
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD COLUMN note bigint", "SET (tiering_interval = '2h')"})
    void retryAfterAlterTableIsAppliedOnce(String action) {
        runScenario(() -> {
            Function<String, String> executeWithKey = sql -> Futures.getResult(gateway.submit(
                    SimulatedGateway.class, service -> service.execute(Map.of("sonmar.idempotency_key", "key"), sql)));
            client.executeUntilSuccess("CREATE TABLE stock (id bigint PRIMARY KEY, amount bigint)");
            client.executeUntilSuccess("INSERT INTO stock VALUES (1, 0)");
            assertThat(executeWithKey.apply("UPDATE stock SET amount = amount + 1"))
                    .isEqualTo("UPDATE 1");
            client.executeUntilSuccess("ALTER TABLE stock " + action);

            assertThat(executeWithKey.apply("UPDATE stock SET amount = amount + 1"))
                    .isEqualTo("UPDATE 1");
            assertThatThrownBy(() -> executeWithKey.apply("UPDATE stock SET amount = amount + 2"))
                    .hasMessageContaining("a different write");
            assertThat(startQuery(Map.of(), "SELECT amount FROM stock").join().rows())
                    .containsExactly(List.of(1L));
        });
    }

    @Test
    void tieringContinuesAfterACommitWithAClockFarAhead() {
        runScenario(() -> {
            for (Duration skew : List.of(Duration.ofDays(1), Duration.ZERO)) {
                insertRows(EVENTS, 1);
                client.executeUntilSuccess("ALTER TABLE events ADD COLUMN note_" + skew.toDays() + " bigint");
                triggers.addTrigger(Pattern.compile("PUT .*parquet"), host -> host.setClockSkew(skew));
                assertThat(startProcedure("tier", EVENTS).join()).isTrue();
            }
        });
    }

    @Test
    void commitSucceedsIfTheClockIsSetBackDuringIt() {
        runScenario(() -> {
            insertRows(EVENTS, 1);
            triggers.addTrigger(Pattern.compile("PUT .*list.avro"), host -> host.setClockSkew(Duration.ofHours(-1)));
            assertThat(startProcedure("tier", EVENTS).join()).isTrue();
        });
    }

    private void runScenario(Runnable script) {
        runScenario(Map.of(), script);
    }

    private void runScenario(Map<String, String> overrides, Runnable script) {
        Map<String, String> settings = new HashMap<>(overrides);
        settings.put("tiering.interval", "1h");
        CarrierThread.runSimulation(() -> {
            try (SystemCluster started = new SystemCluster(new Scheduler(1), 2, settings)) {
                cluster = started;
                client = new RecordingClient(cluster);
                triggers = new RequestTriggers(cluster);
                gateway = cluster.gateways.getFirst();
                otherGateway = cluster.gateways.getLast();
                cluster.runScript(() -> {
                    client.createTables();
                    // Each table's task starts with a round, which must precede the script's writes.
                    Futures.sleep(Duration.ofSeconds(2));
                    script.run();
                    restartHosts(cluster.listHosts());
                    Tables.NAMES.forEach(this::readRows);
                });
                new PromiseChecker(client.history, cluster.observedLog).checkPromises();
                return true;
            }
        });
    }

    private void insertRows(String table, long... ids) {
        assertThat(client.insertRows(table, Longs.asList(ids), List.of(gateway)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
    }

    /** Returns once {@link #gateway} is about to store the pending change of a TRUNCATE and its load. */
    private HeldRequest startReload() {
        TransactionWorkload transactions = new TransactionWorkload(cluster.scheduler, client, () -> List.of(gateway));
        transactions.createTables();
        assertThat(client.runAudit(otherGateway)).isTrue();
        HeldRequest proposal = triggers.holdNextRequest("gateway-0 write /sonmar/catalog /sonmar/pending-change");
        var _ = cluster.client.submit(() -> transactions.truncateAndLoad(List.of(gateway)));
        proposal.waitForSender();
        return proposal;
    }

    private List<Long> listReloadedAmounts() {
        long tableIndex = TransactionWorkload.NAMES.indexOf(TransactionWorkload.RELOADS);
        return client.history.audits.getLast().result().rows().stream()
                .filter(row -> row.getFirst() == tableIndex)
                .map(List::getLast)
                .toList();
    }

    private void isolateFromMetadata(RoleHost host) {
        cluster.network.cutLink(host.name, SimulatedZooKeeper.HOST, BEYOND_RETENTION.multipliedBy(2));
        cluster.network.cutLink(SimulatedZooKeeper.HOST, host.name, BEYOND_RETENTION.multipliedBy(2));
    }

    private void deleteOrder(long id) {
        assertThat(client.deleteOrder(id, List.of(gateway))).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    private Read readRows(String table) {
        client.retryUntilSuccess(
                "a read of " + table, host -> client.readRows(table, host).isPresent());
        return client.history.reads.getLast();
    }

    private TableEntry readTableEntry(String table) {
        return readRows(table).result().catalog().getTable(table);
    }

    private CompletableFuture<QueryResult> startQuery(Map<String, String> settings, String sql) {
        return gateway.submit(SimulatedGateway.class, service -> service.query(settings, sql));
    }

    private CompletableFuture<Boolean> startProcedure(String procedure, String table) {
        return cluster.client.submit(() -> client.execute(Tables.formatCall(procedure, table), gateway));
    }

    private void callProcedures(String table, String... procedures) {
        Stream.of(procedures).forEach(procedure -> client.executeUntilSuccess(Tables.formatCall(procedure, table)));
    }

    private List<String> listDataFiles() {
        return cluster.datacenter.objectStore.listKeys().stream()
                .filter(key -> key.matches(".*/tables/1/.*parquet"))
                .toList();
    }

    private void restartHosts(List<RoleHost> hosts) {
        hosts.forEach(host -> host.crash(Duration.ZERO));
        Futures.sleep(Duration.ofSeconds(1));
    }
}
