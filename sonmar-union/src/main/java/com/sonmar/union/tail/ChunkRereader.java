package com.sonmar.union.tail;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogReader;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.entry.EncodedChanges;
import com.sonmar.log.entry.RowChanges;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads the columns of an append-only tail's dropped chunks from the log again. Thread-safe.
 *
 * @param lossListener discards the tail
 */
record ChunkRereader(
        TableDefinition table, int shard, LogReader log, TailHeapBudget heapBudget, Runnable lossListener) {
    private static final int MIN_READ_BYTES = 64 << 10;

    /** Returns {@code storedColumns} of {@code chunk}, encoded on the heap. It waits for the log. */
    List<EncodedColumn> readColumns(SealedChunk chunk, List<Integer> storedColumns) {
        if (storedColumns.isEmpty()) {
            return List.of();
        }
        ColumnCollector collector = new ColumnCollector(chunk, storedColumns);
        // The entries have about the chunk's size, and a larger reply would mostly have those of the next chunks.
        int maxReadBytes = Math.clamp(chunk.getEncodedSize() * 3L / 2, MIN_READ_BYTES, TableLogReader.MAX_READ_BYTES);
        try {
            heapBudget.runReader(
                    shard,
                    log.getShardCount(),
                    () -> new TableLogReader(log, table.id(), shard, maxReadBytes)
                            .readRange(
                                    chunk.getFirstPosition(),
                                    chunk.getLastPosition() + 1,
                                    Long.MAX_VALUE,
                                    result -> heapBudget.runDecoder(
                                            () -> result.entries().forEach(collector::addEntry))));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            // A chunk may start before the range that its reader needs, which a new tail does not.
            lossListener.run();
            throw new SonmarException(SqlState.SYSTEM_ERROR, "cannot read a dropped chunk: " + e.getMessage(), e);
        }
        return collector.encodeColumns();
    }

    private final class ColumnCollector {
        private final SealedChunk chunk;
        private final List<Integer> storedColumns;
        private final List<VectorBuilder> builders;
        private final long[] nextOffsets;
        private int rowCount;

        ColumnCollector(SealedChunk chunk, List<Integer> storedColumns) {
            this.chunk = chunk;
            this.storedColumns = storedColumns;
            nextOffsets = chunk.readStartOffsets();
            builders = storedColumns.stream()
                    .map(column -> VectorBuilder.createWithDictionary(
                            column < TailChunk.FIRST_TABLE_COLUMN
                                    ? DataType.BIGINT
                                    : table.getColumnType(column - TailChunk.FIRST_TABLE_COLUMN),
                            chunk.getRowCount()))
                    .toList();
        }

        void addEntry(DataEntry entry) {
            if (rowCount == chunk.getRowCount() || RowChanges.isTruncated(table, entry)) {
                return;
            }
            EncodedChanges changes = EncodedChanges.openPayload(table, ByteSink.wrap(entry.payload()));
            int start = entry.position() == chunk.getFirstPosition() ? chunk.getFirstEntryRow() : 0;
            int count = Math.min(changes.rows().rowCount() - start, chunk.getRowCount() - rowCount);
            EncodedBatch rows = changes.rows()
                    .selectRows(IntStream.range(start, start + count).toArray(), count);
            for (int index = 0; index < builders.size(); index++) {
                int column = storedColumns.get(index);
                builders.get(index)
                        .appendAll(
                                column >= TailChunk.FIRST_TABLE_COLUMN
                                        ? rows.decodeColumn(
                                                column - TailChunk.FIRST_TABLE_COLUMN, ArrayPool.createAllocating())
                                        : computeHiddenColumn(column, entry, changes.buckets(), start, count));
            }
            rowCount += count;
        }

        List<EncodedColumn> encodeColumns() {
            checkState(
                    rowCount == chunk.getRowCount(),
                    "the log has %s of a chunk's %s rows",
                    rowCount,
                    chunk.getRowCount());
            Batch columns =
                    new Batch(builders.stream().map(VectorBuilder::build).toList(), rowCount);
            return BatchCodec.openBatch(ByteSink.wrap(BatchCodec.encodeTransient(columns)))
                    .columns();
        }

        private LongVector computeHiddenColumn(int column, DataEntry entry, int[] buckets, int start, int count) {
            int shardCount = log.getShardCount();
            long[] values = new long[count];
            Arrays.setAll(values, row -> switch (column) {
                case TailChunk.POSITION_COLUMN -> entry.position();
                case TailChunk.BUCKET_COLUMN -> buckets[start + row];
                default -> nextOffsets[buckets[start + row] / shardCount]++;
            });
            return LongVector.of(values);
        }
    }
}
