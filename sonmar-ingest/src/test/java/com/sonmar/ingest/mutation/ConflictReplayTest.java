package com.sonmar.ingest.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.ConflictAction;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteFixture;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteService;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.log.CommitResult;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small write rebuilds its parts after a conflict. A larger one reads the log, and a very large one sends no hashes. */
class ConflictReplayTest extends WriteFixture {
    @ParameterizedTest
    @ValueSource(ints = {10, 10_000, 100_000})
    void changedKeysAreEvaluatedAgainInEachRound(int rowCount) {
        gateway.execute(createLoad(COUNTERS, rowCount), NO_KEY);
        try (WriteService other = startGateway(Map.of())) {
            runBeforeNextCommit(() -> {
                other.execute(createInsert(COUNTERS, null, 1, -5, 2, 50, 3, 50, -1, 0), NO_KEY);
                other.execute(new WriteCommand.Delete(COUNTERS, selectCounters(createEquality(ID, 4), ID)), NO_KEY);
                runBeforeNextCommit(() -> other.execute(createInsert(COUNTERS, null, 3, -7), NO_KEY));
            });
            assertThat(executeWrite(gateway, createIncrement(Expressions.compare("<", N, createConstant(9))), NO_KEY))
                    .isEqualTo(rowCount - 2);
        }
        Map<Object, Object> expected = new HashMap<>();
        LongStream.range(0, rowCount).filter(id -> id != 4).forEach(id -> expected.put(id, 1L));
        expected.putAll(Map.of(1L, -4L, 2L, 50L, 3L, -6L, -1L, 0L));
        assertThat(readCounters().entrySet().containsAll(expected.entrySet())).isTrue();
        assertThat(readCounters()).hasSameSizeAs(expected);
        assertThat(cluster.listEntryRowCounts(COUNTERS).stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .as("unchanged keys are not written twice")
                .isLessThan(2L * rowCount + 12);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2000})
    void aStalledCommitBlocksNoOtherWriteOfItsGateway(int otherId) {
        gateway.execute(createLoad(COUNTERS, 2001), NO_KEY);
        runBeforeNextCommit(() -> assertThat(CompletableFuture.supplyAsync(
                        () -> executeWrite(gateway, createIncrement(createEquality(ID, otherId)), NO_KEY),
                        Thread::startVirtualThread))
                .succeedsWithin(Duration.ofSeconds(30))
                .isEqualTo(1L));

        gateway.execute(createIncrement(Expressions.compare("<", ID, createConstant(1000))), NO_KEY);

        assertThat(readCounters()).containsEntry((long) otherId, otherId == 0 ? 2L : 1L);
    }

    @Test
    void aSlowCommitRetainsItsStagedParts() {
        gateway.execute(createLoad(COUNTERS, 200_000), NO_KEY);
        cluster.calls.clear();
        runBeforeNextCommit(
                () -> await().atMost(Duration.ofMinutes(1)).until(() -> cluster.calls.contains("retainPart")));

        assertThat(executeWrite(gateway, createIncrement(Expressions.TRUE), NO_KEY))
                .isEqualTo(200_000);
    }

    @Test
    void readsAtTheSessionsCutUntilAConflict() {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        WriteOptions options = new WriteOptions(
                "UTC", null, null, null, null, null, cluster.resolveFreshCut().getCut(), null);
        cluster.calls.clear();

        gateway.execute(createIncrement(Expressions.TRUE), options);
        assertThat(cluster.calls).doesNotContain("resolveFreshCut");

        gateway.execute(createIncrement(Expressions.TRUE), options);
        assertThat(readCounters()).containsExactly(Map.entry(0L, 2L));
    }

    @Test
    void aRepeatedConflictReservesTheKeysAndThenTimesOut() {
        gateway.execute(createLoad(COUNTERS, 2), NO_KEY);
        List<KeyReservation> reservations = new ArrayList<>();
        cluster.commitHandler = request -> {
            reservations.add(request.reservation());
            return CompletableFuture.completedFuture(new CommitResult.Refused(RefusalReason.CONFLICT, "conflict"));
        };
        try (WriteService limited = startGateway(Map.of("ingest.conflict-timeout", "0"))) {
            assertFails(
                            SqlState.SERIALIZATION_FAILURE,
                            () -> limited.execute(createIncrement(Expressions.TRUE), NO_KEY))
                    .hasMessageContaining("ingest.conflict-timeout");
        }
        assertThat(reservations).map(Objects::nonNull).containsExactly(false, true);
    }

    @Test
    void aReplayBeyondTheRequestLimitWritesNothing() {
        gateway.execute(createLoad(COUNTERS, 50_000), NO_KEY);
        try (WriteService limited = startGateway(Map.of("ingest.max-request-size", "8MiB"));
                WriteTransaction transaction = limited.beginTransaction()) {
            transaction.add(createIncrement(Expressions.TRUE), NO_KEY);
            gateway.execute(createIncrement(Expressions.TRUE), NO_KEY);
            assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> transaction.commit(0));
        }
        assertThat(Set.copyOf(readCounters().values())).containsExactly(1L);
    }

    @Test
    void aLaterInsertKeepsItsRowAndTheUpdateBeforeItLosesItsCount() {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createIncrement(createEquality(N, 0)), NO_KEY);
            transaction.add(createInsert(COUNTERS, null, 0, 70), NO_KEY);
            transaction.add(createIncrement(Expressions.TRUE), NO_KEY);
            gateway.execute(createInsert(COUNTERS, null, 0, 5), NO_KEY);
            assertThat(transaction.commit(0).rowCounts()).containsExactly(0L, 1L, 1L);
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 71L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRowThatWasReadIsNotEvaluatedAgain(boolean isReadByWrite) {
        gateway.execute(createLoad(COUNTERS, 2), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createIncrement(createEquality(ID, 0)), NO_KEY);
            if (isReadByWrite) {
                transaction.add(new WriteCommand.Insert(EVENTS, selectCounters(Expressions.TRUE, ID, N), null), NO_KEY);
            } else {
                assertThat(readOverlaidRows(transaction, COUNTERS))
                        .containsExactlyInAnyOrder(List.of(0L, 1L), List.of(1L, 0L));
            }
            gateway.execute(createInsert(COUNTERS, null, 0, 5), NO_KEY);
            assertFails(SqlState.SERIALIZATION_FAILURE, () -> transaction.commit(0));
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 5L, 1L, 0L));
        assertThat(cluster.readRows(EVENTS)).isEmpty();
    }

    @Test
    void anUpsertOfWholeRowsConflictsOnceReplaysAreForbidden() {
        Expression excluded = new Expression.ColumnReference(3, DataType.BIGINT);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.forbidReplay();
            transaction.add(
                    createInsert(COUNTERS, new ConflictAction.DoUpdate(null, List.of(ID, excluded)), 0, 1), NO_KEY);
            gateway.execute(createInsert(COUNTERS, null, 0, 5), NO_KEY);
            assertFails(SqlState.SERIALIZATION_FAILURE, () -> transaction.commit(0));
        }
    }
}
