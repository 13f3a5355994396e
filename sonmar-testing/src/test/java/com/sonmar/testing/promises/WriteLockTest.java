package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.WriteLocks;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lock of a gateway that has failed during a commit. */
class WriteLockTest extends TwoSessionFixture {
    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO source VALUES (1, 11)", "UPDATE source SET n = n + 1"})
    void writerRemovesAnAbandonedLockBeforeItAppends(String write) throws SQLException {
        first.execute("INSERT INTO source VALUES (1, 10)");
        CatalogStore store = database.node.metadata().getCatalogStore();
        long tableId = database.readHead("source").definition().id();
        database.log
                .writeBarrier(new WriteLocks(store).addLocks(List.of(tableId)).getContentVersion())
                .join();

        first.execute("INSERT INTO target SELECT * FROM source");
        assertThat(store.readLatest().isWriteLocked(tableId)).isTrue();
        first.execute(write);
        assertThat(store.readLatest().getWriteLocks()).isEmpty();
        assertRows("source", "1:11");
    }
}
