package com.sonmar.simulation.system;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.system.SystemHistory.Outcome;
import com.sonmar.simulation.system.SystemHistory.Read;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Concurrent writers, readers and an administrator, each of which sends random statements to random gateways. */
final class SystemWorkload implements SqlWorkload {
    private static final int ORDER_COUNT = 12;
    private static final int MAX_RERUN_AGE = 60;
    private static final List<String> BUSY_TABLES = List.of(Tables.EVENTS, Tables.ORDERS);

    private final SystemCluster cluster;
    private final Scheduler scheduler;
    private final RecordingClient client;
    private final Map<String, Read> readsBySavedCut = new TreeMap<>();
    private final TransactionWorkload transactions;
    private final ClientPool clients;

    SystemWorkload(SystemCluster cluster, RecordingClient client) {
        this.cluster = cluster;
        this.client = client;
        scheduler = cluster.scheduler;
        clients = new ClientPool(cluster);
        transactions = new TransactionWorkload(scheduler, client, clients::drawAttempts);
    }

    @Override
    public void createTables() {
        client.createTables();
        transactions.createTables();
    }

    @Override
    public CompletableFuture<Void> start() {
        List<Runnable> writes = List.of(
                () -> insertRows(Tables.EVENTS, Integer.MAX_VALUE),
                () -> insertRows(Tables.EVENTS, Integer.MAX_VALUE),
                () -> insertRows(Tables.SCRATCH, Integer.MAX_VALUE),
                () -> insertRows(Tables.ORDERS, ORDER_COUNT),
                () -> insertRows(Tables.ORDERS, ORDER_COUNT),
                () -> client.deleteOrder(scheduler.random.nextLong(ORDER_COUNT), clients.drawAttempts()),
                this::incrementCountersTwice);
        List<Runnable> reads = List.of(
                () -> client.readRows(drawTable(), clients.drawGateway()),
                () -> client.readRows(drawTable(), clients.drawGateway()),
                () -> client.runQuery(Query.selectTotals(drawTable(), null), clients.drawGateway()),
                this::readRecentTotals,
                this::rerunRecentRead);
        List<Runnable> procedures = List.of(
                () -> callProcedure("tier"),
                () -> callProcedure("compact"),
                () -> callProcedure("expire"),
                () -> callProcedure(scheduler.drawChance(0.3) ? "pause_tiering" : "resume_tiering"));
        List<Runnable> imports = List.of(() ->
                client.importFile(scheduler.random.nextLong(Tables.IMPORT_FILES.size()) + 1, clients.drawGateway()));
        return CompletableFuture.allOf(
                clients.startClient(writes, 600),
                clients.startClient(writes, 600),
                clients.startClient(reads, 400),
                clients.startClient(reads, 400),
                clients.startClient(reads, 400),
                clients.startClient(transactions.listRowWrites(), 1500),
                clients.startClient(transactions.listRowWrites(), 1500),
                clients.startClient(transactions.listSchemaWrites(), 6000),
                clients.startClient(List.of(() -> client.runAudit(clients.drawGateway())), 1200),
                clients.startClient(procedures, 3000),
                clients.startClient(imports, 12_000),
                clients.startClient(imports, 12_000),
                clients.startClient(List.of(client::recreateScratchTable, client::truncateScratchTable), 12_000),
                clients.startClient(
                        List.of(
                                () -> alterTable("ADD COLUMN IF NOT EXISTS note bigint"),
                                () -> alterTable("DROP COLUMN IF EXISTS note"),
                                this::saveRecentCut),
                        8000));
    }

    @Override
    public void stop() {
        clients.stopClients();
    }

