package com.sonmar.benchmark.chaos.workload;

import com.google.common.collect.Iterables;
import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Operation;
import com.sonmar.benchmark.chaos.history.Query;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.target.HistoryImport;
import com.sonmar.common.concurrent.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop writers and readers that record a {@link History}. They use only the gateways' public interfaces and know
 * nothing of faults.
 */
public final class Workload implements AutoCloseable {
    private static final int MAX_IN_FLIGHT_PER_TYPE = 256;
    private static final int MAX_IN_FLIGHT_PROCEDURES = 16;

    /** Each import starts a JVM. */
    private static final Duration IMPORT_INTERVAL = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Options options;
    private final Gateways gateways;
    private final Random random;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Writers writers;
    private final Readers readers;
    private final TransferClient transfers;
    private final ErasureClient erasures;
    private final @Nullable ImportClient imports;

    private final Queue<Assertion> assertions = new ConcurrentLinkedQueue<>();
    private final List<Future<?>> schedulers = new ArrayList<>();
    private final AtomicInteger taskCount = new AtomicInteger();
    private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
    private final Queue<Interval> eventTierings = new ConcurrentLinkedQueue<>();
    private final Map<Operation.Type, Long> lastSuccessStartMicros = new ConcurrentHashMap<>();
    private final AtomicReference<@Nullable RuntimeException> clientFailure = new AtomicReference<>();
    private volatile boolean isStopped;

    /**
     * The load, and what the workload may expect of the cluster.
     *
     * @param recoveryTimeout how long the cluster may take to serve again
     */
    public record Options(
            long seed,
            double operationsPerSecond,
            int eventsPerWrite,
            Duration cutRetention,
            Duration recoveryTimeout) {}

    /** Without {@code importers}, which need access to the metadata nodes and the object store, it runs no import. */
    public Workload(List<Gateway> gateways, List<HistoryImport> importers, Options options) {
        this.options = options;
        this.gateways = new Gateways(gateways);
        this.random = new Random(options.seed());
        this.writers = new Writers(this.gateways, options.eventsPerWrite(), this::startTask, assertions::add);
        this.transfers = new TransferClient(this.gateways, this::startTask, assertions::add);
        this.erasures = new ErasureClient(this.gateways, assertions::add);
        this.imports = importers.isEmpty() ? null : new ImportClient(this.gateways, importers, assertions::add);
        this.readers = new Readers(this.gateways, options.cutRetention());
    }

    /** Replaces the workload's tables and starts the load. */
    public void start() throws SQLException {
        for (Table table : Table.values()) {
            executeWithRetries("DROP TABLE IF EXISTS " + table.getSqlName());
            executeWithRetries(table.getCreateStatement());
        }
        executeWithRetries(
                "INSERT INTO %s SELECT id, 0 FROM generate_series(0, %d) AS ids(id) ON CONFLICT (id) DO NOTHING"
                        .formatted(Table.COUNTERS.getSqlName(), Writers.COUNTER_COUNT - 1));
        for (String sql : Iterables.concat(
                TransferClient.listSetupStatements(),
                ErasureClient.listSetupStatements(),
                VersionClient.listSetupStatements())) {
            executeWithRetries(sql);
        }
        readAllTables();
        for (Operation.Type type : Operation.Type.values()) {
            Random typeRandom = new Random(random.nextLong());
            schedulers.add(executor.submit(() -> scheduleOperations(type, typeRandom)));
        }
        if (imports instanceof ImportClient client) {
            Random importRandom = new Random(options.seed());
            executeWithRetries(ImportClient.getSetupStatement());
            startTask(() -> runImports(client, importRandom));
        }
    }

    /** Returns the types of write and fresh read of which none that started after {@code startMicros} has succeeded. */
    public List<Operation.Type> listStalledTypes(long startMicros) {
        return Arrays.stream(Operation.Type.values())
                .filter(type -> type.isWrite() || type.isFreshRead())
                .filter(type -> lastSuccessStartMicros.getOrDefault(type, 0L) < startMicros)
                .toList();
    }

