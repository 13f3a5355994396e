package com.sonmar.ingest.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.FakeCluster;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteFixture;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.LogRegister;
import com.sonmar.metadata.CatalogEdit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes beside their own transaction's DDL, and beside that of other sessions. */
class WriteWithDdlTest extends WriteFixture {
    private static final TableDefinition EXTENDED =
            COUNTERS.withColumns(List.of(COLUMNS.get(0), COLUMNS.get(1), new Column(3, "copy", DataType.BIGINT, true)));

    static Stream<List<TableDefinition>> listInvalidatingChanges() {
        return Stream.of(
                List.of(COUNTERS.withIdentity(1, "former"), COUNTERS.withIdentity(9, "counters")),
                List.of(COUNTERS.withIdentity(9, "counters")),
                List.of(COUNTERS.withColumns(COLUMNS.subList(0, 1))),
                List.of(COUNTERS.withColumns(List.of(
                        COLUMNS.get(0),
                        COLUMNS.get(1).withName("former"),
                        new Column(3, "n", DataType.BIGINT, true)))));
    }

    @ParameterizedTest
    @MethodSource("listInvalidatingChanges")
    void aConcurrentSwapFailsTheWholeWrite(List<TableDefinition> tables) {
        runBeforeNextCommit(() -> cluster.setTables(tables.toArray(TableDefinition[]::new)));
        assertFails(SqlState.SERIALIZATION_FAILURE, () -> gateway.execute(createLoad(COUNTERS, 100), WITH_KEY));
        assertThat(cluster.listEntryRowCounts(COUNTERS)).isEmpty();
    }

    @Test
    void stagedPartsAreResentAfterAnAddedColumnAndStagedAgainAfterTheyExpire() {
        runBeforeNextCommit(() -> cluster.setTables(EXTENDED));
        gateway.execute(createLoad(COUNTERS, 10_000), NO_KEY);
        assertThat(cluster.calls.count("stageParts")).isOne();
        runBeforeNextCommit(cluster.log::expireStagedParts);
        gateway.execute(createLoad(EXTENDED, 20_000), NO_KEY);
        assertThat(cluster.readRows(EXTENDED)).hasSize(20_000);
    }

    @Test
    void aSourceThatIsReplacedAfterThePlanFailsTheCopy() {
        WriteCommand copy = new WriteCommand.Insert(EVENTS, new PlanNode.Scan(COUNTERS, List.of(0, 1)), null);
        cluster.setTables(EVENTS, COUNTERS.withIdentity(9, "counters"));
        assertFails(SqlState.SERIALIZATION_FAILURE, () -> gateway.execute(copy, NO_KEY));
    }

    @Test
    void aConcurrentTruncateFailsAnUpdate() {
        gateway.execute(createLoad(COUNTERS, 2), NO_KEY);
        runBeforeNextCommit(() -> cluster.setTables(COUNTERS.withTruncateVersion(cluster.getNextVersion())));
        assertFails(SqlState.SERIALIZATION_FAILURE, () -> gateway.execute(createIncrement(Expressions.TRUE), NO_KEY));
        assertThat(readCounters()).isEmpty();
    }

    @Test
    void anUpdateOfAnAddedColumnSeesStoredBufferedAndConcurrentRows() {
        gateway.execute(createInsert(COUNTERS, null, 1, 10, 2, 20), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createInsert(COUNTERS, null, 3, 30), NO_KEY);
            transaction.alterTable(COUNTERS);
            PlanNode source = new PlanNode.Project(new PlanNode.Scan(EXTENDED, List.of(0, 1, 2)), List.of(ID, N, N));
            assertThat(transaction.add(new WriteCommand.Update(EXTENDED, source), NO_KEY))
                    .isEqualTo(3);
            gateway.execute(createInsert(COUNTERS, null, 2, 21), NO_KEY);
            transaction.setSchemaChange(_ -> List.of(CatalogEdit.forTable(FakeCluster.createEntry(EXTENDED))));
            transaction.commit(2);
        }
        assertThat(cluster.readRows(EXTENDED))
                .containsExactlyInAnyOrder(List.of(1L, 10L, 10L), List.of(2L, 21L, 21L), List.of(3L, 30L, 30L));
    }

    @Test
    void aRollbackRestoresTheWritesThatATruncateHasDiscarded() {
        gateway.execute(createInsert(COUNTERS, null, 1, 10), NO_KEY);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.add(createInsert(COUNTERS, null, 2, 20), NO_KEY);
            int savepoint = transaction.createSavepoint();
            transaction.clearTable(COUNTERS);
            transaction.add(createInsert(COUNTERS, null, 3, 30), NO_KEY);
            assertThat(transaction.add(createIncrement(Expressions.TRUE), NO_KEY))
                    .isOne();
            assertThat(readOverlaidRows(transaction, COUNTERS)).containsExactly(List.of(3L, 31L));
            transaction.rollBackTo(savepoint);
            assertThat(transaction.commit(1).rowCounts()).containsExactly(1L);
        }
        assertThat(readCounters()).isEqualTo(Map.of(1L, 10L, 2L, 20L));
    }

    @Test
    void aFailedLoadTruncatesNothing() {
        gateway.execute(createLoad(EVENTS, 5), NO_KEY);
        TableDefinition truncated = EVENTS.withTruncateVersion(cluster.getNextVersion());
        cluster.stageHandler = part -> part.shard() == 0 ? refusePart() : cluster.log.stagePart(part);
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            transaction.clearTable(EVENTS);
            transaction.add(createLoad(truncated, 100), NO_KEY);
            transaction.setSchemaChange(_ -> List.of(CatalogEdit.forTable(FakeCluster.createEntry(truncated))));
            assertFails(SqlState.DISK_FULL, () -> transaction.commit(0));
        }
        assertThat(cluster.readRows(EVENTS)).hasSize(5);
    }

    @Test
    void rowsAndARegisterCommitTogetherUnlessTheCatalogCheckFails() {
        commitBatch(1, Long.MAX_VALUE);
        assertFails(SqlState.SERIALIZATION_FAILURE, () -> commitBatch(1, Long.MAX_VALUE));
        long lastVersion = cluster.getCatalog().getVersion();
        cluster.setTables(EVENTS);
        assertFails(SqlState.UNDEFINED_OBJECT, () -> commitBatch(2, lastVersion));
        assertThat(cluster.readRows(EVENTS)).hasSize(1);
        assertThat(cluster.log.readRegister("stream").join())
                .map(LogRegister::version)
                .hasValue(1L);
    }

    private void commitBatch(long sequence, long maxCatalogVersion) {
        try (WriteTransaction transaction = gateway.beginTransaction()) {
            InputRows rows = new InputRows(Batch.of(LongVector.of(sequence), LongVector.of(0)), null);
            transaction.add(new WriteCommand.Rows(EVENTS, List.of(rows)), NO_KEY);
            transaction.addRegister(new LogRegister("stream", sequence, new byte[0]));
            transaction.addCatalogCheck(catalog -> {
                if (catalog.getVersion() > maxCatalogVersion) {
                    throw SqlState.UNDEFINED_OBJECT.toException("the stream was dropped");
                }
            });
            transaction.commit(0);
        }
    }
}
