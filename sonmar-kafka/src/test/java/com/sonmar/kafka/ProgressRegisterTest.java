package com.sonmar.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.debezium.apply.ColumnHistory;
import com.sonmar.kafka.debezium.apply.SnapshotState;
import com.sonmar.kafka.debezium.check.TableIdentity;
import com.sonmar.log.Barrier;
import com.sonmar.log.CommitResult;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogClient;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.node.NodeContext;
import com.sonmar.nodefixture.InProcessCluster;
import com.sonmar.union.Cut;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits a task's progress to a log in memory, with a real metadata service. */
class ProgressRegisterTest {
    private static final int SHARD_COUNT = 4;
    private static final int RECORD_COUNT = 100;
    private static final int INVALID_OFFSET = 7;

    private final InMemoryLogClient log = new InMemoryLogClient(SHARD_COUNT);
    private InProcessCluster cluster;
    private TaskServices services;
    private TaskId task;
    private BatchLayout layout;

    @BeforeEach
    void createSource(@TempDir Path directory) {
        cluster = InProcessCluster.start(directory, Map.of("log.shards", Integer.toString(SHARD_COUNT)));
        NodeContext node = cluster.startClient("client");
        CatalogStore catalogs = node.metadata().getCatalogStore();
        List<Long> start = Collections.nCopies(SHARD_COUNT, 0L);
        List<Column> columns = List.of(new Column(1, "id", DataType.BIGINT, true));
        catalogs.createTable(new TableDefinition(0, "rows", columns, List.of(), 16, List.of(0), null), start);
        Catalog catalog = catalogs.createTable(ErrorTable.defineTable(0, "errors"), start);
        KafkaSource source = new KafkaSource(
                catalog.getVersion() + 1,
                "feed",
                catalog.getTable("rows").definition().id(),
                catalog.getTable("errors").definition().id(),
                "stream",
                "topic-id",
                Map.of("brokers", "127.0.0.1:1", "topic", "changes", "tasks", "1"));
        CutResolver cuts = new LatestCutResolver(catalogs, log);
        cuts.publish(catalogs.editCatalog(_ -> List.of(CatalogEdit.forObject(source)))
                .getContentVersion());
        services = new TaskServices(
                catalogs,
                node.metadata().getRegisterStore(),
                log,
                cuts,
                null,
                new LogWriteService(log, cuts, null, node.settings()),
                new ClientSecrets(""));
        task = new TaskId(source, 0);
        layout = BatchLayout.create(catalog, source);
    }

    @AfterEach
    void stopCluster() {
        services.writer().close();
        cluster.close();
    }

    @Test
    void onlyOneAttemptCommitsABatch() {
        ProgressRegister first = startAttempt();
        ProgressRegister second = startAttempt();
        commitBatch(first);
        assertRefused(second);
        assertThat(second.readProgress().orElseThrow().rejectedCount()).isEqualTo(1);
    }

    @Test
    void aProgressOfFormatVersion3IsRead() {
        Map<String, Object> column = Map.of(
                "number",
                1,
                "name",
                "id",
                "type",
                "bigint",
                "version",
                5,
                "hasMissingValue",
                false,
                "isBackfilled",
                false);
        Map<String, Object> sourceTable = Map.of(
                "fileNodesByRelation",
                Map.of(7, 7),
                "columns",
                List.of(column),
                "attachVersionsByPartition",
                Map.of(),
                "oldestTransactionId",
                9);
        services.registers()
                .createRegister(
                        task.getName(),
                        Map.of(
                                "formatVersion",
                                3,
                                "offsets",
                                Map.of(0, 12),
                                "leaderEpochs",
                                Map.of(),
                                "recordCount",
                                12,
                                "snapshots",
                                SnapshotState.EMPTY,
                                "sourceTable",
                                sourceTable,
                                "partialBatches",
                                List.of()));

        TaskProgress progress =
                new ProgressRegister(task, services).readProgress().orElseThrow();

        assertThat(progress.offsets()).isEqualTo(Map.of(0, 12L));
        assertThat(progress.columns()).isEqualTo(ColumnHistory.EMPTY);
        assertThat(progress.sourceTable())
                .isEqualTo(new TableIdentity(
                        Map.of(7L, 7L),
                        List.of(new TableIdentity.SourceColumn(1, "id", "bigint", 5, false, false, Set.of())),
                        Map.of(),
                        9,
                        null,
                        Map.of(),
                        false));
        assertThat(new ProgressRegister(task, services).readProgress()).contains(progress);
    }