    /** Returns the gateways that lack a successful write or fresh read that started after {@code startMicros}. */
    public List<Gateway> listStalledGateways(long startMicros) {
        return gateways.members().stream()
                .filter(gateway -> !gateway.hasServedSince(startMicros))
                .toList();
    }

    /** Waits until every gateway serves, stops the load, and reads every table before and after it is tiered, compacted and expired. */
    public History finish() throws SQLException {
        long startMicros = Micros.readClock();
        Waits.waitUntilEmpty(
                options.recoveryTimeout(),
                "gateways that do not serve at the end",
                () -> listStalledGateways(startMicros));
        isStopped = true;
        schedulers.forEach(Futures::getResult);
        while (taskCount.get() > 0) {
            Futures.sleep(POLL_INTERVAL);
        }
        RuntimeException failure = clientFailure.get();
        if (failure != null) {
            throw failure;
        }
        readAllTables();
        for (Table table : Table.values()) {
            for (String procedure : List.of("tier", "compact", "expire")) {
                gateways.sendWithRetries(
                        random, options.recoveryTimeout(), gateway -> callProcedure(gateway, procedure, table));
            }
        }
        readAllTables();
        gateways.sendWithRetries(random, options.recoveryTimeout(), transfers::readTotals);
        gateways.sendWithRetries(random, options.recoveryTimeout(), transfers::readLedger);
        gateways.sendWithRetries(random, options.recoveryTimeout(), erasures::readErasedOwners);
        if (imports instanceof ImportClient client) {
            gateways.sendWithRetries(random, options.recoveryTimeout(), _ -> {
                client.importNextFile(random, options.recoveryTimeout());
                return true;
            });
        }
        return getHistory(readers.readAllEvents(random, options.recoveryTimeout()));
    }

    /** Returns what has been recorded so far. */
    public History getHistory(List<StoredRow> finalEvents) {
        return new History(
                List.copyOf(operations),
                writers.getWrites(),
                readers.getReads(),
                readers.getReruns(),
                List.copyOf(assertions),
                List.copyOf(eventTierings),
                finalEvents);
    }

    @Override
    public void close() {
        isStopped = true;
        executor.shutdownNow();
        gateways.members().forEach(Gateway::close);
    }

    private void scheduleOperations(Operation.Type type, Random typeRandom) {
        Semaphore permits =
                new Semaphore(type == Operation.Type.MAINTENANCE ? MAX_IN_FLIGHT_PROCEDURES : MAX_IN_FLIGHT_PER_TYPE);
        double meanGapMicros = 1e6 / (options.operationsPerSecond() * type.getShare());
        long nextStartMicros = Micros.readClock();
        while (!isStopped) {
            long startMicros = nextStartMicros;
            Random operationRandom = new Random(typeRandom.nextLong());
            if (permits.tryAcquire()) {
                startTask(() -> {
                    runOperation(type, operationRandom, startMicros);
                    permits.release();
                });
            } else {
                operations.add(
                        new Operation(type, Interval.endNow(startMicros), "not sent: too many requests in flight"));
            }
            nextStartMicros += (long) (meanGapMicros * typeRandom.nextDouble(2));
            Futures.sleep(Duration.ofNanos(1000 * (nextStartMicros - Micros.readClock())));
        }
    }

    private void runImports(ImportClient client, Random importRandom) {
        while (!isStopped) {
            try {
                client.importNextFile(importRandom, options.recoveryTimeout());
            } catch (SQLException _) {
                // A fault may fail any import but the one of finish(). The next one repeats its file.
            }
            Futures.sleep(IMPORT_INTERVAL);
        }
    }

