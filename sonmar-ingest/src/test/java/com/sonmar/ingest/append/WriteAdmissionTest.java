package com.sonmar.ingest.append;

import static com.sonmar.ingest.append.WriteAdmission.MIN_QUEUE_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteFixture;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.format.InputFormat;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WriteAdmissionTest extends WriteFixture {
    private static final int WINDOW_WRITE_COUNT = 8;

    private static final List<TableDefinition> WINDOW_TABLES = LongStream.range(10, 10 + WINDOW_WRITE_COUNT)
            .mapToObj(id -> UNBUCKETED.withIdentity(id, "table" + id))
            .toList();
    private final Settings settings =
            new Settings(Map.of("ingest.cores", "1", "ingest.max-in-flight-size", "64KiB", "ingest.memory", "64KiB"));
    private final LogWriteService limited = new LogWriteService(cluster.client, cluster, cluster, settings);
    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private final CompletableFuture<Void> resumed = new CompletableFuture<>();
    private final AtomicInteger commitCount = new AtomicInteger();
    private final List<Future<Long>> results = new ArrayList<>();

    @AfterEach
    void stopClients() {
        resumed.complete(null);
        clients.shutdownNow();
        limited.close();
    }

    @Test
    void aStalledLogQueuesStatementsAndRefusesExcessLoadsUntilItResumes() throws Exception {
        fillWindow();
        startWrite(createInsert(UNBUCKETED, null, 1, 1));
        waitUntilQueued(1);
        startLoads(MIN_QUEUE_LIMIT - 1, 1);
        waitUntilQueued(MIN_QUEUE_LIMIT);

        assertFails(SqlState.INSUFFICIENT_RESOURCES, () -> limited.execute(createLoad(UNBUCKETED, 5), WITH_KEY))
                .hasMessageContaining("ingest.max-queue-delay");
        startWrite(createInsert(UNBUCKETED, null, 1, 1));
        waitUntilQueued(MIN_QUEUE_LIMIT + 1);
        assertThat(commitCount).hasValue(WINDOW_WRITE_COUNT);

        resumed.complete(null);
        for (Future<Long> result : results) {
            assertThat(result.get()).isEqualTo(1);
        }
        assertThat(executeWrite(limited, createLoad(UNBUCKETED, 2), WITH_KEY)).isEqualTo(2);
        assertThat(cluster.readRows(UNBUCKETED)).hasSize(results.size() - WINDOW_WRITE_COUNT + 2);
    }

    @Test
    void oneTablesExcessLoadsDoNotCauseAnothersRefusal() throws Exception {
        fillWindow();
        startWrite(createInsert(UNBUCKETED, null, 1, 1));
        waitUntilQueued(1);
        startLoads(MIN_QUEUE_LIMIT - 1, 1);
        waitUntilQueued(MIN_QUEUE_LIMIT);

        startWrite(createLoad(EVENTS, 7));
        await().until(() -> results.getLast().isDone() || limited.getQueuedCount() > MIN_QUEUE_LIMIT);
        resumed.complete(null);
        assertThat(results.getLast().get()).isEqualTo(7);
    }

    @Test
    void aCanceledWriteLeavesTheQueueWithoutWriting() {
        fillWindow();
        startWrite(createInsert(UNBUCKETED, null, 1, 1));
        waitUntilQueued(1);
        results.getLast().cancel(true);
        waitUntilQueued(0);
        resumed.complete(null);
        clients.close();
        assertThat(cluster.readRows(UNBUCKETED)).isEmpty();
    }

    @Test
    void aStalledClientAndAnOpenTransactionHoldNoCore() {
        CompletableFuture<Void> readStarted = new CompletableFuture<>();
        InputStream stalledInput = new InputStream() {
            @Override
            public int read() {
                readStarted.complete(null);
                resumed.join();
                return -1;
            }

            @Override
            public int read(byte[] target, int offset, int length) {
                return read();
            }
        };
        startWrite(new WriteCommand.Load(UNBUCKETED, new InputFormat.JsonLines(), stalledInput));
        readStarted.join();
        try (WriteTransaction open = limited.beginTransaction()) {
            open.add(createLoad(UNBUCKETED, 1), NO_KEY);
            assertThat(executeWrite(limited, createLoad(UNBUCKETED, 3), NO_KEY)).isEqualTo(3);
        }
    }

    @Test
    void loadsThatWaitForMemoryCountAsQueued() {
        try (WriteTransaction large = limited.beginTransaction()) {
            large.add(createLoad(UNBUCKETED, 3000), NO_KEY);
            startLoads(MIN_QUEUE_LIMIT, 3000);
            waitUntilQueued(MIN_QUEUE_LIMIT);
            await().untilAsserted(() -> assertThat(
                            clients.submit(() -> limited.execute(createLoad(UNBUCKETED, 3000), NO_KEY)))
                    .failsWithin(1, TimeUnit.SECONDS)
                    .withThrowableThat()
                    .withMessageContaining("overloaded"));
        }
        clients.close();
        assertThat(results).extracting(Future::resultNow).containsOnly(3000L);
    }

    @Test
    void theQueueLimitFollowsTheRecentThroughput() {
        AtomicLong nanos = new AtomicLong();
        WriteAdmission admission = new WriteAdmission(settings, nanos::get);
        int startedCount = 2 * MIN_QUEUE_LIMIT;
        try (WriteAdmission.Permit running = admission.createPermit()) {
            for (int count = 0; count < startedCount; count++) {
                running.acquireCore(1, true);
            }
            for (int count = 1; count < startedCount; count++) {
                clients.execute(() -> {
                    try (WriteAdmission.Permit permit = admission.createPermit()) {
                        permit.acquireCore(1, true);
                    }
                });
            }
            await().until(() -> admission.getQueuedCount() == startedCount - 1);
            nanos.set(TimeUnit.SECONDS.toNanos(1));
            assertFails(
                    SqlState.INSUFFICIENT_RESOURCES,
                    () -> admission.createPermit().acquireCore(1, true));
        }
        clients.close();
    }

    @Test
    void tablesTakeTurns() {
        WriteAdmission admission = new WriteAdmission(settings, System::nanoTime);
        List<Long> startedTableIds = new ArrayList<>();
        try (WriteAdmission.Permit running = admission.createPermit()) {
            running.acquireCore(1, true);
            for (long tableId : List.of(1L, 1L, 1L, 2L)) {
                int expectedCount = admission.getQueuedCount() + 1;
                clients.execute(() -> {
                    try (WriteAdmission.Permit permit = admission.createPermit()) {
                        permit.acquireCore(tableId, true);
                        startedTableIds.add(tableId);
                    }
                });
                await().until(() -> admission.getQueuedCount() == expectedCount);
            }
        }
        clients.close();
        assertThat(startedTableIds).containsExactly(1L, 2L, 1L, 1L);
    }

    private void fillWindow() {
        cluster.setTables(Stream.concat(Stream.of(EVENTS, UNBUCKETED), WINDOW_TABLES.stream())
                .toArray(TableDefinition[]::new));
        cluster.resolveFreshCut();
        cluster.commitHandler = request -> {
            commitCount.incrementAndGet();
            return resumed.thenCompose(_ -> cluster.log.commit(request));
        };
        // Each table has its own groups, so every write sends its own request.
        for (TableDefinition table : WINDOW_TABLES) {
            startWrite(createLoad(table, 1));
        }
        await().until(() -> commitCount.get() == WINDOW_WRITE_COUNT);
    }

    private void startLoads(int loadCount, int rowCount) {
        for (int count = 0; count < loadCount; count++) {
            startWrite(createLoad(UNBUCKETED, rowCount));
        }
    }

    private void startWrite(WriteCommand command) {
        WriteOptions options = new WriteOptions("UTC", "write-" + results.size());
        results.add(clients.submit(() -> executeWrite(limited, command, options)));
    }

    private void waitUntilQueued(int expectedCount) {
        await().until(() -> limited.getQueuedCount() == expectedCount);
    }
}
