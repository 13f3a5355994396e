package com.sonmar.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.log.AppendResult;
import com.sonmar.log.DataEntry;
import com.sonmar.log.entry.RowChanges;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
        Set<Integer> busyShards = ConcurrentHashMap.newKeySet();
        cluster.appendHandler = request -> {
            assertThat(busyShards.add(request.shard()))
                    .as("one entry in flight per shard")
                    .isTrue();
            return CompletableFuture.supplyAsync(
                    () -> {
                        busyShards.remove(request.shard());
                        return cluster.log.append(request).join();
                    },
                    CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS));
        };
        String text = IntStream.range(0, SEVERAL_CHUNKS_ROW_COUNT)
                .mapToObj(row -> row % 10 + "," + row + "\n")
                .collect(Collectors.joining("", "id,n\n", ""));
        assertThat(gateway.execute(createLoad(COUNTERS, new InputFormat.Csv(), text), NO_KEY))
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
    void retryOnAnotherGatewayCompletesAPartialWriteOnce() {
        for (TableDefinition table : List.of(EVENTS, UNBUCKETED)) {
            AtomicInteger appendCount = new AtomicInteger();
            cluster.appendHandler = request -> appendCount.incrementAndGet() > 1
                    ? refuseAppend()
                    : cluster.log.append(request).thenApply(_ -> new AppendResult.Unknown("the reply was lost"));
            assertFails(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> gateway.execute(createLoad(table, 300_000), WITH_KEY));
            cluster.appendHandler = _ -> refuseAppend();
            assertFails(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> gateway.execute(createLoad(table, 300_000), WITH_KEY));
            cluster.appendHandler = cluster.log::append;
            try (WriteService other = startGateway(Map.of())) {
                assertThat(other.execute(createLoad(table, 300_000), WITH_KEY)).isEqualTo(300_000);
            }
            assertThat(cluster.readRows(table).stream()
                            .mapToLong(row -> (long) row.getFirst())
                            .sorted()
                            .toArray())
                    .isEqualTo(LongStream.range(0, 300_000).toArray());
            assertFails(SqlState.INVALID_PARAMETER_VALUE, () -> gateway.execute(createLoad(table, 5), WITH_KEY));
        }
    }

    @Test
    void retryEvaluatesNowAtTheFirstAttemptsCutEvenIfItHasExpired() {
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
            assertThat(gateway.execute(insert, WITH_KEY)).isEqualTo(1);
        }
        // The fake clock gives the first cut the timestamp 1.
        assertThat(cluster.readRows(table)).containsExactly(List.of(1L));
    }

    @Test
    void reportsARefusalOnlyIfEveryShardRefused() {
        cluster.appendHandler = _ -> refuseAppend();
        assertFails(SqlState.DISK_FULL, () -> gateway.execute(createLoad(EVENTS, 100), NO_KEY));
        cluster.appendHandler = request -> request.shard() < FakeCluster.SHARD_COUNT - 1
                ? refuseAppend()
                : CompletableFuture.supplyAsync(
                        () -> cluster.log.append(request).join(),
                        CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
        assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> gateway.execute(createLoad(EVENTS, 100), NO_KEY))
                .hasMessageContaining("disk is full");
    }

    @Test
    void reportsCancellationAsUnknownOnceAnAppendIsSent() {
        Thread.currentThread().interrupt();
        assertFails(SqlState.QUERY_CANCELED, () -> gateway.execute(createInsert(EVENTS, null, 1, 1), NO_KEY));
        assertThat(Thread.interrupted()).isTrue();
        cluster.appendHandler = _ -> {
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
        cluster.setTables(new TableDefinition(9, "events", COLUMNS, List.of(), 64, List.of(0), null));
        assertFails(SqlState.UNDEFINED_TABLE, () -> gateway.execute(createLoad(EVENTS, 10), NO_KEY));
        assertThat(cluster.readRows(EVENTS)).hasSize(20);
    }

    @Test
    void coalescesWritesThatWaitForAShard() {
        CompletableFuture<Void> logResumed = new CompletableFuture<>();
        cluster.appendHandler = request -> logResumed.thenCompose(_ -> cluster.log.append(request));
        AppendCoalescer coalescer = new AppendCoalescer(cluster);
        List<CompletableFuture<AppendResult>> results = LongStream.range(0, 50)
                .mapToObj(id -> new RowChanges(Batch.of(LongVector.of(id), LongVector.of(0)), new int[1], null))
                .map(changes -> coalescer.append(EVENTS, 1, Part.Unencoded.create(EVENTS, 0, changes)))
                .toList();
        logResumed.complete(null);
        assertThat(results).allMatch(result -> result.join() instanceof AppendResult.Committed);
        assertThat(cluster.readEntries(EVENTS, 0))
                .extracting(DataEntry::rowCount)
                .containsExactlyInAnyOrder(1L, 1L, 48L);
    }

    @Test
    void refusesAnOversizedRequestAndReleasesItsMemory() {
        try (WriteService limited = startGateway(
                Map.of("ingest.max-request-size", "1MiB", "ingest.memory", "64KiB", "ingest.memory-timeout", "0"))) {
            assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> limited.execute(createLoad(EVENTS, 100_000), NO_KEY))
                    .hasMessageContaining("ingest.max-request-size");
            try (WriteTransaction large = limited.beginTransaction()) {
                large.add(createLoad(EVENTS, 10_000), NO_KEY);
                assertThat(limited.execute(createLoad(EVENTS, 10), NO_KEY)).isEqualTo(10);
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
                large.commit();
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
            assertThat(batch.commit()).containsExactly(1L, 2L);
        }
        assertThat(IntStream.range(0, FakeCluster.SHARD_COUNT)
                        .boxed()
                        .flatMap(shard -> cluster.readEntries(UNBUCKETED, shard).stream()))
                .extracting(DataEntry::rowCount)
                .containsExactly(3L);
    }
}
