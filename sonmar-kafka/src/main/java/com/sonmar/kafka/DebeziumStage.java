package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.debezium.apply.ColumnHistory;
import com.sonmar.kafka.debezium.apply.GenerationScanner;
import com.sonmar.kafka.debezium.apply.SnapshotState;
import com.sonmar.kafka.debezium.apply.SnapshotTracker;
import com.sonmar.kafka.debezium.apply.TopicKeys;
import com.sonmar.kafka.debezium.check.TableIdentity;
import com.sonmar.kafka.debezium.check.UpstreamCheck;
import com.sonmar.kafka.debezium.decode.RowChange;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The steps that a Debezium source adds to one attempt of its task: it orders a batch's changes, and loads snapshots as generations. */
final class DebeziumStage {
    /** After this time without a record, no further read follows the first one of a snapshot. */
    private static final Duration SNAPSHOT_IDLE_TIMEOUT = Duration.ofSeconds(10);

    /** The keys that one read of the topic looks for. Each takes 16 bytes. */
    private static final long MAX_KEY_COUNT = 1 << 20;

    private final TaskId task;
    private final TaskServices services;
    private final TaskReaders readers;
    private final SnapshotTracker tracker;
    private final GenerationScanner scanner;
    private long lastRecordNanos = System.nanoTime();

    /** The records of a batch that are to be applied, and the state after it. */
    record Selection(
            List<ConsumerRecord<byte[], byte[]>> records, SnapshotState snapshots, ColumnHistory.Step columns) {}

    DebeziumStage(TaskId task, TaskServices services, TaskReaders readers) {
        this.task = task;
        this.services = services;
        this.readers = readers;
        tracker = new SnapshotTracker(readers.inspector(), readers.guard()::isCompacted);
        scanner = new GenerationScanner(
                services.cuts(), services.queries(), task.source().tableId());
    }

    /**
     * Returns a function that selects from {@code records}, and moves those from a repeated snapshot on back to the reader. It may be called
     * again after {@code records} were truncated and the filter's history was cleared.
     *
     * @param waitForCommit returns once the table has all earlier batches
     */
    Supplier<Selection> createSelector(
            List<ConsumerRecord<byte[], byte[]>> records,
            TaskProgress progress,
            TableDefinition table,
            Runnable waitForCommit) {
        lastRecordNanos = System.nanoTime();
        List<RowChange> changes = RowChange.describeRecords(records, table);
        Supplier<List<Long>> readBucketEnds = Suppliers.memoize(() -> {
            waitForCommit.run();
            return scanner.readBucketEnds();
        });
        ColumnHistory.RequiredColumns requiredColumns =
                readers.options().isChecked() && progress.sourceTable() instanceof TableIdentity identity
                        ? identity::findRequiredColumnIds
                        : null;
        return () -> {
            var step = tracker.addChanges(
                    progress.snapshots(), changes.subList(0, records.size()), getPartitionCount(), readBucketEnds);
            readers.partitions().truncateBatch(records, step.changeCount());
            return new Selection(
                    readers.filter()
                            .filterRecords(records, changes.subList(0, records.size()), progress.offsets(), table),
                    step.state(),
                    progress.columns()
                            .addEvents(
                                    records,
                                    changes,
                                    table,
                                    requiredColumns,
                                    readers.options().ignoresUnknownFields()));
        };
    }

