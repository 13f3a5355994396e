package com.sonmar.ingest.append;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.CommitOutcome;
import com.sonmar.ingest.FakeCluster;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteFixture;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteService;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.log.DataEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppendTest extends WriteFixture {
    private static final int SEVERAL_CHUNKS_ROW_COUNT = 700_000;

    @Test
    void writesNothingIfALateRowIsInvalid() {
        String text = "id,n\n" + "1,1\n".repeat(SEVERAL_CHUNKS_ROW_COUNT) + ",2\n";
        assertFails(
                        SqlState.NOT_NULL_VIOLATION,
                        () -> gateway.execute(createLoad(EVENTS, new InputFormat.Csv(), text), NO_KEY))
                .hasMessageContainingAll("row 700001", "\"id\"");
        assertThat(cluster.readRows(EVENTS)).isEmpty();
    }

    @Test
    void keepsRowOrderAcrossTheEntriesOfAShard() {
        // Earlier parts take longer, so they get higher staging indexes.
        AtomicInteger delayMillis = new AtomicInteger(100);
        cluster.stageHandler = part -> CompletableFuture.supplyAsync(
                () -> cluster.log.stagePart(part).join(),
                CompletableFuture.delayedExecutor(delayMillis.addAndGet(-8), TimeUnit.MILLISECONDS));
        String text = IntStream.range(0, SEVERAL_CHUNKS_ROW_COUNT)
                .mapToObj(row -> row % 10 + "," + row + "\n")
                .collect(Collectors.joining("", "id,n\n", ""));
        assertThat(executeWrite(gateway, createLoad(COUNTERS, new InputFormat.Csv(), text), NO_KEY))
                .isEqualTo(SEVERAL_CHUNKS_ROW_COUNT);
        assertThat(IntStream.range(0, FakeCluster.SHARD_COUNT)
                        .map(shard -> cluster.readEntries(COUNTERS, shard).size())
                        .max())
                .hasValue(3);
        assertThat(readCounters())
                .hasSize(10)
                .allSatisfy((id, n) -> assertThat(n).isEqualTo((long) id + SEVERAL_CHUNKS_ROW_COUNT - 10));
    }

    @Test
    void deletesByOperationFieldOnKeyedTablesOnly() {
        String text = "{\"id\":1,\"n\":1}\n{\"id\":2,\"n\":2}\n{\"id\":1,\"n\":9,\"_op\":\"delete\"}";
        gateway.execute(createLoad(COUNTERS, new InputFormat.JsonLines(), text), NO_KEY);
        assertThat(readCounters()).isEqualTo(Map.of(2L, 2L));
        assertFails(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        () -> gateway.execute(createLoad(EVENTS, new InputFormat.JsonLines(), text), NO_KEY))
                .hasMessageContaining("row 3");
    }

    @Test
    void retryKeepsTheFirstAttemptsTime() {
        TableDefinition table = new TableDefinition(
                9, "times", List.of(new Column(1, "at", DataType.TIMESTAMPTZ, false)), List.of(), 64, List.of(0), null);
        cluster.setTables(table);
        WriteCommand insert = new WriteCommand.Insert(
                table,
                new PlanNode.Values(
                        table.getColumnTypes(),
                        List.of(List.of(Expressions.cast(
                                new Expression.Constant(new Value(DataType.UNKNOWN, ByteString.ofUtf8("now"))),
                                DataType.TIMESTAMPTZ)))),
                null);
        cluster.oldCutsExpired = true;
        for (int attempt = 0; attempt < 10; attempt++) {
            assertThat(executeWrite(gateway, insert, WITH_KEY)).isEqualTo(1);
        }
        // The fake clock gives the first attempt's cut the timestamp 2.
        assertThat(cluster.readRows(table)).containsExactly(List.of(2L));
    }

    @Test
    void writesNothingIfOneShardRefusesItsPart() {
        cluster.stageHandler =
                part -> part.shard() == FakeCluster.SHARD_COUNT - 1 ? refusePart() : cluster.log.stagePart(part);
        assertFails(SqlState.DISK_FULL, () -> gateway.execute(createLoad(EVENTS, 100), NO_KEY));
        assertThat(cluster.readRows(EVENTS)).isEmpty();
    }

    @Test
    void reportsCancellationAsUnknownOnceTheCommitIsSent() {
        Thread.currentThread().interrupt();
        assertFails(SqlState.QUERY_CANCELED, () -> gateway.execute(createInsert(EVENTS, null, 1, 1), NO_KEY));
        assertThat(Thread.interrupted()).isTrue();
        cluster.commitHandler = _ -> {
            Thread.currentThread().interrupt();
            return new CompletableFuture<>();
        };
        assertFails(
                SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> gateway.execute(createInsert(EVENTS, null, 1, 1), NO_KEY));
        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void resendsAfterUnrelatedDdlButNeverWritesToADroppedTable() {
        gateway.execute(createLoad(EVENTS, 10), NO_KEY);
        cluster.setTables(EVENTS);
        gateway.execute(createLoad(EVENTS, 10), NO_KEY);
        cluster.setTables(new TableDefinition(9, "other", COLUMNS, List.of(), 64, List.of(0), null));
        assertFails(SqlState.UNDEFINED_TABLE, () -> gateway.execute(createLoad(EVENTS, 10), NO_KEY));
        assertThat(cluster.readRows(EVENTS)).hasSize(20);
    }

    @Test
    void waitingWritesShareAnEntryAndKeepTheirOwnKeys() {
        gateway.execute(createInsert(EVENTS, null, 0, 20), new WriteOptions("UTC", "key-20"));
        CompletableFuture<Void> logResumed = new CompletableFuture<>();
        cluster.commitHandler = request -> logResumed.thenCompose(_ -> cluster.log.commit(request));
        List<FutureTask<CommitOutcome>> results = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            // The last write repeats the one before it.
            long value = Math.min(index, 48);
            results.add(new FutureTask<>(() ->
                    gateway.execute(createInsert(EVENTS, null, 0, value), new WriteOptions("UTC", "key-" + value))));
            Thread thread = Thread.ofPlatform().start(results.getLast());
            await().pollInterval(Duration.ofMillis(1))
                    .until(() -> Arrays.toString(thread.getStackTrace()).contains("waitForResult"));
        }
        logResumed.complete(null);
        assertThat(results.stream().map(Futures::getResult).filter(CommitOutcome::isDuplicate))
                .extracting(CommitOutcome::duplicateKey)
                .containsExactly("key-20", "key-48");
        assertThat(cluster.readRows(EVENTS)).hasSize(49).doesNotHaveDuplicates();
        assertThat(cluster.listEntryRowCounts(EVENTS)).hasSizeLessThanOrEqualTo(5);
    }

    @Test
    void refusesAnOversizedRequestAndReleasesItsMemory() {
        try (WriteService limited = startGateway(
                Map.of("ingest.max-request-size", "1MiB", "ingest.memory", "64KiB", "ingest.memory-timeout", "0"))) {
            assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> limited.execute(createLoad(EVENTS, 100_000), NO_KEY))
                    .hasMessageContaining("ingest.max-request-size");
            try (WriteTransaction large = limited.beginTransaction()) {
                large.add(createLoad(EVENTS, 10_000), NO_KEY);
                assertThat(executeWrite(limited, createLoad(EVENTS, 10), NO_KEY))
                        .isEqualTo(10);
                assertFails(SqlState.OUT_OF_MEMORY, () -> limited.execute(createLoad(EVENTS, 10_000), NO_KEY));
            }
            assertThat(cluster.readRows(EVENTS)).hasSize(10);
        }
    }

    @Test
    void largeRequestWaitsForMemory() throws InterruptedException {
        try (WriteService limited = startGateway(Map.of("ingest.memory", "64KiB"))) {
            Thread waiter;
            try (WriteTransaction large = limited.beginTransaction()) {
                large.add(createLoad(EVENTS, 10_000), NO_KEY);
                waiter = Thread.ofPlatform().start(() -> limited.execute(createLoad(EVENTS, 10_000), NO_KEY));
                await().until(() -> waiter.getState() == Thread.State.TIMED_WAITING);
                large.commit(0);
            }
            waiter.join();
            assertThat(cluster.readRows(EVENTS)).hasSize(20_000);
        }
    }

    @Test
    void groupsTheInsertsOfABatchIntoOneEntry() {
        try (WriteTransaction batch = gateway.beginTransaction()) {
            batch.add(createInsert(UNBUCKETED, null, 1, 1), NO_KEY);
            batch.add(createInsert(UNBUCKETED, null, 2, 2, 3, 3), NO_KEY);
            assertThat(cluster.readRows(UNBUCKETED)).isEmpty();
            assertThat(batch.commit(0).rowCounts()).containsExactly(1L, 2L);
        }
        assertThat(IntStream.range(0, FakeCluster.SHARD_COUNT)
                        .boxed()
                        .flatMap(shard -> cluster.readEntries(UNBUCKETED, shard).stream()))
                .extracting(DataEntry::rowCount)
                .containsExactly(3L);
    }
}
