package com.sonmar.testing.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.maintenance.TaskNames;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.metadata.TableEntry;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An erasure and the table's tiering task both finish, although each commits during every attempt of the other. */
class ErasureRebaseTest extends TwoSessionFixture {
    private static final int DAY_COUNT = 3;

    @BeforeEach
    void createEvents() throws SQLException {
        first.execute("""
                DROP TABLE IF EXISTS events;
                CREATE TABLE events (customer int, at timestamptz) WITH (time_column = 'at', buckets = 1);
                INSERT INTO events SELECT customer, timestamptz '2024-01-01 12:00+00' + day * interval '1 year'
                FROM generate_series(1, 6) customer, generate_series(1, %d) day""".formatted(DAY_COUNT));
        first.execute("CALL sonmar.tier('events')");
    }

    @AfterEach
    void removeListener() {
        database.setUploadListener(_ -> {});
    }

    @Test
    void erasureUploadsEachDeletionVectorOnceBesideRounds() throws SQLException {
        TableEntry table = database.readHead("events");
        int fileCount =
                database.archive.loadSnapshot(table).planFiles(ScanBounds.ALL).size();
        String priorityTask = TaskNames.getCommitTask(table.definition().id());
        AtomicInteger vectorCount = new AtomicInteger();
        AtomicInteger roundCount = new AtomicInteger();
        database.setUploadListener(path -> {
            if (path.endsWith(".puffin")) {
                vectorCount.incrementAndGet();
            } else if (path.endsWith(".erasures.json")
                    && database.node
                            .metadata()
                            .getTaskLeases()
                            .findHolder(priorityTask)
                            .isEmpty()) {
                database.execute("INSERT INTO events VALUES (0, now())");
                database.execute("CALL sonmar.tier('events')");
                roundCount.incrementAndGet();
            }
        });

        assertThat(first.execute("DELETE FROM events WHERE customer = 1")).isEqualTo(DAY_COUNT);

        assertThat(roundCount).hasValue(1);
        assertThat(vectorCount).hasValue(fileCount);
        assertRows("(SELECT customer, count(*) FROM events GROUP BY 1) e", "0:1 2:3 3:3 4:3 5:3 6:3");
    }

    @Test
    void purgeCarriesLaterErasuresOverToItsFiles() throws SQLException {
        first.execute("INSERT INTO events SELECT customer, now() FROM generate_series(1, 100) customer");
        first.execute("DELETE FROM events WHERE customer = 1");
        AtomicInteger lastCustomer = new AtomicInteger(1);
        AtomicBoolean isErasing = new AtomicBoolean();
        String priorityTask =
                TaskNames.getCommitTask(database.readHead("events").definition().id());
        database.setUploadListener(path -> {
            if (path.endsWith(".list.avro")
                    && lastCustomer.get() < 100
                    && database.node
                            .metadata()
                            .getTaskLeases()
                            .findHolder(priorityTask)
                            .isEmpty()
                    && isErasing.compareAndSet(false, true)) {
                database.execute("DELETE FROM events WHERE customer = " + lastCustomer.incrementAndGet());
                isErasing.set(false);
            }
        });

        first.execute("CALL sonmar.compact('events')");

        assertThat(lastCustomer.get()).as("the last erased customer").isBetween(2, 30);
        assertRows(
                "(SELECT min(customer), count(DISTINCT customer) FROM events) e",
                (lastCustomer.get() + 1) + ":" + (100 - lastCustomer.get()));
        assertThat(
                        first.queryValue(
                                "SELECT purged_at FROM sonmar.erasures WHERE table_name = 'events' ORDER BY erasure_id LIMIT 1"))
                .isNotNull();
    }
}