    /** Returns the number of {@code records} before the first one at which the source stops, or throws if that is 0. */
    int countAcceptedRecords(List<ConsumerRecord<byte[], byte[]>> records, DecodedBatch batch) {
        if (batch.rejections().isEmpty() || !readers.options().stopsAtRejectedEvents()) {
            return records.size();
        }
        int count = Iterables.indexOf(records, batch.rejections()::containsKey);
        if (count == 0) {
            var record = records.getFirst();
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "cannot apply the event at offset %d:%d: %s",
                    record.partition(), record.offset(), batch.rejections().get(record));
        }
        return count;
    }

    SnapshotState endIdleSnapshot(SnapshotState state) {
        return System.nanoTime() - lastRecordNanos > SNAPSHOT_IDLE_TIMEOUT.toNanos()
                ? tracker.endIdleSnapshot(state, getPartitionCount())
                : state;
    }

    /** Passes on deletes of the rows that the ended {@code generation} lacks. Throws if they may be a user's, or rows that the database still has. */
    void deleteEarlierRows(SnapshotState.Generation generation, BiConsumer<TableDefinition, InputRows> commitDeletes) {
        SourceOptions options = readers.options();
        if (options.deletesRowsAfterSnapshot()) {
            scanEarlierRows(generation, commitDeletes);
            return;
        }
        long rowCount = countEarlierRows(generation);
        if (rowCount > 0 && isAuthoritative(generation)) {
            int partCount = Math.toIntExact(Math.ceilDiv(rowCount, MAX_KEY_COUNT));
            for (int part = 0; part < partCount; part++) {
                deleteRowsOfTopic(generation, part, partCount, commitDeletes);
            }
            rowCount = countEarlierRows(generation);
        }
        if (rowCount > 0 && !options.keepsRowsAfterSnapshot()) {
            throw new AmbiguousSnapshotException();
        }
    }

    /** Deletes the earlier rows whose keys have an event in the topic, and a hash that is {@code part} modulo {@code partCount}. */
    private void deleteRowsOfTopic(
            SnapshotState.Generation generation,
            int part,
            int partCount,
            BiConsumer<TableDefinition, InputRows> commitDeletes) {
        LongStream.Builder hashes = LongStream.builder();
        scanEarlierRows(
                generation,
                (table, deletes) -> LongStream.of(TopicKeys.hashKeys(table, deletes))
                        .filter(hash -> Math.floorMod(hash, partCount) == part)
                        .forEach(hashes));
        LongPredicate isInTopic = new TopicKeys(
                        readers.ranges(),
                        readers.inspector().readOffsets(getPartitionCount(), OffsetSpec.earliest()),
                        requireNonNull(generation.endOffsets()))
                .findKeys(
                        services.readFreshCatalog()
                                .getTable(task.source().tableId())
                                .definition(),
                        hashes.build().sorted().toArray());
        scanEarlierRows(generation, (table, deletes) -> {
            long[] keyHashes = TopicKeys.hashKeys(table, deletes);
            int[] rows = IntStream.range(0, keyHashes.length)
                    .filter(row -> isInTopic.test(keyHashes[row]))
                    .toArray();
            if (rows.length > 0) {
                commitDeletes.accept(
                        table,
                        new InputRows(
                                deletes.rows().select(rows, rows.length),
                                Arrays.copyOf(requireNonNull(deletes.deletes()), rows.length)));
            }
        });
    }

    private long countEarlierRows(SnapshotState.Generation generation) {
        AtomicLong count = new AtomicLong();
        scanEarlierRows(
                generation, (_, deletes) -> count.addAndGet(deletes.rows().rowCount()));
        return count.get();
    }

    private void scanEarlierRows(SnapshotState.Generation generation, BiConsumer<TableDefinition, InputRows> action) {
        scanner.scanEarlierRows(generation.bucketEnds(), DecodedBatch.MAX_BATCH_BYTES, action);
    }

    /** Returns whether the snapshot has every row that the table should have. */
    private boolean isAuthoritative(SnapshotState.Generation generation) {
        long sourceCount = services.catalogs().getCached().getKafkaSources().stream()
                .filter(source -> source.tableId() == task.source().tableId())
                .count();
        return sourceCount == 1
                && (generation.isInitial()
                        || new UpstreamCheck(readers.options(), services.secrets()).excludesBlockingSnapshots());
    }

    private int getPartitionCount() {
        return readers.partitions().getPartitionCount();
    }

    /** Each attempt would scan the table again, so the task waits for an ALTER. */
    static final class AmbiguousSnapshotException extends RuntimeException {
        private static final long serialVersionUID = 1;

        AmbiguousSnapshotException() {
            super(
                    "a repeated snapshot lacks rows of the table, but it may be a filtered blocking snapshot, or the rows may be a user's or another source's;"
                            + " set option ambiguous_snapshot to delete or keep");
        }
    }
}
