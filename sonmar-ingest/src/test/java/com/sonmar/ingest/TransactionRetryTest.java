package com.sonmar.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.expression.Expressions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Retries of transactions in which only some writes have an idempotency key leave the state of one application. */
class TransactionRetryTest extends WriteFixture {
    private static final int OLD_ROW_COUNT = 30;
    private static final int LOADED_ROW_COUNT = 20;
    private static final WriteCommand DELETE_ALL =
            new WriteCommand.Delete(COUNTERS, selectCounters(Expressions.TRUE, ID));
    private static final WriteCommand COPY_ALL =
            new WriteCommand.Insert(EVENTS, selectCounters(Expressions.TRUE, ID, N), null);

    @BeforeEach
    void insertOldRows() {
        gateway.execute(createLoad(COUNTERS, OLD_ROW_COUNT), NO_KEY);
        gateway.execute(createIncrement(Expressions.TRUE), NO_KEY);
    }

    /** Returns the number of appends after which each of two attempts fails. A statement has one append for each shard. */
    static Stream<Arguments> listAppendLimits() {
        List<Integer> limits = List.of(0, 1, 3, 4, 5, 7, 8, 9, 12, Integer.MAX_VALUE);
        return limits.stream().flatMap(first -> limits.stream().map(second -> Arguments.of(first, second)));
    }

    @ParameterizedTest
    @MethodSource("listAppendLimits")
    void reloadKeepsItsRows(int firstLimit, int secondLimit) {
        runAttempts(this::addReload, firstLimit, secondLimit);
        assertThat(readCounters().values()).hasSize(LOADED_ROW_COUNT).containsOnly(0L);
    }

    @ParameterizedTest
    @MethodSource("listAppendLimits")
    void synchronizationKeepsItsRows(int firstLimit, int secondLimit) {
        runAttempts(
                transaction -> {
                    transaction.add(
                            new WriteCommand.Update(COUNTERS, selectCounters(Expressions.TRUE, ID, createConstant(-1))),
                            createOptions("mark", null));
                    addLoad(transaction);
                    transaction.add(
                            new WriteCommand.Delete(COUNTERS, selectCounters(createEquality(N, -1), ID)),
                            createOptions("sweep", null));
                },
                firstLimit,
                secondLimit);
        assertThat(readCounters().values()).hasSize(LOADED_ROW_COUNT).containsOnly(0L);
    }

    @ParameterizedTest
    @MethodSource("listAppendLimits")
    void moveDeletesOnlyTheRowsThatItHasCopied(int firstLimit, int secondLimit) {
        runAttempts(this::addMove, firstLimit, secondLimit);
        gateway.execute(createInsert(COUNTERS, null, 100, 1), NO_KEY);
        commitTransaction(this::addMove);
        assertThat(readCounters()).isEqualTo(Map.of(100L, 1L));
        assertThat(cluster.readRows(EVENTS)).hasSize(OLD_ROW_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listAppendLimits")
    void updateAfterAReloadIsAppliedOnceOrRefused(int firstLimit, int secondLimit) {
        Consumer<WriteTransaction> writes = transaction -> {
            addReload(transaction);
            transaction.add(createIncrement(Expressions.TRUE), createOptions("increment", null));
        };
        SonmarException refusal =
                catchThrowableOfType(SonmarException.class, () -> runAttempts(writes, firstLimit, secondLimit));
        if (refusal == null) {
            assertThat(readCounters().values()).hasSize(LOADED_ROW_COUNT).containsOnly(1L);
        } else {
            assertThat(refusal).hasMessageContaining("may have applied the later update");
            assertThat(firstLimit).isNotEqualTo(Integer.MAX_VALUE);
            assertThat(readCounters().values()).hasSize(LOADED_ROW_COUNT).isSubsetOf(0L, 1L);
        }
    }

    @Test
    void retryOfAReloadKeepsLaterWrites() {
        commitTransaction(this::addReload);
        gateway.execute(createInsert(COUNTERS, null, 1, 50, 100, 50), NO_KEY);
        gateway.execute(new WriteCommand.Delete(COUNTERS, selectCounters(createEquality(ID, 2), ID)), NO_KEY);
        Map<Object, Object> expectedRows = readCounters();
        commitTransaction(this::addReload);
        assertThat(readCounters()).isEqualTo(expectedRows);
    }

    @Test
    void overlappingAttemptDeletesNoRowOfTheOtherOne() {
        runBeforeNextAppend(() -> commitTransaction(this::addReload));
        assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> commitTransaction(this::addReload))
                .hasMessageContaining("at the same time");
        commitTransaction(this::addReload);
        assertThat(readCounters().values()).hasSize(LOADED_ROW_COUNT).containsOnly(0L);
    }

    @Test
    void lateCommitDoesNotInsertOverTheStoredLoad() {
        try (WriteTransaction late = gateway.beginTransaction()) {
            addDefaultsAndLoad(late);
            commitTransaction(this::addDefaultsAndLoad);
            assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, late::commit);
        }
        assertThat(readCounters()).containsEntry(1L, 0L).containsEntry(100L, 7L);
    }

