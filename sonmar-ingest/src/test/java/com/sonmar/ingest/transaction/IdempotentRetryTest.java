package com.sonmar.ingest.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.CommitOutcome;
import com.sonmar.ingest.ConflictAction;
import com.sonmar.ingest.FakeCluster;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteFixture;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteService;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.RefusalReason;
import com.sonmar.metadata.CatalogEdit;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class IdempotentRetryTest extends WriteFixture {
    private static final WriteCommand DELETE_ALL =
            new WriteCommand.Delete(COUNTERS, selectCounters(Expressions.TRUE, ID));
    private static final WriteCommand COPY_ALL =
            new WriteCommand.Insert(EVENTS, selectCounters(Expressions.TRUE, ID, N), null);

    @ParameterizedTest
    @CsvSource({"100, false", "100, true", "300000, false", "300000, true"})
    void retryOnAnotherGatewayStoresALoadOnce(int rowCount, boolean isFirstAttemptStored) {
        loseNextReply(isFirstAttemptStored);
        assertFails(
                SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> gateway.execute(createLoad(EVENTS, rowCount), WITH_KEY));
        assertThat(cluster.readRows(EVENTS)).hasSize(isFirstAttemptStored ? rowCount : 0);
        try (WriteService other = startGateway(Map.of())) {
            assertThat(other.execute(createLoad(EVENTS, rowCount), WITH_KEY))
                    .isEqualTo(new CommitOutcome(List.of((long) rowCount), isFirstAttemptStored ? "key-1" : null));
        }
        assertThat(cluster.readRows(EVENTS)).hasSize(rowCount);
        assertFails(SqlState.INVALID_PARAMETER_VALUE, () -> gateway.execute(createLoad(EVENTS, 5), WITH_KEY));
    }

    @Test
    void recordsAnOutcomeOnAFullDiskOnlyWithABarrier() {
        cluster.commitHandler = request -> request.barrier() == null
                ? CompletableFuture.completedFuture(
                        new CommitResult.Refused(RefusalReason.DISK_FULL, "the disk is full"))
                : cluster.log.commit(request);

        assertFails(SqlState.DISK_FULL, () -> gateway.commitOutcome("key", new byte[] {1}, false));
        assertThat(gateway.commitOutcome("key", new byte[] {2}, true)).isTrue();
        assertThat(gateway.commitOutcome("key", new byte[] {3}, true)).isFalse();
        assertThat(gateway.findOutcome("key")).hasValue(new byte[] {2});
    }

    @Test
    @ExpectedToFail(
            value = "each key has an outcome of its own in the commit request",
            withExceptions = AssertionError.class)
    void theOutcomesOfVeryManyKeysFitInACommitRequest() {
        int keyCount = 200_000;
        StatementHistory history = new StatementHistory(cluster.log);
        for (int index = 0; index < keyCount; index++) {
            history.addKey(new IdempotencyKey(index, "key-" + index, EVENTS, null));
            history.addWrite(new StatementHistory.Write(index, 1, WriteDigest.of(index), false));
        }
        Map<String, byte[]> outcomes =
                history.encodeOutcomes(1, List.of(EVENTS.id()), Collections.nCopies(keyCount, 1L));
        assertThat(outcomes.values().stream()
                        .mapToLong(outcome -> outcome.length)
                        .sum())
                .isLessThan(LogClient.MAX_PAYLOAD_BYTES);
    }

    @Test
    void aNewKeyCostsNoLookupAndNoCutRound() {
        cluster.calls.clear();
        gateway.execute(createLoad(COUNTERS, 100), WITH_KEY);
        assertThat(List.of("stageParts", "commit", "findOutcomes", "findRegistration", "resolveFreshCut"))
                .map(cluster.calls::count)
                .containsExactly(1, 1, 0, 0, 0);
    }

    @Test
    void theSameRowsInAnotherFormatAreARetryButAnotherOrderIsNot() {
        gateway.execute(createLoad(COUNTERS, new InputFormat.Csv(), "id,n\n1,1\n1,2\n"), WITH_KEY);
        assertThat(gateway.execute(createInsert(COUNTERS, null, 1, 1, 1, 2), WITH_KEY)
                        .isDuplicate())
                .isTrue();
        assertFails(
                SqlState.INVALID_PARAMETER_VALUE,
                () -> gateway.execute(createInsert(COUNTERS, null, 1, 2, 1, 1), WITH_KEY));
        assertThat(gateway.execute(createInsert(EVENTS, null, 7, 7), WITH_KEY).isDuplicate())
                .isFalse();
    }

    @Test
    void retryOfALoadThatNoLongerDecodesReportsItsCount() {
        gateway.execute(createLoad(EVENTS, 100), WITH_KEY);
        TableDefinition altered = EVENTS.withColumns(COLUMNS.subList(0, 1));
        cluster.setTables(altered);
        assertThat(gateway.execute(createLoad(altered, 100), WITH_KEY))
                .isEqualTo(new CommitOutcome(List.of(100L), "key-1"));
        assertFails(SqlState.UNDEFINED_COLUMN, () -> gateway.execute(createLoad(altered, 99), WITH_KEY));
    }

    @Test
    void retryOfAMoveDeletesNoNewerRowAndReportsTheRecordedCounts() {
        gateway.execute(createLoad(COUNTERS, 10), NO_KEY);
        for (int attempt = 0; attempt < 2; attempt++) {
            try (WriteTransaction transaction = gateway.beginTransaction()) {
                assertThat(transaction.add(COPY_ALL, WITH_KEY)).isEqualTo(10);
                assertThat(transaction.add(DELETE_ALL, NO_KEY)).isEqualTo(10);
                assertThat(transaction.commit(2).isDuplicate()).isEqualTo(attempt == 1);
            }
            gateway.execute(createInsert(COUNTERS, null, 20 + attempt, 0), NO_KEY);
        }
        assertThat(readCounters()).containsOnlyKeys(20L, 21L);
        assertThat(cluster.readRows(EVENTS)).hasSize(10);
    }

    @Test
    void anAttemptThatAnotherOvertakesDeletesNoneOfItsRows() {
        gateway.execute(createInsert(COUNTERS, null, 1, 9, 50, 9), NO_KEY);
        try (WriteService other = startGateway(Map.of())) {
            runBeforeNextCommit(() -> {
                assertThat(replaceCounters(other).isDuplicate()).isFalse();
                other.execute(createInsert(COUNTERS, null, 1, 5), NO_KEY);
            });
            assertThat(replaceCounters(gateway)).isEqualTo(new CommitOutcome(List.of(2L, 2L), "key-1"));
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 0L, 1L, 5L));
    }

    @Test
    void aKeyWithOtherStatementsIsRefused() {
        replaceCounters(gateway);
        assertFails(SqlState.INVALID_PARAMETER_VALUE, () -> gateway.execute(createLoad(COUNTERS, 3), WITH_KEY));
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(DELETE_ALL, NO_KEY);
            transaction.add(createLoad(COUNTERS, 2), WITH_KEY);
            transaction.add(createLoad(EVENTS, 2), NO_KEY);
            assertFails(SqlState.INVALID_PARAMETER_VALUE, () -> transaction.commit(0));
        }
        assertThat(cluster.readRows(EVENTS)).isEmpty();
    }

    @Test
    void eachOfSeveralKeysCanBeRetriedAloneButNotBesideANewOne() {
        WriteOptions second = new WriteOptions("UTC", "key-2");
        for (int attempt = 0; attempt < 2; attempt++) {
            try (WriteTransaction transaction = gateway.beginTransaction()) {
                transaction.add(createLoad(EVENTS, 1), WITH_KEY);
                transaction.add(createLoad(EVENTS, 2), second);
                assertThat(transaction.commit(0).rowCounts()).containsExactly(1L, 2L);
            }
        }
        assertThat(gateway.execute(createLoad(EVENTS, 2), second)).isEqualTo(new CommitOutcome(List.of(2L), "key-2"));
        assertFails(SqlState.INVALID_PARAMETER_VALUE, () -> gateway.execute(createLoad(EVENTS, 1), second));
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createLoad(EVENTS, 2), second);
            transaction.add(createLoad(EVENTS, 4), new WriteOptions("UTC", "key-3"));
            assertFails(SqlState.INVALID_PARAMETER_VALUE, () -> transaction.commit(0));
        }
        assertThat(cluster.readRows(EVENTS)).hasSize(3);
    }

    @Test
    void aRefusedOrRolledBackAttemptLeavesItsKeyUnused() {
        cluster.stageHandler = _ -> refusePart();
        assertFails(SqlState.DISK_FULL, () -> gateway.execute(createLoad(EVENTS, 1), WITH_KEY));
        cluster.stageHandler = cluster.log::stagePart;
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createLoad(EVENTS, 2), WITH_KEY);
            transaction.rollBackTo(0);
            transaction.add(createLoad(EVENTS, 4), NO_KEY);
            transaction.commit(0);
        }
        assertThat(gateway.execute(createLoad(EVENTS, 8), WITH_KEY).isDuplicate())
                .isFalse();
        assertThat(cluster.readRows(EVENTS)).hasSize(12);
    }

    @Test
    void retryOfAReloadKeepsLaterWritesAndFailsAfterAnotherTruncate() {
        gateway.execute(createLoad(EVENTS, 7), NO_KEY);
        assertThat(reloadEvents().isDuplicate()).isFalse();
        gateway.execute(createLoad(EVENTS, 1), NO_KEY);
        assertThat(reloadEvents().isDuplicate()).isTrue();
        assertThat(cluster.readRows(EVENTS)).hasSize(4);

        cluster.setTables(EVENTS.withTruncateVersion(cluster.getNextVersion()));
        cluster.resolveFreshCut();
        assertFails(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, this::reloadEvents)
                .hasMessageContaining("was applied");
    }

    @Test
    void retryAfterARepeatedDeleteFailsIfARowIsMissing() {

        gateway.execute(createLoad(COUNTERS, 2), createOptionsAfterDelete("key-1", 1));
        assertThat(gateway.execute(createLoad(COUNTERS, 2), createOptionsAfterDelete("key-1", 2))
                        .isDuplicate())
                .isTrue();
        gateway.execute(new WriteCommand.Delete(COUNTERS, selectCounters(createEquality(ID, 1), ID)), NO_KEY);
        assertThat(gateway.execute(createLoad(COUNTERS, 2), createOptionsAfterDelete("key-1", 1))
                        .isDuplicate())
                .isTrue();
        assertFails(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                () -> gateway.execute(createLoad(COUNTERS, 2), createOptionsAfterDelete("key-1", 2)));
    }

    @Test
    void retryOfAStatementAfterARepeatedDeleteSucceedsOnlyIfItsKeysAreKnownToBeStored() {
        WriteCommand upsert = createInsert(
                COUNTERS, new ConflictAction.DoUpdate(null, List.of(ID, createSum(N, createConstant(1)))), 1, 1);
        for (int executionId = 0; executionId < 2; executionId++) {
            assertThat(executeWrite(gateway, upsert, createOptionsAfterDelete("upsert", executionId)))
                    .isOne();
        }
        assertThat(readCounters()).isEqualTo(Map.of(1L, 1L));

        WriteCommand copy =
                new WriteCommand.Insert(COUNTERS, selectCounters(createEquality(ID, 1), createConstant(2), N), null);
        gateway.execute(copy, createOptionsAfterDelete("copy", 0));
        gateway.execute(DELETE_ALL, NO_KEY);
        assertFails(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                () -> gateway.execute(upsert, createOptionsAfterDelete("upsert", 2)));
        assertFails(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                () -> gateway.execute(copy, createOptionsAfterDelete("copy", 2)));
    }

    @Test
    void retryAfterItsTableWasReplacedIsNotAppliedAgain() {
        gateway.execute(createLoad(EVENTS, 5), WITH_KEY);
        TableDefinition replacement = EVENTS.withIdentity(9, "events");
        cluster.setTables(EVENTS.withIdentity(EVENTS.id(), "former"), replacement);
        assertThat(gateway.execute(createLoad(replacement, 5), WITH_KEY).isDuplicate())
                .isTrue();
        cluster.setTables(replacement);
        assertFails(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, () -> gateway.execute(createLoad(replacement, 5), WITH_KEY));
        assertThat(cluster.readRows(replacement)).isEmpty();
    }

    @Test
    void aUniqueKeyIsADuplicateAfterItsTableIsReplaced() {
        WriteOptions unique = new WriteOptions("UTC", "sonmar-unique:1");
        gateway.execute(createLoad(EVENTS, 5), unique);
        TableDefinition replacement = EVENTS.withIdentity(9, "events");
        cluster.setTables(replacement);
        cluster.resolveFreshCut();
        assertThat(gateway.execute(createLoad(replacement, 5), unique).isDuplicate())
                .isTrue();
        assertThat(cluster.readRows(replacement)).isEmpty();
    }

    @Test
    void retryOfATransactionThatCreatesItsTableFindsTheKeyByName() {
        for (long tableId : new long[] {8, 9}) {
            TableDefinition created = EVENTS.withIdentity(tableId, "created");
            try (WriteTransaction transaction = gateway.beginTransaction()) {
                transaction.createTable(created);
                transaction.addSchemaStatement(digestText("create"));
                transaction.add(createLoad(created, 3), WITH_KEY);
                assertThat(readOverlaidRows(transaction, created)).hasSize(3);
                transaction.setSchemaChange(_ -> List.of(CatalogEdit.forTable(FakeCluster.createEntry(created))));
                assertThat(transaction.commit(0).isDuplicate()).isEqualTo(tableId == 9);
            }
        }
        assertThat(cluster.getCatalog().findTable(9)).isEmpty();
    }

    @Test
    void retryMatchesAnOutcomeOfFormatVersion1AfterAlterTable() {
        commitInFormatVersion1(EVENTS, COUNTERS);
        TableDefinition altered = addColumn(EVENTS);

        assertThat(commitInserts(altered, COUNTERS, 1, createOptions("second", null))
                        .isDuplicate())
                .isTrue();
        assertFails(
                SqlState.INVALID_PARAMETER_VALUE,
                () -> commitInserts(altered, COUNTERS, 2, createOptions("other", null)));
        assertThat(cluster.readRows(COUNTERS)).containsExactly(List.of(1L, 1L));
    }

    @Test
    @ExpectedToFail(
            value = "release 0.4.0 recorded only a hash of the former rows for an INSERT without a key",
            withExceptions = SonmarException.class)
    void retryMatchesAnOutcomeOfFormatVersion1AfterAlterTableOfAWriteWithoutAKey() {
        commitInFormatVersion1(EVENTS, COUNTERS);

        assertThat(commitInserts(EVENTS, addColumn(COUNTERS), 1, createOptions("second", null))
                        .isDuplicate())
                .isTrue();
    }

    /** That format has no statement digest for an INSERT without a key, and no representation in its two digests. */
    private void commitInFormatVersion1(TableDefinition firstTable, TableDefinition secondTable) {
        cluster.commitHandler = request -> {
            cluster.commitHandler = cluster.log::commit;
            Map<String, byte[]> outcomes = Map.copyOf(Maps.transformValues(
                    request.outcomesByKey(),
                    bytes -> Bytes.concat(
                            new byte[] {1},
                            Arrays.copyOfRange(bytes, 1, 17),
                            Arrays.copyOfRange(bytes, 25, 41),
                            Arrays.copyOfRange(bytes, 49, bytes.length))));
            return cluster.log.commit(new CommitRequest(
                    request.contentVersion(),
                    request.parts(),
                    request.writtenKeys(),
                    request.conditions(),
                    outcomes,
                    request.registers(),
                    request.barrier(),
                    request.reservation()));
        };
        commitInserts(firstTable, secondTable, 1, NO_KEY);
    }

    private TableDefinition addColumn(TableDefinition table) {
        TableDefinition altered = table.withColumns(
                List.of(COLUMNS.getFirst(), COLUMNS.getLast(), new Column(3, "added", DataType.BIGINT, true)));
        cluster.setTables(altered, table.isKeyed() ? EVENTS : COUNTERS);
        return altered;
    }

    /** Inserts a row into each table, the first with a key. */
    private CommitOutcome commitInserts(
            TableDefinition firstTable, TableDefinition secondTable, long secondValue, WriteOptions secondOptions) {
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createRowInsert(firstTable, 1), createOptions("first", "key-1"));
            transaction.add(createRowInsert(secondTable, secondValue), secondOptions);
            return transaction.commit(0);
        }
    }

    private static WriteCommand createRowInsert(TableDefinition table, long value) {
        List<Expression> row = table.columns().stream()
                .map(column -> COLUMNS.contains(column)
                        ? createConstant(value)
                        : new Expression.Constant(Value.ofNull(column.type())))
                .toList();
        return new WriteCommand.Insert(table, new PlanNode.Values(table.getColumnTypes(), List.of(row)), null);
    }

    private static WriteOptions createOptionsAfterDelete(String key, long executionId) {
        return new WriteOptions(
                "UTC",
                key,
                null,
                null,
                new WriteOptions.PrecedingDelete(digestText("delete"), executionId),
                null,
                null,
                null);
    }

    private static CommitOutcome replaceCounters(WriteService service) {
        try (WriteTransaction transaction = service.beginTransaction()) {
            transaction.add(DELETE_ALL, NO_KEY);
            transaction.add(createLoad(COUNTERS, 2), WITH_KEY);
            return transaction.commit(0);
        }
    }

    private CommitOutcome reloadEvents() {
        TableDefinition truncated = EVENTS.withTruncateVersion(cluster.getNextVersion());
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.clearTable(EVENTS);
            transaction.addSchemaStatement(digestText("truncate"));
            transaction.add(createLoad(truncated, 3), WITH_KEY);
            transaction.setSchemaChange(_ -> List.of(CatalogEdit.forTable(FakeCluster.createEntry(truncated))));
            return transaction.commit(0);
        }
    }

    private void loseNextReply(boolean isStored) {
        cluster.commitHandler = request -> {
            cluster.commitHandler = cluster.log::commit;
            if (isStored) {
                cluster.log.commit(request).join();
            }
            return CompletableFuture.completedFuture(new CommitResult.Unknown("the reply was lost"));
        };
    }
}
