package com.sonmar.simulation.system;

import com.google.common.collect.Streams;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.system.SystemHistory.Kind;
import com.sonmar.simulation.system.SystemHistory.Outcome;
import com.sonmar.simulation.system.SystemHistory.Read;
import com.sonmar.simulation.system.SystemHistory.Write;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations of SQL clients. Each blocks, and records its outcome in the history. */
final class RecordingClient {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);

    final SystemHistory history = new SystemHistory();

    private final SystemCluster cluster;
    private final Scheduler scheduler;
    private long nextAmount = 1;
    private long nextKeyNumber;
    private double cancellationRate;

    RecordingClient(SystemCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.scheduler;
    }

    /** Sets the probability that a statement is canceled while it runs. */
    void setCancellationRate(double rate) {
        cancellationRate = rate;
    }

    void createTables() {
        Tables.NAMES.forEach(table -> executeUntilSuccess(Tables.createTable(table)));
        executeUntilSuccess(Tables.formatInsert(
                Tables.COUNTERS, LongStream.range(0, Tables.COUNTER_COUNT).mapToObj(id -> Tables.formatRow(id, 0))));
    }

    /** Each attempt goes to the next of {@code gateways}. More than one attempt implies an idempotency key. */
    Outcome insertRows(String table, List<Long> ids, List<RoleHost> gateways) {
        List<Long> amounts = ids.stream().map(_ -> nextAmount++).toList();
        Stream<String> rows = Streams.zip(ids.stream(), amounts.stream(), Tables::formatRow);
        return sendWrite(Kind.INSERT, table, amounts, Tables.formatInsert(table, rows), gateways);
    }

    long getNextAmount() {
        return nextAmount;
    }

    Outcome deleteOrder(long id, List<RoleHost> gateways) {
        return sendWrite(Kind.DELETE, Tables.ORDERS, List.of(id), "DELETE FROM orders WHERE id = " + id, gateways);
    }

    /** A counter's amount is not positive, so it never equals the amount of an inserted row. */
    Outcome incrementCounters(List<RoleHost> gateways) {
        return sendWrite(
                Kind.INCREMENT, Tables.COUNTERS, List.of(), "UPDATE counters SET amount = amount - 1", gateways);
    }

    Outcome importFile(long source, RoleHost gateway) {
        long startNanos = scheduler.getNanos();
        List<Path> paths = List.of(Tables.IMPORT_FILES.get((int) source - 1));
        boolean isDone = call(
                        gateway, "import " + source, startNanos, service -> service.importFiles(Tables.EVENTS, paths))
                .isPresent();
        return recordWrite(
                        Kind.IMPORT,
                        Tables.EVENTS,
                        List.of(source),
                        startNanos,
                        isDone ? Outcome.ACKNOWLEDGED : Outcome.UNKNOWN)
                .outcome();
    }

    void recreateScratchTable() {
        clearScratchTable(List.of("DROP TABLE IF EXISTS scratch", Tables.createTable(Tables.SCRATCH)));
    }

    void truncateScratchTable() {
        clearScratchTable(List.of("TRUNCATE scratch"));
    }

    Optional<Read> runQuery(Query query, RoleHost gateway) {
        return read(query, null, Map.of(), gateway);
    }

    Optional<Read> readRows(String table, RoleHost gateway) {
        return runQuery(Query.selectRows(table), gateway);
    }

    Optional<Read> rerunRead(Read original, RoleHost gateway) {
        return rerunRead(original, original.result().cut().toToken(), gateway);
    }

    /** {@code cut} is the token or the saved name of the original's cut. */
    Optional<Read> rerunRead(Read original, String cut, RoleHost gateway) {
        return read(original.query(), original, Map.of("sonmar.cut", cut), gateway);
    }

    /** Returns whether the statement, which writes no rows, succeeded. */
    boolean execute(String sql, RoleHost gateway) {
        return execute(sql, scheduler.getNanos(), gateway);
    }

    /** Runs a statement that names a cut whose retention began at {@code cutNanos}. */
    boolean execute(String sql, long cutNanos, RoleHost gateway) {
        return call(gateway, sql, cutNanos, service -> service.execute(Map.of(), sql))
                .isPresent();
    }

    void executeUntilSuccess(String sql) {
        retryUntilSuccess(sql, gateway -> execute(sql, gateway));
    }

    void retryUntilSuccess(String description, Predicate<RoleHost> attempt) {
        long deadlineNanos = scheduler.getNanos() + PROGRESS_TIMEOUT.toNanos();
        while (!attempt.test(scheduler.drawElement(cluster.gateways))) {
            if (scheduler.getNanos() > deadlineNanos) {
                throw new AssertionError(
                        "violation of P5 (service resumes after the faults): " + description + ", after "
                                + history.failures.getLast(),
                        history.failures.getLast().error());
            }
            Futures.sleep(RETRY_DELAY);
        }
    }

    /** Returns whether the audit succeeded. */
    boolean runAudit(RoleHost gateway) {
        long startNanos = scheduler.getNanos();
        Map<String, String> settings = Map.of("sonmar.cache", scheduler.drawChance(0.5) ? "on" : "off");
        Optional<SystemHistory.Audit> audit = call(gateway, "an audit", startNanos, service -> {
            SimulatedGateway.QueryResult result = service.query(settings, AtomicityChecker.AUDIT_SQL);
            List<String> tables = List.of(TransactionWorkload.TRANSFERS, TransactionWorkload.RELOADS);
            return new SystemHistory.Audit(startNanos, result, service.loadSnapshotPositions(result.catalog(), tables));
        });
        audit.ifPresent(history.audits::add);
        return audit.isPresent();
    }

    Outcome sendWrite(Kind kind, String table, List<Long> values, String sql, List<RoleHost> gateways) {
        return sendWrite(kind, table, values, sql, gateways, _ -> {}).outcome();
    }

    /** Passes the command tag of each acknowledged attempt to {@code tagConsumer}. */
    Write sendWrite(
            Kind kind,
            String table,
            List<Long> values,
            String sql,
            List<RoleHost> gateways,
            Consumer<String> tagConsumer) {
        Map<String, String> settings =
                gateways.size() == 1 ? Map.of() : Map.of("sonmar.idempotency_key", "key-" + nextKeyNumber++);
        long startNanos = scheduler.getNanos();
        Outcome outcome = Outcome.REFUSED;
        for (RoleHost gateway : gateways) {
            boolean isSent = gateway.isStarted();
            Optional<String> tag = call(gateway, sql, startNanos, service -> service.execute(settings, sql));
            if (tag.isPresent()) {
                tagConsumer.accept(tag.get());
                outcome = Outcome.ACKNOWLEDGED;
                // A client that has lost the acknowledgement sends the statement again.
                if (scheduler.drawChance(0.8)) {
                    break;
                }
            } else if (outcome == Outcome.REFUSED
                    && isSent
                    && isUnknownOutcome(history.failures.getLast().error())) {
                outcome = Outcome.UNKNOWN;
            }
        }
        return recordWrite(kind, table, values, startNanos, outcome);
    }

    private static boolean isUnknownOutcome(SonmarException error) {
        return error.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
                || error.getState() == SqlState.CONNECTION_FAILURE;
    }

    private Write recordWrite(Kind kind, String table, List<Long> values, long startNanos, Outcome outcome) {
        Write write = new Write(kind, table, values, startNanos, scheduler.getNanos(), outcome);
        history.writes.add(write);
        return write;
    }

    private void clearScratchTable(List<String> statements) {
        long startNanos = scheduler.getNanos();
        statements.forEach(this::executeUntilSuccess);
        recordWrite(Kind.CLEAR, Tables.SCRATCH, List.of(), startNanos, Outcome.ACKNOWLEDGED);
    }

    private Optional<Read> read(
            Query query, @Nullable Read original, Map<String, String> cutSettings, RoleHost gateway) {
        String sql = query.toSql();
        Map<String, String> settings = new HashMap<>(cutSettings);
        settings.put("sonmar.cache", scheduler.drawChance(query.isAggregate() ? 0.8 : 0.4) ? "on" : "off");
        long startNanos = scheduler.getNanos();

        Optional<Read> read = call(
                        gateway,
                        original == null ? sql : "rerun of " + original,
                        original == null ? startNanos : original.startNanos(),
                        service -> service.query(settings, sql))
                .map(result -> new Read(query, startNanos, scheduler.getNanos(), result, original));

        read.ifPresent(history.reads::add);
        return read;
    }

    /** Runs {@code action} on a cut whose retention began at {@code cutNanos}, and records its failure. */
    <T> Optional<T> call(RoleHost gateway, String description, long cutNanos, Function<SimulatedGateway, T> action) {
        long startNanos = scheduler.getNanos();

        boolean isCanceled = scheduler.drawChance(cancellationRate);
        try {
            return Optional.of(Futures.getResult(gateway.submit(SimulatedGateway.class, service -> {
                if (isCanceled) {
                    scheduler.schedule(scheduler.drawDelay(Duration.ofMillis(20)), Thread.currentThread()::interrupt);
                }
                return action.apply(service);
            })));
        } catch (SonmarException e) {
            // A statement that took its own cut holds it until it ends, unless its gateway loses the pin.
            boolean heldPin = cutNanos == startNanos
                    && hasPinLease(gateway)
                    && cluster.datacenter
                            .zooKeeper
                            .findLastExpiryNanos(gateway.name)
                            .isEmpty();
            long endNanos = scheduler.getNanos();
            history.failures.add(new SystemHistory.Failure(description, heldPin ? endNanos : cutNanos, endNanos, e));
            return Optional.empty();
        }
    }

    private boolean hasPinLease(RoleHost gateway) {
        return cluster.datacenter.zooKeeper.listChildren("/sonmar/pin-leases").stream()
                .anyMatch(owner -> owner.startsWith(gateway.name + "@"));
    }
}