    /** The task has checked the catalog and decoded its batch when the statement arrives. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTaskCommitsNothingAfterAPauseOrDropHasReturned(boolean isDrop) {
        ProgressRegister attempt = startAttempt();
        SourceCatalog sources = new SourceCatalog(services);
        Catalog changed = isDrop
                ? sources.dropSource("feed", false, _ -> {})
                : sources.alterSource("feed", Map.of("paused", "true"));
        services.cuts().publish(changed.getContentVersion());
        assertRefused(attempt);
        assertThat(log.readState().join().registers()).hasSize(isDrop ? 0 : 1);
    }

    /** Shard 1 has the batch. In format version 1, shard 2 has its first slice too. */
    @ParameterizedTest
    @CsvSource({"2, true", "2, false", "1, true"})
    void aPartialBatchOfAnEarlierReleaseOmitsItsWrittenRecords(int formatVersion, boolean hasErrorRows) {
        services.registers().createRegister("stream-0-layout-5", layout);
        services.registers()
                .createRegister(
                        "stream-0",
                        Map.of(
                                "formatVersion",
                                formatVersion,
                                "sequence",
                                5,
                                "offsets",
                                Map.of(0, RECORD_COUNT - 10),
                                "leaderEpochs",
                                Map.of(),
                                "pendingBatch",
                                Map.of("startOffsets", Map.of(), "recordCount", RECORD_COUNT - 10),
                                "recordCount",
                                1000,
                                "rejectedCount",
                                1,
                                "layoutName",
                                "stream-0-layout-5"));
        log.addLegacyPart(1, IdempotentPart.ofStream("stream-0", 5), 1);
        if (formatVersion == 1) {
            log.addLegacyPart(2, IdempotentPart.ofStream("stream-0-slices-0", 1), 1);
        }
        if (hasErrorRows) {
            log.addLegacyPart(3, IdempotentPart.ofStream("stream-0-errors", 5), 1);
        }

        new ProgressRegister(task, services).readProgress();
        assertThat(services.registers().copyRegisters()).isEmpty();
        TaskProgress progress =
                new ProgressRegister(task, services).readProgress().orElseThrow();
        assertThat(progress.offsets()).isEqualTo(Map.of(0, 0L));
        assertThat(progress.recordCount()).isEqualTo(910);

        var remainder = PartialBatch.findRemainder(
                progress.partialBatches(),
                createRecords(),
                new SourceOptions(task.source().options()));
        Set<Integer> writtenShards = formatVersion == 1 ? Set.of(1, 2) : Set.of(1);
        assertThat(remainder.records())
                .map(ConsumerRecord::offset)
                .hasSizeBetween(20, RECORD_COUNT - 10)
                .isEqualTo(LongStream.range(0, RECORD_COUNT)
                        .filter(id -> id == INVALID_OFFSET
                                ? !hasErrorRows
                                : id >= RECORD_COUNT - 10 || !writtenShards.contains(getShard(id)))
                        .boxed()
                        .toList());
        assertThat(remainder.countedRejectionCount()).isEqualTo(hasErrorRows ? 0 : 1);
        assertThat(progress.toBuilder()
                        .putPositions(Map.of(0, new OffsetAndMetadata(90)))
                        .buildProgress()
                        .partialBatches())
                .isEmpty();
    }

