package com.sonmar.benchmark.chaos.workload;

import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Outcome;
import com.sonmar.benchmark.chaos.history.Row;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import com.sonmar.benchmark.chaos.workload.WriteRequest.Method;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.common.concurrent.Futures;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/**
 * Draws random writes, sends them and records their outcomes. Each method throws unless the write had its expected reply,
 * and returns false if the write was meant to have no effect.
 */
final class Writers {
    static final int COUNTER_COUNT = 8;

    private static final int ORDER_COUNT = 2000;
    private static final int MAX_ORDERS_PER_WRITE = 10;
    private static final int INVALID_WRITE_PERCENT = 3;
    private static final int ROLLBACK_PERCENT = 10;
    private static final int REPLAY_PERCENT = 10;
    private static final Duration MAX_REPLAY_DELAY = Duration.ofSeconds(10);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    private final Gateways gateways;
    private final int eventsPerWrite;
    private final Executor replayExecutor;
    private final String keyPrefix = UUID.randomUUID() + "-";
    private final AtomicLong nextWriteId = new AtomicLong();
    private final AtomicLong nextEventId = new AtomicLong();
    private final Queue<Write> writes = new ConcurrentLinkedQueue<>();

    private final List<Acknowledgement> replayedWrites = Collections.synchronizedList(new ArrayList<>());
    private final Consumer<Assertion> assertions;
    private final Set<String> returnedRows = ConcurrentHashMap.newKeySet();

    private record Acknowledgement(WriteRequest request, long rowCount) {}

    Writers(Gateways gateways, int eventsPerWrite, Executor replayExecutor, Consumer<Assertion> assertions) {
        this.assertions = assertions;
        this.gateways = gateways;
        this.eventsPerWrite = eventsPerWrite;
        this.replayExecutor = replayExecutor;
    }

    List<Write> getWrites() {
        return List.copyOf(writes);
    }

    boolean writeEvents(Random random) throws SQLException {
        int rowCount = Math.ceilDiv(eventsPerWrite, 2) + random.nextInt(eventsPerWrite);
        long firstId = nextEventId.getAndAdd(rowCount);
        Method method = pickOne(random, Method.STATEMENT, Method.TRANSACTION, Method.COPY, Method.HTTP, Method.HTTP);
        return sendWrite(
                random,
                Table.EVENTS,
                Write.Effect.INSERT,
                method,
                LongStream.range(firstId, firstId + rowCount),
                random.nextBoolean());
    }

    /** Low IDs are far busier than high ones, which stay in the archive across many tiering rounds. */
    boolean writeOrders(Random random) throws SQLException {
        Write.Effect effect =
                pickOne(random, Write.Effect.INSERT, Write.Effect.INSERT, Write.Effect.UPDATE, Write.Effect.DELETE);
        Method method = switch (effect) {
            case INSERT ->
                pickOne(random, Method.STATEMENT, Method.ON_CONFLICT, Method.TRANSACTION, Method.COPY, Method.HTTP);
            case DELETE -> pickOne(random, Method.STATEMENT, Method.TRANSACTION, Method.HTTP);
            default -> Method.STATEMENT;
        };
        LongStream ids = random.doubles(effect == Write.Effect.UPDATE ? 1 : 1 + random.nextInt(MAX_ORDERS_PER_WRITE))
                .mapToLong(fraction -> (long) (ORDER_COUNT * fraction * fraction));
        return sendWrite(random, Table.ORDERS, effect, method, ids, random.nextBoolean());
    }

    /** The upper half of the counters is incremented only with retries, so that unknown outcomes do not widen its bounds. */
    boolean incrementCounters(Random random) throws SQLException {
        boolean isRetried = random.nextBoolean();
        int firstId = isRetried ? COUNTER_COUNT / 2 : 0;
        LongStream ids = random.longs(1 + random.nextInt(2), firstId, firstId + COUNTER_COUNT / 2);
        return sendWrite(
                random,
                Table.COUNTERS,
                Write.Effect.INCREMENT,
                pickOne(
                        random,
                        Method.STATEMENT,
                        Method.ON_CONFLICT,
                        Method.MERGE,
                        isRetried ? Method.MERGE : Method.RETURNING),
                ids,
                isRetried);
    }

