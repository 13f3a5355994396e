package com.sonmar.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.IdempotentPart;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StreamFenceTest extends WriteFixture {
    @Test
    void aBatchIsNotResentAtACatalogVersionThatItsStreamRefuses() {
        appendBatch(1, Long.MAX_VALUE);
        long lastVersion = cluster.getCatalog().getVersion();
        cluster.setTables(EVENTS);

        assertFails(SqlState.UNDEFINED_OBJECT, () -> appendBatch(2, lastVersion));

        assertThat(cluster.readRows(EVENTS)).hasSize(1);
    }

    private void appendBatch(long sequence, long maxCatalogVersion) {
        ((LogWriteService) gateway)
                .appendStreamBatch(
                        EVENTS,
                        List.of(new InputRows(Batch.of(LongVector.of(sequence), LongVector.of(0)), null)),
                        IdempotentPart.ofStream("stream", sequence),
                        Set.of(),
                        version -> {
                            if (version > maxCatalogVersion) {
                                throw SqlState.UNDEFINED_OBJECT.toException("the stream was dropped");
                            }
                        });
    }
}
