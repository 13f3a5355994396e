package com.sonmar.union.tail;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DictionaryBuilder;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.KeyHashTable;
import com.sonmar.keyed.PartitionedKeyIndex;
import com.sonmar.keyed.SupersessionMarks;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the entries of one table and shard into chunks. It gives each row its bucket's next offset and, on a keyed
 * table, marks the tail row that it supersedes: the merge happens here, once, and not in each query. Not thread-safe.
 */
final class TailWriter {
    private final TableDefinition table;
    private final boolean storesDigests;
    private final int shardCount;
    private final SpillableMemory memory;
    private final @Nullable ChunkRereader rereader;
    /** By {@code bucket / shardCount}. */
    private final long[] nextOffsets;
    /** The newest row of each key. A row's number is its chunk's times {@link TailChunk#CAPACITY}, plus its index there. */
    private final PartitionedKeyIndex rowsByKey;

    private List<TailChunk> sealedChunks = List.of();
    private long droppedChunkCount;
    private List<VectorBuilder> openColumns = List.of();
    private LongVector openStartOffsets = LongVector.of();
    private @Nullable SupersessionMarks openMarks;
    private long[] openColumnSizes = {};
    private int openFirstEntryRow;
    private long openBytes;
    private long preallocatedBytes;
    private long dictionaryTableBytes;
    private long rowCount;

    TailWriter(
            TableDefinition table,
            int shardCount,
            long[] startOffsets,
            SpillableMemory memory,
            @Nullable ChunkRereader rereader) {
        this.rereader = rereader;
        this.table = table;
        this.shardCount = shardCount;
        this.memory = memory;
        storesDigests = !KeyDigests.isIdentity(table);
        nextOffsets = startOffsets;
        rowsByKey = new PartitionedKeyIndex(memory);
    }

    long getRowCount() {
        return rowCount;
    }

    /** Returns the heap size of the open chunk, without the unused capacity of arrays that have doubled. */
    long getOpenBytes() {
        return Math.max(openBytes, preallocatedBytes) + dictionaryTableBytes;
    }

    /** Returns an immutable list of the sealed chunks. */
    List<TailChunk> getSealedChunks() {
        return sealedChunks;
    }

    /** Returns the rows after the sealed chunks as of now, or null if there is none. */
    @Nullable
    OpenChunk getOpenChunk() {
        if (openColumns.isEmpty()) {
            return null;
        }
        return new OpenChunk(
                new Batch(
                        openColumns.stream().map(VectorBuilder::build).toList(),
                        openColumns.getFirst().size()),
                LongVector.of(openColumnSizes.clone()),
                openStartOffsets,
                openMarks);
    }

    void append(long position, RowChanges changes) {
        KeyDigests keys = table.isKeyed() ? KeyDigests.of(changes.rows().selectColumns(table.primaryKey())) : null;
        List<Vector> columns = new ArrayList<>(changes.rows().columns());
        columns.addAll(keys != null && storesDigests ? keys.toColumns() : List.of());
        Batch rows = new Batch(columns, changes.getRowCount());
        long[] columnSizes = computeColumnSizes(rows);
        long rowBytes = 1 + Arrays.stream(columnSizes).sum() / Math.max(1, rows.rowCount());
        for (int start = 0; start < changes.getRowCount(); ) {
            if (openColumns.isEmpty()) {
                openChunk();
                openFirstEntryRow = start;
            }
            int openRowCount = openColumns.getFirst().size();
            int end = Math.min(
                    changes.getRowCount(),
                    start
                            + Math.clamp(
                                    Math.ceilDiv(TailChunk.MAX_BYTES - openBytes, rowBytes),
                                    1,
                                    TailChunk.CAPACITY - openRowCount));
            Batch part = rows.slice(start, end);
            appendColumns(position, part, changes.buckets(), start);
            addColumnSizes(end - start == rows.rowCount() ? columnSizes : computeColumnSizes(part));
            if (keys != null) {
                long firstRow = (droppedChunkCount + sealedChunks.size()) * TailChunk.CAPACITY + openRowCount;
                markSupersededRows(position, changes, keys, start, end, firstRow);
            }
            rowCount += end - start;
            if (openColumns.getFirst().size() == TailChunk.CAPACITY || openBytes >= TailChunk.MAX_BYTES) {
                sealChunk();
            }
            start = end;
        }
        dictionaryTableBytes = openColumns.stream()
                .mapToLong(VectorBuilder::getDictionaryTableBytes)
                .sum();
    }

    /** Moves the open chunk, if there is one, off the heap. */
    void sealChunk() {
        if (getOpenChunk() instanceof OpenChunk open) {
            List<TailChunk> chunks = new ArrayList<>(sealedChunks.size() + 1);
            chunks.addAll(sealedChunks);
            chunks.add(new SealedChunk(open, openFirstEntryRow, table, memory, rereader));
            sealedChunks = Collections.unmodifiableList(chunks);
            openColumns = List.of();
            openBytes = 0;
            preallocatedBytes = 0;
            dictionaryTableBytes = 0;
        }
    }

