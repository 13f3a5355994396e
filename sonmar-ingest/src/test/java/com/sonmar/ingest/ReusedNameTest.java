package com.sonmar.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.WriteLock;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.IdempotentPart;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends beside another session's DDL that reuses the name of their table or column. */
class ReusedNameTest extends WriteFixture {
    private static final int ROW_COUNT = 100;
    private static final WriteOptions WITH_UNIQUE_KEY = new WriteOptions("UTC", "sonmar-unique:key");
    private static final TableDefinition ROTATED = EVENTS.withIdentity(EVENTS.id(), "rotated");
    private static final TableDefinition REPLACEMENT = EVENTS.withIdentity(4, "events");
    private static final TableDefinition SWAPPED = EVENTS.withColumns(List.of(
            COLUMNS.getFirst(),
            new Column(2, "old_n", DataType.BIGINT, true),
            new Column(3, "n", DataType.BIGINT, true)));

    /** The catalog version before the rotation. */
    private Catalog previousCatalog = cluster.resolveFreshCut().getCatalog();

    private final LogWriteService writer = new LogWriteService(
            cluster,
            Reflection.newProxy(CatalogStore.class, (_, _, _) -> previousCatalog),
            cluster,
            cluster,
            new Settings(Map.of()));

    @AfterEach
    void stopWriter() {
        writer.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void storesNoFurtherPartInTheRenamedTable(int storedPartCount) {
        rotateAfterParts(storedPartCount);
        assertFails(SqlState.OBJECT_IN_USE, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY));
        assertThat(cluster.readRows(EVENTS)).hasSizeBetween(1, ROW_COUNT - 1);
    }

    @Test
    void failsARetryThatTheRotationOvertakesPermanently() {
        interruptLoad();
        int storedRowCount = cluster.readRows(EVENTS).size();
        rotateAfterParts(0);
        assertFails(SqlState.OBJECT_IN_USE, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY));
        assertThat(cluster.readRows(EVENTS)).hasSize(storedRowCount);
    }

    @Test
    void failsAPartlyStoredWritePermanentlyIfItsTableIsDroppedAndReplaced() {
        setTablesAfterParts(1, REPLACEMENT);
        assertFails(SqlState.OBJECT_IN_USE, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY));
    }

    @Test
    void failsAPartlyStoredWritePermanentlyAfterAColumnSwap() {
        setTablesAfterParts(1, SWAPPED);
        assertFails(SqlState.OBJECT_IN_USE, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY));
    }

    @Test
    void aRetryFillsNoFormerColumnThatTheSwapHasRead() {
        interruptLoad();
        previousCatalog =
                previousCatalog.withEdits(9, 9, List.of(CatalogEdit.forObject(new WriteLock(9, EVENTS.id(), false))));
        cluster.setTables(SWAPPED);
        cluster.appendHandler = cluster.log::append;
        assertFails(SqlState.OBJECT_IN_USE, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY));
    }

    @Test
    void failsATransactionPermanentlyIfAnEarlierTableIsRotated() {
        TableDefinition lines = EVENTS.withIdentity(5, "lines");
        cluster.setTables(EVENTS, lines);
        cluster.appendHandler = request -> {
            if (request.tableId() == lines.id()) {
                cluster.setTables(
                        ROTATED, REPLACEMENT, lines.withIdentity(5, "old_lines"), lines.withIdentity(6, "lines"));
            }
            return cluster.log.append(request);
        };
        try (WriteTransaction transaction = writer.beginTransaction()) {
            transaction.add(createLoad(EVENTS, 1), WITH_KEY);
            transaction.add(createLoad(lines, 1), WITH_KEY);
            assertFails(SqlState.OBJECT_IN_USE, transaction::commit);
        }
    }

    @Test
    void refusesAWriteWithoutAStoredPart() {
        rotateAfterParts(0);
        assertFails(SqlState.SERIALIZATION_FAILURE, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY));
        assertThat(cluster.readRows(EVENTS)).isEmpty();
    }

    @Test
    void failsAPartlyStoredWritePermanentlyIfTheSwapHasReadItsTable() {
        previousCatalog =
                previousCatalog.withEdits(9, 9, List.of(CatalogEdit.forObject(new WriteLock(9, EVENTS.id(), false))));
        rotateAfterParts(1);
        assertFails(SqlState.OBJECT_IN_USE, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY));
    }

    @Test
    void aUniqueKeyStoresItsRemainingPartsInTheReplacement() {
        rotateAfterParts(1);
        assertFails(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_UNIQUE_KEY));
        assertThat(writer.execute(createLoad(REPLACEMENT, ROW_COUNT), WITH_UNIQUE_KEY))
                .isEqualTo(ROW_COUNT);
        assertThat(cluster.readRows(REPLACEMENT))
                .hasSize(ROW_COUNT - cluster.readRows(EVENTS).size())
                .doesNotContainAnyElementsOf(cluster.readRows(EVENTS));
    }

    @Test
    void aUniqueKeyStoresNoPartInAReplacementWithOtherBuckets() {
        TableDefinition replacement = new TableDefinition(4, "events", COLUMNS, List.of(), 1, List.of(0), null);
        setTablesAfterParts(1, replacement);
        assertFails(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_UNIQUE_KEY));
        assertFails(SqlState.OBJECT_IN_USE, () -> writer.execute(createLoad(replacement, ROW_COUNT), WITH_UNIQUE_KEY));
        assertThat(cluster.readRows(replacement)).isEmpty();
    }

    @Test
    void anUnwrittenUniqueKeyIsRetriedIfItsTableIsDroppedAndReplaced() {
        setTablesAfterParts(0, REPLACEMENT);
        assertFails(
                SqlState.SERIALIZATION_FAILURE, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_UNIQUE_KEY));
    }

    @Test
    void aStreamFollowsItsTable() {
        rotateAfterParts(0);
        appendStreamRow();
        assertThat(cluster.readRows(EVENTS)).hasSize(1);
    }

    @Test
    void aStreamDoesNotFollowAReplacedColumn() {
        cluster.setTables(SWAPPED);
        assertFails(SqlState.SERIALIZATION_FAILURE, this::appendStreamRow);
        assertThat(cluster.readRows(EVENTS)).isEmpty();
    }

    private void appendStreamRow() {
        writer.appendStreamBatch(
                EVENTS,
                List.of(new InputRows(Batch.of(LongVector.of(1), LongVector.of(10)), null)),
                IdempotentPart.ofStream("stream", 1),
                Set.of(),
                _ -> {});
    }

    private void interruptLoad() {
        cluster.appendHandler = request -> request.shard() == 0 ? cluster.log.append(request) : refuseAppend();
        assertFails(
                SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY));
    }

    private void rotateAfterParts(int storedPartCount) {
        setTablesAfterParts(storedPartCount, ROTATED, REPLACEMENT);
    }

    private void setTablesAfterParts(int storedPartCount, TableDefinition... tables) {
        AtomicInteger appendCount = new AtomicInteger();
        cluster.appendHandler = request -> {
            if (appendCount.getAndIncrement() == storedPartCount) {
                cluster.setTables(tables);
            }
            return cluster.log.append(request);
        };
    }
}
