package com.sonmar.ingest.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteFixture;
import com.sonmar.ingest.WriteService;
import com.sonmar.ingest.WriteTransaction;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that read the rows of their transaction's earlier writes, which a concurrent write or a retry then invalidates. */
class BufferedDependencyTest extends WriteFixture {
    private static final WriteCommand INCREMENT = createIncrement(createEquality(ID, 0));
    private static final WriteCommand DELETE = new WriteCommand.Delete(COUNTERS, selectCounters(Expressions.TRUE, ID));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchDoesNotReviveARowThatIsDeletedBetweenItsUpdates(boolean writesOtherTable) {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        try (WriteTransaction batch = gateway.beginTransaction()) {
            batch.add(INCREMENT, NO_KEY);
            gateway.execute(DELETE, NO_KEY);
            if (writesOtherTable) {
                batch.add(createInsert(EVENTS, null, 0, 0), NO_KEY);
            }
            batch.add(INCREMENT, NO_KEY);
            assertThat(batch.commit(0).rowCounts()).isEqualTo(writesOtherTable ? List.of(0L, 1L, 0L) : List.of(0L, 0L));
        }
        assertThat(readCounters()).isEmpty();
    }

    @Test
    void retryDoesNotBuildOnTheRowOfADeduplicatedInsert() {
        for (int attempt = 0; attempt < 2; attempt++) {
            try (WriteTransaction transaction = gateway.beginTransaction()) {
                transaction.add(createInsert(COUNTERS, null, 0, 0), WITH_KEY);
                transaction.add(INCREMENT, NO_KEY);
                transaction.commit(Integer.MAX_VALUE);
            }
            assertThat(readCounters()).isEqualTo(Map.of(0L, attempt == 0 ? 1L : 100L));
            gateway.execute(createInsert(COUNTERS, null, 0, 100), NO_KEY);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitFailsWholeIfAStatementThatMatchedNothingWouldNowMatch(boolean writesOtherTable) {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(INCREMENT, NO_KEY);
            if (writesOtherTable) {
                transaction.add(createInsert(EVENTS, null, 0, 0), NO_KEY);
            }
            assertThat(transaction.add(createIncrement(createEquality(N, 2)), NO_KEY))
                    .isZero();
            gateway.execute(INCREMENT, NO_KEY);
            assertFails(SqlState.SERIALIZATION_FAILURE, () -> transaction.commit(Integer.MAX_VALUE));
        }
        assertThat(readCounters()).isEqualTo(Map.of(0L, 1L));
        assertThat(cluster.readRows(EVENTS)).isEmpty();
    }

    @Test
    void rollbackToASavepointReleasesTheMemoryOfRowsAndOfTheirIndex() {
        Map<String, String> settings =
                Map.of("ingest.max-request-size", "8MiB", "ingest.memory", "1MiB", "ingest.memory-timeout", "1s");
        try (WriteService limited = startGateway(settings);
                WriteTransaction transaction = limited.beginTransaction()) {
            transaction.add(createInsert(COUNTERS, null, -1, 0), NO_KEY);
            int savepoint = transaction.createSavepoint();
            for (int round = 0; round < 20; round++) {
                transaction.add(createLoad(COUNTERS, 10_000), NO_KEY);
                assertThat(transaction.add(INCREMENT, NO_KEY)).isOne();
                transaction.rollBackTo(savepoint);
            }
            assertThat(executeWrite(limited, createLoad(EVENTS, 100_000), NO_KEY))
                    .isEqualTo(100_000);
            transaction.commit(Integer.MAX_VALUE);
        }
        assertThat(readCounters()).isEqualTo(Map.of(-1L, 0L));
    }

    /** Objects for each cell would take several times as much, outside the accounted memory. */
    @Test
    void updateReadsBufferedRowsAsVectors() {
        int rowCount = 50_000;
        List<Column> columns = IntStream.rangeClosed(1, 50)
                .mapToObj(id -> new Column(id, id == 1 ? "id" : id == 2 ? "n" : "c" + id, DataType.BIGINT, id > 1))
                .toList();
        TableDefinition table = new TableDefinition(4, "wide", columns, List.of(0), 64, List.of(0), null);
        cluster.setTables(table);
        PlanNode source = new PlanNode.Filter(
                new PlanNode.Scan(
                        table, IntStream.range(0, columns.size()).boxed().toList()),
                Expressions.compare("<", ID, createConstant(10)));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createLoad(table, rowCount), NO_KEY);
            transaction.add(new WriteCommand.Update(table, source), NO_KEY);
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            assertThat(transaction.add(new WriteCommand.Update(table, source), NO_KEY))
                    .isEqualTo(10);
            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                    .isLessThan(32L * rowCount * columns.size());
        }
    }
}
