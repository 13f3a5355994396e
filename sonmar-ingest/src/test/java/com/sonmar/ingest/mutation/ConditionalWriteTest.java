package com.sonmar.ingest.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.ConflictAction;
import com.sonmar.ingest.FakeCluster;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteFixture;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteService;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.log.entry.RowChanges;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConditionalWriteTest extends WriteFixture {
    private static final Expression EXCLUDED_N = new Expression.ColumnReference(3, DataType.BIGINT);
    private static final ConflictAction ADD_EXCLUDED =
            new ConflictAction.DoUpdate(null, List.of(ID, createSum(N, EXCLUDED_N)));

    @Test
    void reevaluatesOnlyTheRefusedKeys() {
        gateway.execute(createLoad(COUNTERS, 100), NO_KEY);
        runBeforeNextCommit(() -> gateway.execute(createInsert(COUNTERS, null, 7, 50), NO_KEY));
        assertThat(executeWrite(gateway, createIncrement(Expressions.TRUE), NO_KEY))
                .isEqualTo(100);
        assertThat(readCounters())
                .hasSize(100)
                .allSatisfy((id, n) -> assertThat(n).isEqualTo(id.equals(7L) ? 51L : 1L));
    }

    @Test
    void retryNeitherRepeatsAnUpdateNorChangesItsRowCount() {
        gateway.execute(createLoad(COUNTERS, 100), NO_KEY);
        WriteCommand increment = createIncrement(createEquality(N, 0));
        runBeforeNextCommit(() -> gateway.execute(createInsert(COUNTERS, null, 7, 50), NO_KEY));
        assertThat(executeWrite(gateway, increment, WITH_KEY)).isEqualTo(99);
        gateway.execute(createInsert(COUNTERS, null, 7, 0), NO_KEY);
        assertThat(executeWrite(gateway, increment, WITH_KEY)).isEqualTo(99);
        cluster.oldCutsExpired = true;
        assertThat(executeWrite(gateway, increment, WITH_KEY)).isEqualTo(99);
        assertThat(readCounters())
                .hasSize(100)
                .allSatisfy((id, n) -> assertThat(n).isEqualTo(id.equals(7L) ? 0L : 1L));
        assertFails(
                SqlState.INVALID_PARAMETER_VALUE, () -> gateway.execute(createIncrement(Expressions.TRUE), WITH_KEY));
    }

    @Test
    void racingAttemptsOfOneKeyApplyOnce() {
        gateway.execute(createLoad(COUNTERS, 20), NO_KEY);
        try (WriteService other = startGateway(Map.of())) {
            runBeforeNextCommit(() -> {
                other.execute(createIncrement(createEquality(ID, 7)), NO_KEY);
                assertThat(executeWrite(other, createIncrement(Expressions.TRUE), WITH_KEY))
                        .isEqualTo(20);
            });
            assertThat(executeWrite(gateway, createIncrement(Expressions.TRUE), WITH_KEY))
                    .isEqualTo(20);
        }
        assertThat(readCounters()).allSatisfy((id, n) -> assertThat(n).isEqualTo(id.equals(7L) ? 2L : 1L));
    }

    @Test
    void hotKeyLosesNoUpdateFromManySessionsAndGateways() throws Exception {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        cluster.commitHandler = request -> cluster.log
                .commit(request)
                .thenApplyAsync(result -> result, CompletableFuture.delayedExecutor(200, TimeUnit.MICROSECONDS));
        try (WriteService other = startGateway(Map.of());
                ExecutorService sessions = Executors.newFixedThreadPool(16)) {
            List<Callable<Long>> statements = IntStream.range(0, 400)
                    .<Callable<Long>>mapToObj(index -> () -> executeWrite(
                            index % 2 == 0 ? gateway : other,
                            index % 3 == 0
                                    ? createInsert(COUNTERS, ADD_EXCLUDED, 0, 1)
                                    : createIncrement(createEquality(ID, 0)),
                            new WriteOptions("UTC", index % 5 == 0 ? "key-" + index : null)))
                    .toList();
            assertThat(sessions.invokeAll(statements)).allMatch(result -> result.resultNow() == 1);
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 400L));
    }

    @Test
    void statementsThatWaitForAKeyShareAnEntryAndKeepTheirOwnResults() {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        List<WriteCommand> commands = List.of(
                createIncrement(createEquality(N, 0)),
                createInsert(COUNTERS, ADD_EXCLUDED, 0, Long.MAX_VALUE),
                new WriteCommand.Delete(COUNTERS, selectCounters(createEquality(ID, 0), ID)),
                createIncrement(createEquality(ID, 0)),
                createInsert(COUNTERS, ADD_EXCLUDED, 0, 10),
                createIncrement(createEquality(ID, 0)));
        List<FutureTask<Long>> results = commands.stream()
                .map(command -> new FutureTask<>(() -> executeWrite(gateway, command, NO_KEY)))
                .toList();
        runBeforeNextCommit(() -> results.forEach(result -> {
            Thread thread = Thread.ofPlatform().start(result);
            await().until(() -> Arrays.toString(thread.getStackTrace()).contains("StatementCombiner")
                    && thread.getState() == Thread.State.WAITING);
        }));

        gateway.execute(createIncrement(createEquality(ID, 0)), NO_KEY);

        assertFails(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, () -> Futures.getResult(results.get(1)));
        assertThat(IntStream.of(0, 2, 3, 4, 5).mapToObj(index -> Futures.getResult(results.get(index))))
                .containsExactly(0L, 1L, 0L, 1L, 1L);
        assertThat(readCounters()).isEqualTo(Map.of(0L, 11L));
        assertThat(IntStream.range(0, FakeCluster.SHARD_COUNT)
                        .map(shard -> cluster.readEntries(COUNTERS, shard).size())
                        .sum())
                .isEqualTo(3);
    }

    @Test
    void updateDoesNotReviveAConcurrentlyDeletedRow() {
        gateway.execute(createLoad(COUNTERS, 2), NO_KEY);
        try (WriteService other = startGateway(Map.of())) {
            runBeforeNextCommit(() -> other.execute(
                    new WriteCommand.Delete(COUNTERS, selectCounters(createEquality(ID, 1), ID)), NO_KEY));
            assertThat(executeWrite(gateway, createIncrement(createEquality(ID, 1)), NO_KEY))
                    .isZero();
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 0L));
    }

    @Test
    void onConflictReportsPostgresRowCounts() {
        assertThat(executeWrite(
                        gateway, createInsert(COUNTERS, new ConflictAction.DoNothing(), 1, 10, 1, 11, 2, 20), NO_KEY))
                .isEqualTo(2);
        runBeforeNextCommit(() -> gateway.execute(createInsert(COUNTERS, null, 3, 30), NO_KEY));
        assertThat(executeWrite(
                        gateway, createInsert(COUNTERS, new ConflictAction.DoNothing(), 2, 0, 3, 0, 4, 40), NO_KEY))
                .isEqualTo(1);
        ConflictAction keepMaximum =
                new ConflictAction.DoUpdate(Expressions.compare("<", N, EXCLUDED_N), List.of(ID, EXCLUDED_N));
        assertThat(executeWrite(gateway, createInsert(COUNTERS, keepMaximum, 1, 5, 1, 15, 2, 5, 5, 50), NO_KEY))
                .isEqualTo(2);
        assertThat(readCounters()).isEqualTo(Map.of(1L, 15L, 2L, 20L, 3L, 30L, 4L, 40L, 5L, 50L));
    }

    @Test
    void onConflictKeepsTheOrderOfInsertedAndUpdatedRows() {
        TableDefinition table = new TableDefinition(4, "one_bucket", COLUMNS, List.of(0), 1, List.of(0), null);
        cluster.setTables(table);
        gateway.execute(createInsert(table, null, 1, 0, 3, 0), NO_KEY);
        gateway.execute(createInsert(table, ADD_EXCLUDED, 3, 1, 2, 1, 1, 1, 4, 1), NO_KEY);
        Batch rows = RowChanges.decode(
                        table, cluster.readEntries(table, 0).getLast().payload())
                .rows();
        assertThat(IntStream.range(0, rows.rowCount()).mapToObj(rows.getColumn(0)::getObject))
                .containsExactly(3L, 2L, 1L, 4L);
    }

    @Test
    void doUpdateRefusesARepeatedKey() {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        for (ConflictAction action :
                List.of(ADD_EXCLUDED, new ConflictAction.DoUpdate(null, List.of(ID, EXCLUDED_N)))) {
            for (long id : new long[] {0, 1}) {
                assertFails(
                                SqlState.CARDINALITY_VIOLATION,
                                () -> gateway.execute(createInsert(COUNTERS, action, id, 1, 9, 9, id, 2), NO_KEY))
                        .hasMessageContaining("id = " + id);
            }
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 0L));
    }

    @Test
    void statementsOfATransactionSeeItsBufferedRows() {
        gateway.execute(createLoad(COUNTERS, 2), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            assertThat(transaction.add(createInsert(COUNTERS, null, 5, 50), NO_KEY))
                    .isEqualTo(1);
            assertThat(transaction.add(createIncrement(createEquality(ID, 5)), NO_KEY))
                    .isEqualTo(1);
            assertThat(transaction.add(
                            new WriteCommand.Delete(COUNTERS, selectCounters(createEquality(ID, 0), ID)), NO_KEY))
                    .isEqualTo(1);
            assertThat(transaction.add(createIncrement(Expressions.TRUE), NO_KEY))
                    .isEqualTo(2);
            assertThat(transaction.add(createInsert(COUNTERS, ADD_EXCLUDED, 0, 7, 5, 100), NO_KEY))
                    .isEqualTo(2);
            assertThat(readCounters()).isEqualTo(Map.of(0L, 0L, 1L, 0L));
            transaction.commit(Integer.MAX_VALUE);
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 7L, 1L, 1L, 5L, 152L));
    }

    @Test
    void aCopyReadsTheBufferedRowsOfItsSource() {
        gateway.execute(createInsert(COUNTERS, null, 4, 40, 5, 0), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createInsert(COUNTERS, null, 5, 50), NO_KEY);
            transaction.add(new WriteCommand.Insert(EVENTS, selectCounters(Expressions.TRUE, ID, N), null), NO_KEY);
            transaction.add(createIncrement(Expressions.TRUE), NO_KEY);
            transaction.commit(0);
        }
        assertThat(cluster.readRows(EVENTS)).containsExactlyInAnyOrder(List.of(4L, 40L), List.of(5L, 50L));
    }

    @Test
    void commitFailsIfAReportedRowCountNoLongerHolds() {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            assertThat(transaction.add(createIncrement(createEquality(N, 0)), NO_KEY))
                    .isEqualTo(1);
            gateway.execute(createIncrement(createEquality(N, 0)), NO_KEY);
            assertFails(SqlState.SERIALIZATION_FAILURE, () -> transaction.commit(Integer.MAX_VALUE));
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 1L));
    }
}
