package com.sonmar.simulation.system;

import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.system.SystemHistory.Kind;
import com.sonmar.simulation.system.SystemHistory.Outcome;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Messages of several statements, and the audits that {@link AtomicityChecker} compares with them. Each has its own amount. */
final class TransactionWorkload {
    /** Keyed; each account's amount is the sum of its rows in {@link #TRANSFERS}. */
    static final String ACCOUNTS = "accounts";
    /** Two rows for each transfer, with opposite amounts. */
    static final String TRANSFERS = "transfers";
    /** Replaced as a whole, by {@link #RELOAD_ROW_COUNT} rows with one amount. */
    static final String RELOADS = "reloads";
    /** Takes inserts, which a copy and a TRUNCATE move to {@link #DRAINED}. */
    static final String QUEUED = "queued";

    static final String DRAINED = "drained";
    static final List<String> NAMES = List.of(ACCOUNTS, TRANSFERS, RELOADS, QUEUED, DRAINED);
    static final int ACCOUNT_COUNT = 4;
    static final int RELOAD_ROW_COUNT = 4;

    private final Scheduler scheduler;
    private final RecordingClient client;
    private final Supplier<List<RoleHost>> drawAttempts;
    private long nextAmount = 1;

    TransactionWorkload(Scheduler scheduler, RecordingClient client, Supplier<List<RoleHost>> drawAttempts) {
        this.scheduler = scheduler;
        this.client = client;
        this.drawAttempts = drawAttempts;
    }

    void createTables() {
        Stream<String> loads =
                Stream.of(formatInsert(ACCOUNTS, ACCOUNT_COUNT, 0), formatInsert(RELOADS, RELOAD_ROW_COUNT, 0));
        client.executeUntilSuccess(
                Stream.concat(NAMES.stream().map(Tables::createTable), loads).collect(Collectors.joining("; ")));
    }

    List<Runnable> listRowWrites() {
        return List.of(() -> transferAmount(drawAttempts.get()), this::enqueueRows);
    }

    List<Runnable> listSchemaWrites() {
        return List.of(() -> truncateAndLoad(drawAttempts.get()), this::replaceTable, this::drainQueue);
    }

    Outcome transferAmount(List<RoleHost> gateways) {
        long amount = nextAmount++;
        int source = scheduler.random.nextInt(ACCOUNT_COUNT);
        int target = (source + scheduler.random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        String sql = String.join(
                "; ",
                "UPDATE accounts SET amount = amount - %d WHERE id = %d".formatted(amount, source),
                "UPDATE accounts SET amount = amount + %d WHERE id = %d".formatted(amount, target),
                Tables.formatInsert(
                        TRANSFERS, Stream.of(Tables.formatRow(source, -amount), Tables.formatRow(target, amount))));
        return client.sendWrite(Kind.TRANSACTION, TRANSFERS, List.of(amount), sql, gateways);
    }

    Outcome truncateAndLoad(List<RoleHost> gateways) {
        long amount = nextAmount++;
        String sql = "TRUNCATE reloads; " + formatInsert(RELOADS, RELOAD_ROW_COUNT, amount);
        return client.sendWrite(Kind.TRANSACTION, RELOADS, List.of(amount), sql, gateways);
    }

    private void replaceTable() {
        long amount = nextAmount++;
        String sql = String.join(
                "; ",
                Tables.createTable("replacement"),
                formatInsert("replacement", RELOAD_ROW_COUNT, amount),
                "DROP TABLE reloads",
                "ALTER TABLE replacement RENAME TO reloads");
        client.sendWrite(Kind.TRANSACTION, RELOADS, List.of(amount), sql, drawAttempts.get());
    }

    /** It has one attempt, because a retry after a TRUNCATE is refused although the first attempt was applied. */
    private void enqueueRows() {
        long amount = nextAmount++;
        client.sendWrite(
                Kind.TRANSACTION,
                QUEUED,
                List.of(amount),
                formatInsert(QUEUED, 2, amount),
                drawAttempts.get().subList(0, 1));
    }

    private void drainQueue() {
        client.execute(
                "INSERT INTO drained SELECT * FROM queued; TRUNCATE queued",
                drawAttempts.get().getFirst());
    }

    private static String formatInsert(String table, int rowCount, long amount) {
        return Tables.formatInsert(table, LongStream.range(0, rowCount).mapToObj(id -> Tables.formatRow(id, amount)));
    }
}