    private void startTask(Runnable task) {
        taskCount.incrementAndGet();
        executor.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                clientFailure.compareAndSet(null, e);
            } finally {
                taskCount.decrementAndGet();
            }
        });
    }

    private void runOperation(Operation.Type type, Random operationRandom, long startMicros) {
        String error = null;
        try {
            if (!sendOperation(type, operationRandom)) {
                return;
            }
            lastSuccessStartMicros.merge(type, startMicros, Math::max);
        } catch (SQLException e) {
            error = e.getSQLState() + " " + e.getMessage();
        }
        operations.add(new Operation(type, Interval.endNow(startMicros), error));
    }

    /** Returns false for an operation that succeeds without the log, and so is no evidence of progress. */
    private boolean sendOperation(Operation.Type type, Random operationRandom) throws SQLException {
        switch (type) {
            case EVENT_WRITE -> {
                return writers.writeEvents(operationRandom);
            }
            case ORDER_WRITE -> {
                return writers.writeOrders(operationRandom);
            }
            case COUNTER_WRITE -> {
                return writers.incrementCounters(operationRandom);
            }
            case EVENT_READ -> readers.runQuery(operationRandom, Readers.drawQuery(operationRandom, Table.EVENTS));
            case ORDER_READ -> readers.runQuery(operationRandom, Readers.drawQuery(operationRandom, Table.ORDERS));
            case COUNTER_READ -> readers.runQuery(operationRandom, Query.ALL_COUNTERS);
            case CACHE_PROBE -> readers.requireCacheUse(operationRandom);
            case RERUN -> readers.rerunQuery(operationRandom);
            case COMPOUND_READ -> new CompoundReader(gateways, assertions::add).runStatement(operationRandom);
            case CATALOG ->
                new CatalogClient(gateways, Assertion.Subject.CATALOG, assertions::add)
                        .runTableLifecycle(operationRandom);
            case SCHEMA_CHANGE ->
                new CatalogClient(gateways, Assertion.Subject.SCHEMA_CHANGE, assertions::add)
                        .runSchemaChanges(operationRandom);
            case TRANSFER -> transfers.sendTransfer(operationRandom);
            case TOTALS_READ -> gateways.sendOnce(operationRandom, transfers::readTotals);
            case ERASURE -> erasures.runOwnerLifecycle(operationRandom);
            case ERASURE_READ -> gateways.sendOnce(operationRandom, erasures::readPanel);
            case VERSIONED_KEY -> new VersionClient(gateways, assertions::add).runKeyLifecycle(operationRandom);
            case MAINTENANCE -> {
                String procedure = Writers.pickOne(operationRandom, "tier", "compact", "expire");
                Table table = Writers.pickOne(operationRandom, Table.values());
                gateways.sendOnce(operationRandom, gateway -> callProcedure(gateway, procedure, table));
            }
        }
        return true;
    }

    private Interval callProcedure(Gateway gateway, String procedure, Table table) throws SQLException {
        long startMicros = Micros.readClock();
        gateway.runInSession(
                statement -> statement.execute("CALL sonmar." + procedure + "('" + table.getSqlName() + "')"));
        Interval call = Interval.endNow(startMicros);
        if (procedure.equals("tier") && table == Table.EVENTS) {
            eventTierings.add(call);
        }
        return call;
    }

    private void readAllTables() throws SQLException {
        Query allEvents = new Query(Query.Shape.SUMS, Table.EVENTS, new Query.Window.Unbounded(), null);
        for (Query query : List.of(allEvents, Query.ALL_ORDERS, Query.ALL_COUNTERS)) {
            gateways.sendWithRetries(random, options.recoveryTimeout(), _ -> {
                readers.runQuery(random, query);
                return query;
            });
        }
    }

    private void executeWithRetries(String sql) throws SQLException {
        gateways.sendWithRetries(
                random,
                options.recoveryTimeout(),
                gateway -> gateway.runInSession(statement -> statement.execute(sql)));
    }
}
