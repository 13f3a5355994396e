package com.sonmar.tiering;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.TableKeys;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Writes the versions of expired rows to the table of {@link DeletedKeys}, before retention removes the rows. A key's row hides such an
 * entry, so one is harmless unless it replaces that of a later delete. Those deletes follow the snapshot in the log, and are left out.
 */
final class ExpiredVersionWriter {
    private static final int MAX_ATTEMPT_COUNT = 20;

    private final TieringContext context;
    private final LogClient log;
    private final TableDefinition table;

    /** Only its key and its version. */
    private final TableDefinition deletedKeys;

    /** The sorted hashes of the keys that were deleted between the snapshot and {@code positions}. */
    private long[] deletedHashes = new long[0];

    private List<Long> positions;
    private long contentVersion;
    private boolean isEmptied;

    /** {@code base} has a version column and a time column, and stays pinned. */
    ExpiredVersionWriter(TieringContext context, TableEntry base) {
        this.context = context;
        log = context.log();
        table = base.definition();
        TableDefinition allColumns = DeletedKeys.defineTable(table);
        deletedKeys = allColumns.withColumns(
                allColumns.columns().subList(0, table.primaryKey().size() + 1));
        positions = context.archive().loadCoverage(base).positions();
        readLaterDeletes();
    }

    /** Commits the versions of those rows of {@code file} whose time is below {@code firstRetainedTime}. */
    void commitVersions(ArchiveFile file, long firstRetainedTime) {
        int timeColumn = requireNonNull(table.timeColumn());
        List<Integer> entryColumns = new ArrayList<>(table.primaryKey());
        entryColumns.add(table.findVersionColumn().orElseThrow());
        List<Integer> readColumns = Stream.concat(Stream.of(timeColumn), entryColumns.stream())
                .distinct()
                .toList();
        context.reader().readLiveRows(table, file, readColumns, batch -> {
            LongVector times = (LongVector) batch.getColumn(0);
            int[] rows =
                    listRows(batch.rowCount(), row -> !times.isNull(row) && times.values()[row] < firstRetainedTime);
            commitEntries(batch.select(rows, rows.length)
                    .selectColumns(
                            entryColumns.stream().map(readColumns::indexOf).toList()));
        });
    }

    /** An attempt with an unknown outcome can be repeated, since it writes the same versions. */
    private void commitEntries(Batch entries) {
        long[] hashes = BucketRouter.getKeyHashes(deletedKeys, entries);
        for (int attempt = 1; !isEmptied; attempt++) {
            int[] rows = listRows(hashes.length, row -> Arrays.binarySearch(deletedHashes, hashes[row]) < 0);
            if (rows.length == 0) {
                return;
            }
            CommitResult result = sendCommit(entries.select(rows, rows.length));
            if (result instanceof CommitResult.Committed) {
                return;
            }
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "cannot record the versions of the expired keys of table \"%s\" in %d attempts: %s",
                        table.name(), attempt, result);
            }
            readLaterDeletes();
        }
    }

    private CommitResult sendCommit(Batch entries) {
        RowChanges changes = new RowChanges(entries, BucketRouter.getBuckets(deletedKeys, entries), null);
        int shardCount = log.getShardCount();
        List<LogPart> parts = new ArrayList<>();
        IntStream.range(0, shardCount).forEach(shard -> {
            int[] rows = listRows(
                    entries.rowCount(), row -> BucketRouter.getShard(changes.buckets()[row], shardCount) == shard);
            if (rows.length > 0) {
                parts.add(new LogPart(
                        shard,
                        deletedKeys.id(),
                        rows.length,
                        changes.select(rows, rows.length).encode(deletedKeys)));
            }
        });
        TableKeys keys = new TableKeys(deletedKeys.id(), BucketRouter.getKeyHashes(deletedKeys, entries));
        return Futures.getResult(log.commit(CommitRequest.createBuilder(contentVersion)
                .addParts(log.stageParts(parts).stream().map(Futures::getResult).toList())
                .addWrittenKeys(keys)
                .addCondition(new CommitCondition(keys, positions))
                .buildRequest()));
    }

    /** Advances to a fresh cut. After a TRUNCATE or a DROP, the versions no longer apply. */
    private void readLaterDeletes() {
        long barrierVersion = Futures.getResult(log.runCutRound()).barrierVersion();
        Catalog catalog = context.metadata().getCatalogStore().readAtLeast(barrierVersion);
        contentVersion = catalog.getContentVersion();
        isEmptied = catalog.findTable(table.id())
                .filter(entry -> entry.definition().truncateVersion() == table.truncateVersion())
                .isEmpty();
        if (isEmptied) {
            return;
        }
        Futures.getResult(log.writeBarrier(contentVersion));
        List<Long> endPositions = Futures.getResult(log.runCutRound()).positions();
        LongStream.Builder hashes = LongStream.builder();
        for (int shard = 0; shard < endPositions.size(); shard++) {
            new TableLogReader(log, table.id(), shard, TableLogReader.BACKGROUND_READ_BYTES)
                    .readRange(
                            positions.get(shard),
                            endPositions.get(shard),
                            Long.MAX_VALUE,
                            result -> result.entries().stream()
                                    .flatMapToLong(this::streamDeletedHashes)
                                    .forEach(hashes));
        }
        deletedHashes = LongStream.concat(Arrays.stream(deletedHashes), hashes.build())
                .sorted()
                .toArray();
        positions = endPositions;
    }

    private LongStream streamDeletedHashes(DataEntry entry) {
        RowChanges changes = RowChanges.decode(table, entry);
        int[] rows = listRows(changes.getRowCount(), changes::isDelete);
        return Arrays.stream(BucketRouter.getKeyHashes(table, changes.rows().select(rows, rows.length)));
    }

    private static int[] listRows(int rowCount, IntPredicate isSelected) {
        return IntStream.range(0, rowCount).filter(isSelected).toArray();
    }
}
