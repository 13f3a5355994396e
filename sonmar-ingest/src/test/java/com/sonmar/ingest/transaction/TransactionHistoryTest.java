package com.sonmar.ingest.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.ingest.ConflictAction;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteFixture;
import com.sonmar.ingest.WriteService;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.transaction.KeyHistory.Operation;
import com.sonmar.ingest.transaction.KeyHistory.Row;
import com.sonmar.log.CommitResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sessions on three gateways send batches and transactions of several writes to a few keys, and retry those with idempotency
 * keys. A seed determines the interleaving, also between the attempts of a commit, and the lost replies. A transaction is stored whole and at most once. Each key's history must
 * be linearizable in program order, with the reported row counts.
 */
class TransactionHistoryTest extends WriteFixture {
    private static final int KEY_COUNT = 2;
    private static final int REQUEST_COUNT = 14;
    private static final int MAX_RETRY_COUNT = 3;
    private static final long MODULUS = 1_000_003;

    private final List<Statement> statements = new ArrayList<>();
    private final List<KeyHistory> histories =
            Stream.generate(KeyHistory::new).limit(KEY_COUNT).toList();
    private final List<Session> sessions = new ArrayList<>();
    private Random random;
    private long time;
    private int startedRequestCount;
    private int acknowledgedRequestCount;

    private enum Kind {
        UPDATE,
        UPDATE_IF_EVEN,
        UPSERT,
        INSERT_IF_ABSENT,
        INSERT,
        DELETE
    }

    /** An attempt that was not refused. {@code rowCount} is null if its outcome is unknown. */
    private record Execution(long start, long end, Long rowCount, List<Statement> predecessors) {}

    /** A row's value is a hash of the tokens of the statements since its insert. */
    private static final class Statement {
        final Kind kind;
        final long token;
        final List<Integer> keys;
        final String idempotencyKey;
        final List<Execution> executions = new ArrayList<>();
        /** The row that its transaction writes to another table. */
        long marker;

        Statement(Kind kind, long token, List<Integer> keys, boolean hasIdempotencyKey) {
            this.kind = kind;
            this.token = token;
            this.keys = keys;
            idempotencyKey = hasIdempotencyKey ? "key-" + token : null;
        }

        WriteCommand createCommand() {
            Expression hash = createCall(
                    "%",
                    createSum(createCall("*", N, createConstant(31)), createConstant(token)), createConstant(MODULUS));
            Expression hasKey = keys.size() == 1 ? createEquality(ID, keys.getFirst()) : Expressions.TRUE;
            Expression isEven = createEquality(createCall("%", N, createConstant(2)), 0);
            long[] rows = keys.stream()
                    .flatMap(key -> Stream.of((long) key, token))
                    .mapToLong(Long::longValue)
                    .toArray();
            return switch (kind) {
                case UPDATE -> new WriteCommand.Update(COUNTERS, selectCounters(hasKey, ID, hash));
                case UPDATE_IF_EVEN ->
                    new WriteCommand.Update(
                            COUNTERS, selectCounters(Expressions.and(List.of(hasKey, isEven)), ID, hash));
                case UPSERT -> createInsert(COUNTERS, new ConflictAction.DoUpdate(null, List.of(ID, hash)), rows);
                case INSERT_IF_ABSENT -> createInsert(COUNTERS, new ConflictAction.DoNothing(), rows);
                case INSERT -> createInsert(COUNTERS, null, rows);
                case DELETE -> new WriteCommand.Delete(COUNTERS, selectCounters(hasKey, ID));
            };
        }

        Row applyToRow(Row row, Long rowCount) {
            Long value = row.value();
            boolean isAffected = switch (kind) {
                case UPDATE, DELETE -> value != null;
                case UPDATE_IF_EVEN -> value != null && value % 2 == 0;
                case UPSERT, INSERT -> true;
                case INSERT_IF_ABSENT -> value == null;
            };
            if (rowCount != null && rowCount == (isAffected ? 0 : keys.size())) {
                return null;
            }
            if (!isAffected) {
                return row;
            }
            return kind == Kind.DELETE
                    ? new Row(null)
                    : new Row(value == null || kind == Kind.INSERT ? token : (31 * value + token) % MODULUS);
        }

