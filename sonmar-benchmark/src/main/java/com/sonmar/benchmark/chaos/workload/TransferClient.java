package com.sonmar.benchmark.chaos.workload;

import com.google.common.collect.Sets;
import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.common.concurrent.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Moves money between accounts in any shards of two keyed tables. Each transfer is one transaction with an idempotency key,
 * and also appends a row to a ledger.
 */
final class TransferClient {
    private static final String CHECKING = "chaos_checking";
    private static final String SAVINGS = "chaos_savings";
    private static final String LEDGER = "chaos_ledger";
    private static final int ACCOUNTS_PER_TABLE = 64;
    private static final int INITIAL_BALANCE = 1000;
    private static final int REPLAY_PERCENT = 10;
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    /** About the duration of a commit. */
    private static final Duration MAX_READ_DELAY = Duration.ofMillis(20);

    private static final String TOTALS_QUERY = """
            SELECT c.total + s.total, c.total - l.checking_change, l.repeated_count
            FROM (SELECT sum(balance) AS total FROM %s) c, (SELECT sum(balance) AS total FROM %s) s,
            (SELECT coalesce(sum(checking_change), 0) AS checking_change, count(*) - count(DISTINCT id) AS repeated_count FROM %s) l""".formatted(CHECKING, SAVINGS, LEDGER);
    private static final String EXPECTED_TOTALS =
            "%d,%d,0".formatted(2 * ACCOUNTS_PER_TABLE * INITIAL_BALANCE, ACCOUNTS_PER_TABLE * INITIAL_BALANCE);

    private final Gateways gateways;
    private final Executor readExecutor;
    private final Consumer<Assertion> assertions;
    private final Set<String> acknowledgedIds = ConcurrentHashMap.newKeySet();

    TransferClient(Gateways gateways, Executor readExecutor, Consumer<Assertion> assertions) {
        this.gateways = gateways;
        this.readExecutor = readExecutor;
        this.assertions = assertions;
    }

    /** Returns the statements that replace the tables. Each may be retried. */
    static List<String> listSetupStatements() {
        List<String> statements = new ArrayList<>(List.of(
                "DROP TABLE IF EXISTS " + LEDGER,
                "CREATE TABLE IF NOT EXISTS %s (id text NOT NULL, checking_change bigint NOT NULL) WITH (bucket_key = 'id', buckets = %d)"
                        .formatted(LEDGER, Table.BUCKET_COUNT)));
        for (String table : List.of(CHECKING, SAVINGS)) {
            statements.add("DROP TABLE IF EXISTS " + table);
            statements.add(
                    "CREATE TABLE IF NOT EXISTS %s (id bigint PRIMARY KEY, balance bigint NOT NULL) WITH (buckets = %d)"
                            .formatted(table, Table.BUCKET_COUNT));
            statements.add(
                    "INSERT INTO %s SELECT id, %d FROM generate_series(0, %d) AS ids(id) ON CONFLICT (id) DO NOTHING"
                            .formatted(table, INITIAL_BALANCE, ACCOUNTS_PER_TABLE - 1));
        }
        return statements;
    }

    /** Retries a transfer until it is acknowledged. Some are then sent again, as by a client that lost the reply. */
    void sendTransfer(Random random) throws SQLException {
        String id = UUID.randomUUID().toString();
        List<String> messages = drawMessages(random, id);
        Random readRandom = new Random(random.nextLong());
        Gateways.Request<String> request = gateway -> gateway.runInSession(statement -> {
            for (String message : messages.subList(0, messages.size() - 1)) {
                statement.execute(message);
            }
            readExecutor.execute(() -> readDuringCommit(readRandom));
            statement.execute(messages.getLast());
            return id;
        });
        acknowledgedIds.add(gateways.sendWithRetries(random, RETRY_TIMEOUT, request));
        if (random.nextInt(100) < REPLAY_PERCENT) {
            gateways.sendWithRetries(random, RETRY_TIMEOUT, request);
        }
    }

    /** Records whether the total is unchanged, the ledger explains the checking accounts' total, and no transfer is repeated. */
    Assertion readTotals(Gateway gateway) throws SQLException {
        long startMicros = Micros.readClock();
        List<String> lines = gateway.runInSession(statement -> Gateway.queryLines(statement, TOTALS_QUERY));
        return addAssertion(
                startMicros,
                "the total, the checking total without the ledger's changes, and the repeated transfers on " + gateway,
                EXPECTED_TOTALS,
                String.join("\n", lines));
    }

    /** Records the acknowledged transfers that the ledger lacks. */
    Assertion readLedger(Gateway gateway) throws SQLException {
        Set<String> expectedIds = Set.copyOf(acknowledgedIds);
        long startMicros = Micros.readClock();
        Set<String> storedIds = Set.copyOf(
                gateway.runInSession(statement -> Gateway.queryLines(statement, "SELECT id FROM " + LEDGER)));
        return addAssertion(
                startMicros,
                "the acknowledged transfers that the ledger lacks on " + gateway,
                "",
                String.join(",", Sets.difference(expectedIds, storedIds)));
    }

    private Assertion addAssertion(long startMicros, String request, String expected, String actual) {
        Assertion assertion =
                new Assertion(Assertion.Subject.TRANSFER, Interval.endNow(startMicros), request, expected, actual);
        assertions.accept(assertion);
        return assertion;
    }

    private void readDuringCommit(Random random) {
        Futures.sleep(Duration.ofNanos(random.nextLong(MAX_READ_DELAY.toNanos())));
        try {
            gateways.sendOnce(random, this::readTotals);
        } catch (SQLException e) {
            LoggerFactory.getLogger(TransferClient.class).debug("The read beside a transfer failed", e);
        }
    }

    /** Returns the transaction as a block of separate messages, or as one message without {@code BEGIN}. */
    private static List<String> drawMessages(Random random, String id) {
        int amount = 1 + random.nextInt(100);
        int source = random.nextInt(2 * ACCOUNTS_PER_TABLE);
        int target = (source + 1 + random.nextInt(2 * ACCOUNTS_PER_TABLE - 1)) % (2 * ACCOUNTS_PER_TABLE);
        int checkingChange = (isChecking(target) ? amount : 0) - (isChecking(source) ? amount : 0);
        List<String> statements = List.of(
                "SET sonmar.idempotency_key = '%s'".formatted(id),
                createUpdate(source, -amount),
                createUpdate(target, amount),
                "INSERT INTO %s VALUES ('%s', %d)".formatted(LEDGER, id, checkingChange));
        if (random.nextBoolean()) {
            return List.of(String.join("; ", statements));
        }
        List<String> block = new ArrayList<>(statements);
        block.addFirst("BEGIN");
        block.addLast("COMMIT");
        return block;
    }

    private static String createUpdate(int account, int change) {
        return "UPDATE %s SET balance = balance + (%d) WHERE id = %d"
                .formatted(isChecking(account) ? CHECKING : SAVINGS, change, account % ACCOUNTS_PER_TABLE);
    }

    private static boolean isChecking(int account) {
        return account < ACCOUNTS_PER_TABLE;
    }
}
