package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A transaction beside the reload of a keyed table wholly precedes it, wholly follows it, or fails. */
class KeyedReloadTest extends TwoSessionFixture {
    @Test
    void transactionThatHasSkippedAStoredKeyFailsAfterAReload() throws SQLException {
        second.execute("INSERT INTO target VALUES (9, 90)");
        second.execute(
                "BEGIN; INSERT INTO target VALUES (9, 1) ON CONFLICT DO NOTHING; INSERT INTO target VALUES (19, 90)");
        first.execute("TRUNCATE target; INSERT INTO target VALUES (1, 10)");

        second.assertFails("40001", "COMMIT");
        assertRows("target", "1:10");
    }

    /** Some of the writer's statements fall between the cut of a TRUNCATE and its barrier. The load has only their positive keys. */
    @Test
    void keepsOrRemovesEachConcurrentStatementWhole() throws Exception {
        for (int round = 0; round < 10; round++) {
            AtomicBoolean isStopped = new AtomicBoolean();
            FutureTask<Integer> writer = new FutureTask<>(() -> {
                int id = 1;
                for (; id <= 2000 && !isStopped.get(); id++) {
                    second.execute("INSERT INTO target VALUES (%d, 1), (%d, 1)".formatted(id, -id));
                }
                return id;
            });
            first.execute("TRUNCATE target");
            Thread.startVirtualThread(writer);
            first.execute("SELECT pg_sleep(0.05)");

            first.execute("BEGIN; TRUNCATE target; INSERT INTO target SELECT generate_series(1, 2000), 0; COMMIT");
            isStopped.set(true);
            writer.get();

            assertThat(first.queryValue("SELECT coalesce(sum(id), 0) FROM target WHERE n = 1"))
                    .isEqualTo("0");
        }
    }
}