        private static Expression createCall(String operator, Expression left, Expression right) {
            return FunctionResolver.createCall(operator, List.of(left, right));
        }
    }

    /** Each call of {@link #runStep} adds one statement or commits. */
    private final class Session {
        final WriteService service = startGateway(Map.of());
        boolean isRunning;
        WriteTransaction transaction;
        List<Statement> request = List.of();
        boolean isRetry;
        int retryCount;

        boolean isBatch;
        long start;

        int addedCount;

        boolean hasWork() {
            return !isRunning && (transaction != null || isRetry || startedRequestCount < REQUEST_COUNT);
        }

        void runStep() {
            isRunning = true;
            if (transaction == null) {
                startAttempt();
            } else if (addedCount < request.size()) {
                addStatement(request.get(addedCount++));
            } else {
                commitAttempt();
            }
            isRunning = false;
        }

        private void startAttempt() {
            if (isRetry) {
                retryCount++;
            } else {
                startedRequestCount++;
                request = generateRequest();
                request.forEach(statement -> statement.marker = request.getFirst().token);
                isBatch = random.nextBoolean();
                retryCount = 0;
            }
            transaction = service.beginTransaction();
            start = ++time;
            addedCount = 0;
        }

        private void addStatement(Statement statement) {
            if (!isBatch && addedCount > 1 && random.nextInt(6) == 0) {
                int savepoint = transaction.createSavepoint();
                transaction.add(new Statement(Kind.UPSERT, -1, List.of(0), false).createCommand(), NO_KEY);
                transaction.add(createIncrement(Expressions.TRUE), NO_KEY);
                transaction.rollBackTo(savepoint);
            }
            transaction.add(
                    statement.createCommand(), createOptions("statement " + statement.token, statement.idempotencyKey));
        }

        private void commitAttempt() {
            boolean mayRetry = retryCount < MAX_RETRY_COUNT
                    && request.stream().anyMatch(statement -> statement.idempotencyKey != null);
            try {
                transaction.add(createInsert(EVENTS, null, request.getFirst().marker, 0), NO_KEY);
                recordExecutions(
                        transaction.commit(isBatch ? 0 : request.size()).rowCounts(), ++time);
                acknowledgedRequestCount++;
                isRetry = mayRetry && random.nextInt(3) > 0;
            } catch (SonmarException e) {
                assertThat(e.getState())
                        .as(e.getMessage())
                        .isIn(SqlState.SERIALIZATION_FAILURE, SqlState.STATEMENT_COMPLETION_UNKNOWN);
                boolean isUnknown = e.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
                if (isUnknown) {
                    recordExecutions(Collections.nCopies(request.size(), null), ++time);
                }
                isRetry = mayRetry && isUnknown;
            } finally {
                transaction.close();
                transaction = null;
            }
            recordReads();
        }

        private void recordExecutions(List<Long> counts, long end) {
            for (int index = 0; index < request.size(); index++) {
                request.get(index)
                        .executions
                        .add(new Execution(start, end, counts.get(index), request.subList(0, index)));
            }
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("history.seeds", 400));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEachKeyLinearizable(int seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        Stream.generate(Session::new).limit(3).forEach(sessions::add);
        cluster.commitHandler = request -> {
            for (int stepCount = random.nextInt(3) == 0 ? random.nextInt(8) : 0; stepCount > 0; stepCount--) {
                runAnyStep();
            }
            boolean losesReply = random.nextInt(40) == 0;
            if (losesReply && random.nextBoolean()) {
                return CompletableFuture.completedFuture(new CommitResult.Unknown("the request is lost"));
            }
            return cluster.log
                    .commit(request)
                    .thenApply(result -> losesReply ? new CommitResult.Unknown("the reply is lost") : result);
        };
        while (sessions.stream().anyMatch(Session::hasWork)) {
            runAnyStep();
        }
        sessions.forEach(session -> session.service.close());

        assertThat(acknowledgedRequestCount).isGreaterThanOrEqualTo(REQUEST_COUNT / 3);
        for (int key = 0; key < KEY_COUNT; key++) {
            addWrites(key);
            assertThat(histories.get(key).isLinearizable())
                    .as("seed %d, key %d:%n%s", seed, key, histories.get(key))
                    .isTrue();
        }
    }