    @SafeVarargs
    static <T> T pickOne(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private boolean sendWrite(
            Random random, Table table, Write.Effect effect, Method method, LongStream ids, boolean isRetried)
            throws SQLException {
        long writeId = nextWriteId.getAndIncrement();
        List<Row> rows = ids.distinct()
                .sorted()
                .mapToObj(id -> createRow(random, id, writeId))
                .toList();
        boolean hasInvalidRow = effect == Write.Effect.INSERT && random.nextInt(100) < INVALID_WRITE_PERCENT;
        boolean hasKey = isRetried && !hasInvalidRow && method != Method.TRANSACTION;
        boolean isRolledBack = method == Method.TRANSACTION && random.nextInt(100) < ROLLBACK_PERCENT;
        WriteRequest request = new WriteRequest(
                table, effect, method, rows, hasKey ? keyPrefix + writeId : null, hasInvalidRow, isRolledBack);
        Attempts attempts = new Attempts(request);
        long startMicros = Micros.readClock();
        long rowCount = -1;
        try {
            rowCount = hasKey
                    ? gateways.sendWithRetries(random, RETRY_TIMEOUT, attempts)
                    : gateways.sendOnce(random, attempts);
        } catch (SQLException e) {
            if (!hasInvalidRow || attempts.outcome != Outcome.REFUSED) {
                throw e;
            }
        } finally {
            Outcome outcome = hasInvalidRow || isRolledBack ? Outcome.REFUSED : attempts.outcome;
            writes.add(new Write(
                    writeId,
                    table,
                    effect,
                    rows,
                    Interval.endNow(startMicros),
                    outcome,
                    rowCount,
                    attempts.replies.toString()));
        }
        if (hasKey && random.nextInt(100) < REPLAY_PERCENT) {
            Acknowledgement acknowledgement = new Acknowledgement(request, rowCount);
            replayedWrites.add(acknowledgement);
            replayExecutor.execute(() -> replayWrites(random, acknowledgement));
        }
        return !hasInvalidRow && !isRolledBack;
    }

    /** Sends an acknowledged write again, as a client that lost the reply would, and then one of any age. */
    private void replayWrites(Random random, Acknowledgement recent) {
        Futures.sleep(Duration.ofMillis(random.nextLong(MAX_REPLAY_DELAY.toMillis())));
        replayWrite(random, recent.request(), Long.toString(recent.rowCount()));
        Acknowledgement old = replayedWrites.get(random.nextInt(replayedWrites.size()));
        if (old.request().effect() == Write.Effect.INSERT && random.nextInt(3) == 0) {
            replayWrite(random, old.request().withOtherAmounts(), "an error");
        } else {
            replayWrite(random, old.request(), Long.toString(old.rowCount()));
        }
    }

    /** Reuses an idempotency key. The only correct effect is none, which the checkers of the stored rows verify. */
    private void replayWrite(Random random, WriteRequest request, String expectedReply) {
        long startMicros = Micros.readClock();
        try {
            long rowCount = gateways.sendOnce(random, gateway -> request.send(gateway, _ -> {}));
            assertions.accept(new Assertion(
                    Assertion.Subject.IDEMPOTENCY,
                    Interval.endNow(startMicros),
                    "the reuse of key " + request.idempotencyKey(),
                    expectedReply,
                    Long.toString(rowCount)));
        } catch (SQLException e) {
            LoggerFactory.getLogger(Writers.class).debug("The replay of {} failed", request.idempotencyKey(), e);
        }
    }

    /** A counter only grows, so no two increments may return the same {@code row}. */
    private void checkReturnedRow(long startMicros, String row) {
        assertions.accept(new Assertion(
                Assertion.Subject.RETURNING,
                Interval.endNow(startMicros),
                "the increment that returned " + row,
                "a new value",
                returnedRows.add(row) ? "a new value" : "a repeated value"));
    }

    /** Most rows are recent; some are minutes late, and a few belong to an earlier day's partition. */
    private static Row createRow(Random random, long id, long writeId) {
        int draw = random.nextInt(1000);
        Duration maxDelay = draw < 1 ? Duration.ofDays(2) : draw < 50 ? Duration.ofMinutes(2) : Duration.ofMillis(200);
        long timeMicros = Micros.readClock() - random.nextLong(maxDelay.toNanos() / 1000);
        return new Row(id, writeId, timeMicros, random.nextInt(Row.CHANNEL_COUNT), random.nextInt());
    }

    /** Sends a write's attempts and combines their outcomes. */
    private final class Attempts implements Gateways.Request<Long> {
        private final WriteRequest request;
        private final StringJoiner replies = new StringJoiner(", ");
        private Outcome outcome = Outcome.REFUSED;

        Attempts(WriteRequest request) {
            this.request = request;
            replies.add(request.method() + (request.idempotencyKey() == null ? "" : " with key"));
        }

        @Override
        public Long send(Gateway gateway) throws SQLException {
            try {
                long startMicros = Micros.readClock();
                long rowCount = request.send(gateway, row -> checkReturnedRow(startMicros, row));
                if (!request.isRolledBack()) {
                    gateway.recordWrite(startMicros);
                }
                outcome = Outcome.ACKNOWLEDGED;
                replies.add(gateway + " ok");
                return rowCount;
            } catch (SQLException e) {
                if (Gateway.isOutcomeUnknown(e)) {
                    outcome = Outcome.UNKNOWN;
                }
                replies.add(gateway + " " + e.getSQLState());
                throw e;
            }
        }
    }
}
