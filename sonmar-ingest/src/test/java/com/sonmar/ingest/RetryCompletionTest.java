package com.sonmar.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.log.RequestRegistration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a retry with an idempotency key finds after an attempt that wrote nothing, or only a part. */
class RetryCompletionTest extends WriteFixture {
    private static final int LARGE_ROW_COUNT = 300_000;

    @Test
    void retryAfterAddColumnCompletesALoadOfSeveralChunksOnce() {
        for (TableDefinition table : List.of(EVENTS, UNBUCKETED)) {
            AtomicInteger appendCount = new AtomicInteger();
            cluster.appendHandler =
                    request -> appendCount.incrementAndGet() > 1 ? refuseAppend() : cluster.log.append(request);
            cluster.setTables(table);
            assertFails(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    () -> gateway.execute(createLoad(table, LARGE_ROW_COUNT), WITH_KEY));
            cluster.appendHandler = cluster.log::append;
            TableDefinition altered = table.withColumns(ImmutableList.<Column>builder()
                    .addAll(COLUMNS)
                    .add(new Column(3, "note", DataType.TEXT, true))
                    .build());
            cluster.setTables(altered);

            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(gateway.execute(createLoad(altered, LARGE_ROW_COUNT), WITH_KEY))
                        .isEqualTo(LARGE_ROW_COUNT);
            }

            assertThat(cluster.readRows(altered).stream()
                            .mapToLong(row -> (long) row.getFirst())
                            .sorted()
                            .toArray())
                    .isEqualTo(LongStream.range(0, LARGE_ROW_COUNT).toArray());
        }
    }

    @Test
    void retryCompletesAnUpdateWhoseCutHasExpired() {
        gateway.execute(createLoad(COUNTERS, 20), NO_KEY);
        failOnShardZero(createIncrement(Expressions.TRUE));
        cluster.oldCutsExpired = true;

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(gateway.execute(createIncrement(Expressions.TRUE), WITH_KEY))
                    .isEqualTo(20);
        }

        assertThat(readCounters().values()).hasSize(20).containsOnly(1L);
    }

    @Test
    void retryCompletesOnConflictWhoseCutHasExpired() {
        gateway.execute(createLoad(COUNTERS, 20), NO_KEY);
        WriteCommand upsert = createInsert(
                COUNTERS,
                new ConflictAction.DoUpdate(null, List.of(ID, createSum(N, createConstant(1)))),
                LongStream.range(0, 40).flatMap(id -> LongStream.of(id, 1)).toArray());
        failOnShardZero(upsert);
        cluster.oldCutsExpired = true;

        assertThat(gateway.execute(upsert, WITH_KEY)).isEqualTo(40);

        assertThat(readCounters().values()).hasSize(40).containsOnly(1L);
    }

    @Test
    @ExpectedToFail(value = "the rows of the missing parts expire with the cut", withExceptions = SonmarException.class)
    void retryCompletesAnInsertSelectWhoseCutHasExpired() {
        gateway.execute(createLoad(COUNTERS, 20), NO_KEY);
        WriteCommand copy = new WriteCommand.Insert(EVENTS, selectCounters(Expressions.TRUE, ID, N), null);
        failOnShardZero(copy);
        cluster.oldCutsExpired = true;

        assertThat(gateway.execute(copy, WITH_KEY)).isEqualTo(20);
    }

    @Test
    void retryDoesNotDeleteAtAFreshCutAfterAnotherWriteOfItsTransaction() {
        gateway.execute(createLoad(COUNTERS, 20), NO_KEY);
        Runnable move = () -> {
            try (WriteTransaction transaction = gateway.beginTransaction()) {
                transaction.add(
                        new WriteCommand.Insert(EVENTS, selectCounters(Expressions.TRUE, ID, N), null), WITH_KEY);
                transaction.add(new WriteCommand.Delete(COUNTERS, selectCounters(Expressions.TRUE, ID)), WITH_KEY);
                transaction.commit();
            }
        };
        cluster.appendHandler =
                request -> request.tableId() == COUNTERS.id() ? refuseAppend() : cluster.log.append(request);
        assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, move::run);
        cluster.appendHandler = cluster.log::append;
        gateway.execute(createLoad(COUNTERS, 40), NO_KEY);
        cluster.oldCutsExpired = true;

        assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, move::run);

        assertThat(readCounters()).hasSize(40);
    }

    @Test
    void commitPinsTheCutOfItsKeyAgain() {
        gateway.execute(createLoad(COUNTERS, 20), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(new WriteCommand.Insert(EVENTS, selectCounters(Expressions.TRUE, ID, N), null), WITH_KEY);
            transaction.releaseCuts();
            assertThat(cluster.oldCutPinCount).hasValue(0);
            transaction.commitReportedCounts();
        }
        assertThat(cluster.oldCutPinCount).hasValue(1);
    }

    @Test
    void rolledBackAttemptDoesNotBindItsCut() {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createIncrement(Expressions.TRUE), WITH_KEY);
        }
        gateway.execute(createInsert(COUNTERS, null, 1, 10), NO_KEY);

        assertThat(gateway.execute(createIncrement(Expressions.TRUE), WITH_KEY)).isEqualTo(2);

        assertThat(readCounters()).isEqualTo(Map.of(0L, 1L, 1L, 11L));
    }

    @Test
    void refusedAttemptsDoNotBindTheirRows() {
        cluster.appendHandler = _ -> refuseAppend();
        assertFails(SqlState.DISK_FULL, () -> gateway.execute(createLoad(EVENTS, 10), WITH_KEY));
        assertFails(SqlState.DISK_FULL, () -> gateway.execute(createLoad(EVENTS, 20), WITH_KEY));
        cluster.appendHandler = cluster.log::append;

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(gateway.execute(createLoad(EVENTS, 30), WITH_KEY)).isEqualTo(30);
        }

        assertThat(cluster.readRows(EVENTS)).hasSize(30);
        assertFails(SqlState.INVALID_PARAMETER_VALUE, () -> gateway.execute(createLoad(EVENTS, 10), WITH_KEY));
    }

    @Test
    void keyOutlastsTheRegistrationOfARefusedAttempt() {
        cluster.appendHandler = _ -> refuseAppend();
        assertFails(SqlState.DISK_FULL, () -> gateway.execute(createLoad(EVENTS, 10), WITH_KEY));
        cluster.appendHandler = cluster.log::append;
        gateway.execute(createLoad(EVENTS, 10), WITH_KEY);
        cluster.expiredLogKey = EVENTS.id() + ":" + WITH_KEY.idempotencyKey();

        assertThat(gateway.execute(createLoad(EVENTS, 10), WITH_KEY)).isEqualTo(10);

        assertThat(cluster.readRows(EVENTS)).hasSize(10);
    }

    @Test
    void refusedAttemptKeepsAKeyThatAnotherAttemptHasJoined() {
        cluster.appendHandler = _ -> {
            cluster.appendHandler = cluster.log::append;
            gateway.execute(createLoad(EVENTS, 1), WITH_KEY);
            return refuseAppend();
        };
        assertFails(SqlState.DISK_FULL, () -> gateway.execute(createLoad(EVENTS, 1), WITH_KEY));

        assertThat(gateway.execute(createLoad(EVENTS, 1), WITH_KEY)).isOne();

        assertThat(cluster.readRows(EVENTS)).hasSize(1);
    }

    @Test
    void retryAfterASerializationFailureReadsAFreshCut() {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        WriteCommand increment = createIncrement(createEquality(N, 0));
        runBeforeNextAppend(() -> gateway.execute(createInsert(COUNTERS, null, 0, 50), NO_KEY));
        assertFails(SqlState.SERIALIZATION_FAILURE, () -> commitReportedCount(increment));

        assertThat(commitReportedCount(increment)).isZero();

        assertThat(readCounters()).isEqualTo(Map.of(0L, 50L));
    }

    @Test
    void retriesOfAPartialCommitEndWithTheFinalRowCount() {
        gateway.execute(createLoad(COUNTERS, 20), NO_KEY);
        WriteCommand increment = createIncrement(createEquality(N, 0));
        failOnShardZero(increment);
        long changedId = (long) readCounters().entrySet().stream()
                .filter(counter -> counter.getValue().equals(0L))
                .findFirst()
                .orElseThrow()
                .getKey();
        gateway.execute(createInsert(COUNTERS, null, changedId, 50), NO_KEY);
        assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> commitReportedCount(increment));

        assertThat(commitReportedCount(increment)).isEqualTo(19);

        assertThat(readCounters()).allSatisfy((id, n) -> assertThat(n).isEqualTo(id.equals(changedId) ? 50L : 1L));
    }

    @Test
    void attemptThatCommitsSecondAdoptsTheOtherOne() {
        gateway.execute(createLoad(COUNTERS, 20), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createIncrement(Expressions.TRUE), WITH_KEY);
            gateway.execute(createInsert(COUNTERS, null, 20, 0), NO_KEY);
            assertThat(gateway.execute(createIncrement(Expressions.TRUE), WITH_KEY))
                    .isEqualTo(21);

            assertThat(transaction.commit()).containsExactly(21L);
        }
        assertThat(readCounters().values()).hasSize(21).containsOnly(1L);
    }

    @Test
    void retryOfAPartialDeleteAndALoadKeepsANewerRow() {
        for (int attempt = 0; attempt < 2; attempt++) {
            try (WriteTransaction transaction = gateway.beginTransaction()) {
                transaction.add(
                        new WriteCommand.Delete(COUNTERS, selectCounters(createEquality(N, 0), ID)),
                        createOptions("delete", null));
                assertThat(transaction.add(createLoad(COUNTERS, 3), createOptions("load", "key")))
                        .isEqualTo(3);
                transaction.commitReportedCounts();
            }
            if (attempt == 0) {
                gateway.execute(createInsert(COUNTERS, null, 2, 50), NO_KEY);
            }
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 0L, 1L, 0L, 2L, 50L));
    }

    @Test
    void retryMatchesAVersion1RegistrationOfItsRows() {
        TableDefinition table = new TableDefinition(
                9, "times", List.of(new Column(1, "at", DataType.TIMESTAMPTZ, false)), List.of(), 64, List.of(0), null);
        cluster.setTables(table);
        Expression text = new Expression.Constant(Value.ofText("2026-01-05"));
        gateway.execute(createTimeInsert(table, text), new WriteOptions("UTC", "constant"));
        byte[] digest =
                cluster.findRegistration("9:constant").join().orElseThrow().digest();
        byte[] context = MessageCodec.encode(Map.of("formatVersion", 1, "attemptId", "first"));
        cluster.registerRequest("9:" + WITH_KEY.idempotencyKey(), new RequestRegistration(digest, context))
                .join();
        WriteCommand computed = createTimeInsert(table, FunctionResolver.createCall("lower", List.of(text)));

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(gateway.execute(computed, WITH_KEY)).isOne();
        }

        assertThat(cluster.readRows(table)).hasSize(2);
    }

    private static WriteCommand createTimeInsert(TableDefinition table, Expression text) {
        return new WriteCommand.Insert(
                table,
                new PlanNode.Values(
                        table.getColumnTypes(), List.of(List.of(Expressions.cast(text, DataType.TIMESTAMPTZ)))),
                null);
    }

    private void failOnShardZero(WriteCommand command) {
        cluster.appendHandler = request -> request.shard() == 0 ? refuseAppend() : cluster.log.append(request);
        assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> gateway.execute(command, WITH_KEY));
        cluster.appendHandler = cluster.log::append;
    }

    private long commitReportedCount(WriteCommand command) {
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            long rowCount = transaction.add(command, WITH_KEY);
            transaction.commitReportedCounts();
            return rowCount;
        }
    }
}