    /** An earlier source has rejected offset 3, and the second decoding of the batch offset 4. */
    @Test
    void aRecordThatAnEarlierReleaseHasRejectedAfterAColumnSwapIsOmitted() {
        List<Vector> errorColumns = Stream.of(List.of(0L, 0L), List.of(3L, 4L), List.of(100L, 200L))
                .map(values -> {
                    VectorBuilder builder = new VectorBuilder(DataType.BIGINT, 2);
                    values.forEach(builder::appendLong);
                    return builder.build();
                })
                .toList();
        TaskServices scanning = new TaskServices(
                services.catalogs(),
                services.registers(),
                log,
                services.cuts(),
                (_, _, _) -> BatchStream.of(List.of(new Batch(errorColumns, 2))),
                services.writer(),
                services.secrets());
        services.registers()
                .createRegister(
                        "stream-0",
                        Map.of(
                                "formatVersion",
                                2,
                                "sequence",
                                5,
                                "offsets",
                                Map.of(0, 5),
                                "leaderEpochs",
                                Map.of(),
                                "pendingBatch",
                                Map.of("startOffsets", Map.of(), "recordCount", 5),
                                "recordCount",
                                5));
        log.addLegacyPart(3, IdempotentPart.ofStream("stream-0-altered-errors", 5), 1);

        TaskProgress progress =
                new ProgressRegister(task, scanning).readProgress().orElseThrow();

        assertThat(progress.rejectedCount()).isEqualTo(1);
        assertThat(PartialBatch.findRemainder(
                                progress.partialBatches(),
                                createRecords().subList(0, 6),
                                new SourceOptions(task.source().options()))
                        .records())
                .map(ConsumerRecord::offset)
                .containsExactly(0L, 1L, 2L, 3L, 5L);
    }

    /** The first attempt takes the progress as a restore leaves it. */
    private ProgressRegister startAttempt() {
        if (log.readState().join().registers().isEmpty()) {
            services.registers().createRegister(task.getName(), TaskProgress.EMPTY);
        }
        ProgressRegister register = new ProgressRegister(task, services);
        assertThat(register.readProgress()).contains(TaskProgress.EMPTY);
        return register;
    }

    private void assertRefused(ProgressRegister attempt) {
        List<Long> positions = log.runCutRound().join().positions();
        assertThatThrownBy(() -> commitBatch(attempt))
                .isInstanceOfSatisfying(
                        SonmarException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
        assertThat(log.runCutRound().join().positions()).isEqualTo(positions);
    }

    private void commitBatch(ProgressRegister attempt) {
        DecodedBatch batch = DecodedBatch.decodeRecords(
                createRecords(), layout, new SourceOptions(task.source().options()));
        attempt.commitRows(
                TaskProgress.EMPTY.toBuilder()
                        .addCounts(RECORD_COUNT, batch.getRejectedCount())
                        .buildProgress(),
                List.of(
                        new WriteCommand.Rows(layout.table(), batch.rows()),
                        new WriteCommand.Rows(layout.errorTable(), batch.errorRows())));
    }

    private int getShard(long id) {
        Batch row = Batch.of(VectorBuilder.repeat(Value.ofBigint(id), 1));
        return BucketRouter.getShard(BucketRouter.getBuckets(layout.table(), row)[0], SHARD_COUNT);
    }

    private static List<ConsumerRecord<byte[], byte[]>> createRecords() {
        return IntStream.range(0, RECORD_COUNT)
                .mapToObj(id -> new ConsumerRecord<byte[], byte[]>(
                        "changes",
                        0,
                        id,
                        null,
                        (id == INVALID_OFFSET ? "invalid" : "{\"id\": " + id + "}").getBytes(StandardCharsets.UTF_8)))
                .toList();
    }

    /** Its cached catalog is that of its last fresh cut, so only the log shows a writer that the catalog has changed. */
    private static final class LatestCutResolver implements CutResolver {
        private final CatalogStore catalogs;
        private final LogClient log;
        private Catalog cached;

        LatestCutResolver(CatalogStore catalogs, LogClient log) {
            this.catalogs = catalogs;
            this.log = log;
        }

        @Override
        public PinnedCut resolveFreshCut() {
            cached = catalogs.readLatest();
            return new FreshCut(
                    new Cut(cached.getVersion(), log.runCutRound().join().positions(), 0), cached);
        }

        @Override
        public Catalog getCatalog() {
            return cached != null ? cached : resolveFreshCut().getCatalog();
        }

        @Override
        public void publish(long catalogVersion) {
            log.writeBarrier(catalogVersion).join();
        }

        @Override
        public PinnedCut resolveCut(Cut cut) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CommitResult commitSchemaChange(
                Function<Catalog, List<CatalogEdit>> createEdits, Function<Barrier, CommitResult> commitRecord) {
            throw new UnsupportedOperationException();
        }
    }

    private record FreshCut(Cut getCut, Catalog getCatalog) implements PinnedCut {
        @Override
        public void close() {}
    }
}