    @Test
    void delayedAppendDoesNotInsertOverTheStoredLoad() {
        runBeforeNextAppend(() -> commitTransaction(this::addDefaultsAndLoad));
        assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> commitTransaction(this::addDefaultsAndLoad));
        assertThat(readCounters()).containsEntry(1L, 0L).containsEntry(100L, 7L);
    }

    @Test
    void earlierStageDoesNotInsertOverTheStoredLoad() {
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            addDefaultsAndLoad(transaction);
            transaction.deferWritesAfter(1);
            runBeforeNextAppend(() -> commitTransaction(this::addDefaultsAndLoad));
            assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> transaction.commitStage(false));
        }
        assertThat(readCounters()).containsEntry(1L, 0L);
    }

    @Test
    void insertBeforeALoadReplacesAConcurrentChange() {
        runBeforeNextAppend(() -> gateway.execute(createInsert(COUNTERS, null, 1, 50, 100, 50), WITH_KEY));
        commitTransaction(this::addDefaultsAndLoad);
        assertThat(readCounters()).containsEntry(1L, 0L).containsEntry(100L, 7L);
    }

    @Test
    void overtakenAttemptDoesNotRepeatTheUpdateAfterItsReload() {
        gateway.execute(DELETE_ALL, NO_KEY);
        Consumer<WriteTransaction> writes = transaction -> {
            addReload(transaction);
            transaction.add(createIncrement(Expressions.TRUE), createOptions("increment", null));
        };
        runBeforeNextAppend(() -> commitTransaction(writes));
        assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> commitTransaction(writes));
        commitTransaction(writes);
        assertThat(readCounters().values()).hasSize(LOADED_ROW_COUNT).containsOnly(1L);
    }

    @Test
    void earlierStageDeletesNoRowThatAnotherAttemptStoresDuringItsAppend() {
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(DELETE_ALL, createOptions("delete", null));
            int savepoint = transaction.createSavepoint();
            addLoad(transaction);
            transaction.deferWritesAfter(savepoint);
            runBeforeNextAppend(() -> commitTransaction(this::addReload));
            assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> transaction.commitStage(false))
                    .hasMessageContaining("at the same time");
        }
        assertThat(readCounters().values()).hasSize(LOADED_ROW_COUNT).containsOnly(0L);
    }

    @Test
    void deferredDeleteIsNotAppendedAfterAnotherAttemptHasStoredItsLoad() {
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            addReload(transaction);
            transaction.deferWritesAfter(0);
            commitTransaction(this::addReload);
            assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> addReload(transaction));
        }
    }

    @Test
    void moveThatAnotherAttemptOvertakesDeletesNoNewerRow() {
        try (WriteTransaction first = gateway.beginTransaction();
                WriteTransaction second = gateway.beginTransaction()) {
            addMove(first);
            gateway.execute(createInsert(COUNTERS, null, 100, 1), NO_KEY);
            addMove(second);
            first.commit();
            assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, second::commit);
        }
        commitTransaction(this::addMove);
        assertThat(readCounters()).isEqualTo(Map.of(100L, 1L));
    }

    @Test
    void retryOfARegisteredDeleteInALaterStageRemovesNoNewerRow() {
        Consumer<WriteTransaction> move = transaction -> {
            transaction.add(COPY_ALL, createOptions("copy", "copy"));
            transaction.add(createInsert(COUNTERS, null, 100, 0), createOptions("insert", "insert"));
            transaction.commitStage(false);
            transaction.add(DELETE_ALL, createOptions("delete", "delete"));
        };
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            move.accept(transaction);
            cluster.appendHandler = _ -> refuseAppend();
            assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, transaction::commit);
        }
        cluster.appendHandler = cluster.log::append;
        gateway.execute(createInsert(COUNTERS, null, 1, 50), NO_KEY);

        try (WriteTransaction transaction = gateway.beginTransaction()) {
            move.accept(transaction);
            assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, transaction::commit);
        }
        assertThat(readCounters()).containsEntry(1L, 50L);
    }

    @Test
    void rollbackOfTheLoadRestoresTheSkippedDelete() {
        commitTransaction(this::addReload);
        commitTransaction(transaction -> {
            transaction.add(DELETE_ALL, createOptions("delete", null));
            int savepoint = transaction.createSavepoint();
            addLoad(transaction);
            transaction.rollBackTo(savepoint);
            assertThat(transaction.add(createIncrement(Expressions.TRUE), NO_KEY))
                    .isZero();
        });
        assertThat(readCounters()).isEmpty();
    }

    @Test
    void anotherDeleteBeforeAStoredLoadIsRefused() {
        commitTransaction(this::addReload);
        assertFails(
                SqlState.FEATURE_NOT_SUPPORTED,
                () -> commitTransaction(transaction -> {
                    transaction.add(DELETE_ALL, createOptions("another delete", null));
                    addLoad(transaction);
                }));
        assertThat(readCounters()).hasSize(LOADED_ROW_COUNT);
    }

    private void addReload(WriteTransaction transaction) {
        transaction.add(DELETE_ALL, createOptions("delete", null));
        addLoad(transaction);
    }

    private void addDefaultsAndLoad(WriteTransaction transaction) {
        transaction.add(createInsert(COUNTERS, null, 1, 7, 100, 7), NO_KEY);
        addLoad(transaction);
    }

    private void addLoad(WriteTransaction transaction) {
        assertThat(transaction.add(createLoad(COUNTERS, LOADED_ROW_COUNT), createOptions("load", "key")))
                .isEqualTo(LOADED_ROW_COUNT);
    }

    private void addMove(WriteTransaction transaction) {
        transaction.add(COPY_ALL, createOptions("copy", "key"));
        transaction.add(DELETE_ALL, createOptions("delete", null));
    }

    /** Runs an attempt for each of {@code appendLimits}, and then two without a fault. */
    private void runAttempts(Consumer<WriteTransaction> writes, int... appendLimits) {
        for (int appendLimit : appendLimits) {
            AtomicInteger appendCount = new AtomicInteger();
            cluster.appendHandler = request ->
                    appendCount.incrementAndGet() > appendLimit ? refuseAppend() : cluster.log.append(request);
            catchThrowableOfType(SonmarException.class, () -> commitTransaction(writes));
        }
        cluster.appendHandler = cluster.log::append;
        commitTransaction(writes);
        commitTransaction(writes);
    }

    private void commitTransaction(Consumer<WriteTransaction> writes) {
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            writes.accept(transaction);
            transaction.commitReportedCounts();
        }
    }
}