    @Override
    public void verifyProgress() {
        client.retryUntilSuccess(
                "an insert",
                gateway -> client.insertRows(Tables.EVENTS, List.of(0L), List.of(gateway)) == Outcome.ACKNOWLEDGED);
        client.retryUntilSuccess(
                "an update", gateway -> client.incrementCounters(List.of(gateway)) == Outcome.ACKNOWLEDGED);
        client.retryUntilSuccess(
                "a transfer", gateway -> transactions.transferAmount(List.of(gateway)) == Outcome.ACKNOWLEDGED);
        client.retryUntilSuccess(
                "a reload", gateway -> transactions.truncateAndLoad(List.of(gateway)) == Outcome.ACKNOWLEDGED);
        String table = drawTable();
        Stream.of("resume_tiering", "tier", "compact", "expire")
                .forEach(procedure -> client.executeUntilSuccess(Tables.formatCall(procedure, table)));
        Stream.concat(cluster.gateways.stream(), cluster.workers.stream()).forEach(host -> host.crash(Duration.ZERO));
        Futures.sleep(Duration.ofMillis(100));
        readsBySavedCut.forEach((name, read) -> client.retryUntilSuccess(
                "a rerun at " + name,
                gateway -> client.rerunRead(read, name, gateway).isPresent()));
        client.retryUntilSuccess("an audit", client::runAudit);
        for (String name : Tables.NAMES) {
            client.retryUntilSuccess(
                    "a read of " + name,
                    gateway -> client.readRows(name, gateway).isPresent());
        }
    }

    @Override
    public void checkPromises() {
        new PromiseChecker(client.history, cluster.observedLog).checkPromises();
    }

    @Override
    public List<?> listReads() {
        return client.history.reads;
    }

    @Override
    public long countReruns() {
        return client.history.reads.size() - client.history.listFreshReads().size();
    }

    /** Half of the writes are followed by a read at once, which a stale cut would fail. */
    private void insertRows(String table, long idCount) {
        List<Long> ids = Stream.generate(() -> scheduler.random.nextLong(idCount))
                .limit(scheduler.random.nextInt(1, 4))
                .toList();
        client.insertRows(table, ids, clients.drawAttempts());
        if (scheduler.drawChance(0.5)) {
            client.readRows(table, clients.drawGateway());
        }
    }

    /** The statements are concurrent, and so conflict. */
    private void incrementCountersTwice() {
        CompletableFuture<Outcome> other =
                cluster.client.submit(() -> client.incrementCounters(clients.drawAttempts()));
        client.incrementCounters(clients.drawAttempts());
        other.join();
    }

    private void readRecentTotals() {
        Instant startTime = Tables.computeTime(scheduler.random.nextLong(client.getNextAmount()));
        client.runQuery(Query.selectTotals(scheduler.drawElement(BUSY_TABLES), startTime), clients.drawGateway());
    }

    private void alterTable(String action) {
        client.execute("ALTER TABLE " + scheduler.drawElement(BUSY_TABLES) + " " + action, clients.drawGateway());
    }

    private void rerunRecentRead() {
        drawRecentRead().ifPresent(read -> client.rerunRead(read, clients.drawGateway()));
    }

    private void saveRecentCut() {
        String name = "saved_" + scheduler.getNanos();
        drawRecentRead()
                .filter(read -> client.execute(
                        "CALL sonmar.save_cut('%s', '%s')"
                                .formatted(name, read.result().cut().toToken()),
                        read.startNanos(),
                        clients.drawGateway()))
                .ifPresent(read -> readsBySavedCut.put(name, read));
    }

    private Optional<Read> drawRecentRead() {
        List<Read> reads = client.history.reads.reversed().stream()
                .filter(read -> read.original() == null)
                .limit(MAX_RERUN_AGE)
                .toList();
        return reads.isEmpty() ? Optional.empty() : Optional.of(scheduler.drawElement(reads));
    }

    private void callProcedure(String procedure) {
        client.execute(Tables.formatCall(procedure, drawTable()), clients.drawGateway());
    }

    private String drawTable() {
        return scheduler.drawElement(Tables.NAMES);
    }
}