    private void runAnyStep() {
        List<Session> runnable = sessions.stream().filter(Session::hasWork).toList();
        if (!runnable.isEmpty()) {
            runnable.get(random.nextInt(runnable.size())).runStep();
        }
    }

    private List<Statement> generateRequest() {
        boolean hasIdempotencyKeys = random.nextInt(3) == 0;
        List<Statement> request = new ArrayList<>();
        if (hasIdempotencyKeys && random.nextInt(3) == 0) {
            request.add(createStatement(random.nextBoolean() ? Kind.DELETE : Kind.UPDATE, List.of(0, 1), false));
            request.add(createStatement(Kind.INSERT, List.of(random.nextInt(KEY_COUNT)), true));
        }
        for (int remaining = 1 + random.nextInt(4) - request.size(); remaining > 0; remaining--) {
            Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
            List<Integer> keys =
                    List.of(List.of(0), List.of(0), List.of(1), List.of(0, 1)).get(random.nextInt(4));

            request.add(createStatement(kind, keys, hasIdempotencyKeys && random.nextBoolean()));
        }
        return request;
    }

    private Statement createStatement(Kind kind, List<Integer> keys, boolean hasIdempotencyKey) {
        statements.add(new Statement(kind, statements.size() + 1L, keys, hasIdempotencyKey));
        return statements.getLast();
    }

    private void recordReads() {
        Map<Object, Object> values = readCounters();
        time++;
        for (int key = 0; key < KEY_COUNT; key++) {
            Row read = new Row((Long) values.get((long) key));
            histories
                    .get(key)
                    .addOperation(new Operation(
                            "read " + read.value(), time, time, List.of(), row -> row.equals(read) ? row : null));
        }
    }

    /** A statement of a stored transaction takes effect once, between its first attempt and its first acknowledgement, if any. */
    private void addWrites(int key) {
        List<Object> markers =
                cluster.readRows(EVENTS).stream().map(List::getFirst).toList();
        assertThat(markers).doesNotHaveDuplicates();
        Map<Statement, Operation> operations = new HashMap<>();
        for (Statement statement : statements) {
            if (!markers.contains(statement.marker)) {
                assertThat(statement.executions).allMatch(execution -> execution.rowCount() == null);
                continue;
            }
            assertThat(statement.executions).isNotEmpty();
            if (!statement.keys.contains(key)) {
                continue;
            }
            Execution first = statement.executions.getFirst();
            Execution decisive = statement.executions.stream()
                    .filter(execution -> execution.rowCount() != null)
                    .findFirst()
                    .orElse(statement.executions.getLast());
            assertThat(statement.executions)
                    .allMatch(execution ->
                            execution.rowCount() == null || execution.rowCount().equals(decisive.rowCount()));
            List<Operation> predecessors = first.predecessors().stream()
                    .filter(operations::containsKey)
                    .map(operations::get)
                    .toList();
            Operation operation = new Operation(
                    "%s %d on %s: %s rows"
                            .formatted(statement.kind, statement.token, statement.keys, decisive.rowCount()),
                    first.start(),
                    decisive.end(),
                    predecessors,
                    row -> statement.applyToRow(row, decisive.rowCount()));
            operations.put(statement, operation);
            histories.get(key).addOperation(operation);
        }
    }
}