    /** Drops the sealed chunks that end before {@code position}. */
    void dropChunksBefore(long position) {
        int count = 0;
        while (count < sealedChunks.size() && sealedChunks.get(count).getLastPosition() < position) {
            count++;
        }
        sealedChunks = List.copyOf(sealedChunks.subList(count, sealedChunks.size()));
        droppedChunkCount += count;
        rowsByKey.releaseRowsBefore(droppedChunkCount * TailChunk.CAPACITY);
    }

    private void openChunk() {
        int expectedSize = !sealedChunks.isEmpty() && sealedChunks.getLast().getRowCount() == TailChunk.CAPACITY
                ? TailChunk.CAPACITY
                : 0;
        List<DataType> types = new ArrayList<>(Collections.nCopies(TailChunk.FIRST_TABLE_COLUMN, DataType.BIGINT));
        types.addAll(table.getColumnTypes());
        types.addAll(storesDigests ? List.of(DataType.BIGINT, DataType.BIGINT) : List.of());
        types.addAll(table.isKeyed() ? List.of(DataType.BIGINT) : List.of());
        int maxDictionarySize = computeMaxDictionarySize(types);
        openColumns = types.stream()
                .map(type -> VectorBuilder.createWithDictionary(type, expectedSize, maxDictionarySize))
                .toList();
        openColumnSizes = new long[types.size()];
        preallocatedBytes = (long) Long.BYTES * expectedSize * types.size();
        openStartOffsets = LongVector.of(nextOffsets.clone());
        openMarks = table.isKeyed() ? new SupersessionMarks(TailChunk.CAPACITY, memory) : null;
    }

    /** The lookup tables of all string columns together stay within the size of a chunk's values. */
    private static int computeMaxDictionarySize(List<DataType> types) {
        long stringColumnCount = types.stream()
                .filter(type -> type.getRepresentation() == Representation.BYTES)
                .count();
        return Integer.highestOneBit(Math.clamp(
                TailChunk.MAX_BYTES / Math.max(1, stringColumnCount * DictionaryBuilder.TABLE_BYTES_PER_ENTRY),
                1,
                VectorBuilder.MAX_DICTIONARY_SIZE));
    }

    private void appendColumns(long position, Batch rows, int[] entryBuckets, int firstEntryRow) {
        long[] values = new long[rows.rowCount()];
        Arrays.fill(values, position);
        openColumns.get(TailChunk.POSITION_COLUMN).appendAll(LongVector.of(values));
        for (int row = 0; row < values.length; row++) {
            values[row] = entryBuckets[firstEntryRow + row];
        }
        openColumns.get(TailChunk.BUCKET_COLUMN).appendAll(LongVector.of(values));
        for (int row = 0; row < values.length; row++) {
            values[row] = nextOffsets[entryBuckets[firstEntryRow + row] / shardCount]++;
        }
        openColumns.get(TailChunk.OFFSET_COLUMN).appendAll(LongVector.of(values));

        for (int column = 0; column < rows.columns().size(); column++) {
            openColumns.get(TailChunk.FIRST_TABLE_COLUMN + column).appendAll(rows.getColumn(column));
        }
    }

    /** A delete supersedes itself, so it is never visible. */
    private void markSupersededRows(
            long position, RowChanges changes, KeyDigests keys, int start, int end, long firstRow) {

        long[] previousRows = rowsByKey.putKeys(keys, start, end, firstRow);
        for (int index = start; index < end; index++) {
            long row = firstRow + index - start;
            long previousRow = previousRows[index - start];
            markRow(previousRow, position);
            openColumns.getLast().appendLong(previousRow == KeyHashTable.ABSENT ? 0 : row - previousRow);
            if (changes.isDelete(index)) {
                markRow(row, position);
            }
        }
    }

    private void markRow(long row, long position) {
        long chunkIndex = Math.floorDiv(row, TailChunk.CAPACITY) - droppedChunkCount;
        if (chunkIndex >= 0) {
            SupersessionMarks marks = chunkIndex == sealedChunks.size()
                    ? openMarks
                    : sealedChunks.get((int) chunkIndex).marks();
            requireNonNull(marks).mark(row % TailChunk.CAPACITY, position);
        }
    }

    /** Returns the flat size that {@code rows} add to each stored column but the distance column. */
    private static long[] computeColumnSizes(Batch rows) {
        long[] sizes = new long[TailChunk.FIRST_TABLE_COLUMN + rows.columns().size()];
        Arrays.setAll(
                sizes,
                column -> column < TailChunk.FIRST_TABLE_COLUMN
                        ? (long) Long.BYTES * rows.rowCount()
                        : rows.getColumn(column - TailChunk.FIRST_TABLE_COLUMN).getFlatSizeInBytes());
        return sizes;
    }

    private void addColumnSizes(long[] sizes) {
        for (int column = 0; column < sizes.length; column++) {
            openColumnSizes[column] += sizes[column];
            openBytes += sizes[column];
        }
    }
}
