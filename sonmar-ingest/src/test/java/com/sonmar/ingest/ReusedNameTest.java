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
    void completesAPartlyStoredWriteInTheRenamedTable(int storedPartCount) {
        rotateAfterParts(storedPartCount);
        assertThat(writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY)).isEqualTo(ROW_COUNT);
        assertThat(cluster.readRows(EVENTS)).hasSize(ROW_COUNT);
    }

    @Test
    void completesARetryThatTheRotationOvertakes() {
        cluster.appendHandler = request -> request.shard() == 0 ? cluster.log.append(request) : refuseAppend();
        assertFails(
                SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY));
        rotateAfterParts(0);
        writer.execute(createLoad(EVENTS, ROW_COUNT), WITH_KEY);
        assertThat(cluster.readRows(EVENTS)).hasSize(ROW_COUNT);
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
    void aStreamFollowsItsTable() {
        rotateAfterParts(0);
        appendStreamRow();
        assertThat(cluster.readRows(EVENTS)).hasSize(1);
    }

    @Test
    void aStreamDoesNotFollowAReplacedColumn() {
        List<Column> columns = List.of(
                COLUMNS.getFirst(),
                new Column(2, "old_n", DataType.BIGINT, true),
                new Column(3, "n", DataType.BIGINT, true));
        cluster.setTables(new TableDefinition(EVENTS.id(), "events", columns, List.of(), 64, List.of(0), null));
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

    private void rotateAfterParts(int storedPartCount) {
        AtomicInteger appendCount = new AtomicInteger();
        cluster.appendHandler = request -> {
            if (appendCount.getAndIncrement() == storedPartCount) {
                cluster.setTables(EVENTS.withIdentity(EVENTS.id(), "rotated"), EVENTS.withIdentity(4, "events"));
            }
            return cluster.log.append(request);
        };
    }
}
