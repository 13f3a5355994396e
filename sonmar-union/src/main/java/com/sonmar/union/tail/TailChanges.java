package com.sonmar.union.tail;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyChanges;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.SupersessionMarks;
import com.sonmar.union.ChangeLimits;
import com.sonmar.union.ExcessBytes;
import com.sonmar.union.LogRange;
import com.sonmar.union.SignedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The rows that some chunks at the end of a tail add, and the tail rows that it removes. Each has the requested columns, and then the
 * shard and the position of its change. A delete, or a row that its own entry supersedes, is neither added nor removed.
 */
public final class TailChanges {
    private final TableDefinition table;
    private final LogRange tail;
    private final List<Integer> columns;
    private final LongConsumer excessListener;
    private final SignedRows rows = SignedRows.createEmpty();
    private final List<KeyChanges> firstChanges = new ArrayList<>();
    private final List<Vector> leadingKeys = new ArrayList<>();

    /** Numbered from the start of the first chunk, as if all chunks were full. */
    private final LongStream.Builder previousRows = LongStream.builder();

    private final OptionalInt nextChunkIndex;

    /**
     * @param chunks consecutive
     * @param tail starts at a snapshot's coverage
     * @param firstChunkIndex that of {@link #getNextChunkIndex}, or 0
     */
    TailChanges(
            TableDefinition table,
            List<TailChunk> chunks,
            LogRange tail,
            long startPosition,
            int firstChunkIndex,
            List<Integer> columns,
            ChangeLimits limits) {
        excessListener = limits::addExcessBytes;
        this.table = table;
        this.tail = tail;
        this.columns = columns;
        int index = BinarySearch.findPartitionPoint(
                firstChunkIndex, chunks.size(), chunk -> chunks.get(chunk).getLastPosition() < startPosition);
        long firstTailRow = table.isKeyed() && index < chunks.size() ? findFirstTailRow(chunks) : 0;
        OptionalInt refusedIndex = OptionalInt.empty();
        for (; index < chunks.size() && chunks.get(index).getFirstPosition() < tail.end(); index++) {
            TailChunk chunk = chunks.get(index);
            int startRow = chunk.countRowsBefore(startPosition);
            int endRow = chunk.countRowsBefore(tail.end());
            if (!limits.tryAddChanges(endRow - startRow)) {
                refusedIndex = OptionalInt.of(index);
                break;
            }
            int[] changedRows = IntStream.range(startRow, endRow).toArray();
            if (table.isKeyed()) {
                findPreviousRows(chunk, changedRows, (long) index * TailChunk.CAPACITY, firstTailRow);
            }
            addRows(chunk, table.isKeyed() ? selectVersions(chunk, changedRows) : changedRows);
        }
        nextChunkIndex = refusedIndex;
        removePreviousRows(chunks);
    }

    /** Returns the index of the first chunk that the limits have refused; nothing if all changes were read. */
    public OptionalInt getNextChunkIndex() {
        return nextChunkIndex;
    }

    public int getShard() {
        return tail.shard();
    }

    public SignedRows getRows() {
        return rows;
    }

    /** Returns the changes that are their key's first beyond the snapshot, and so may supersede an archived row. */
    public List<KeyChanges> getFirstChanges() {
        return firstChanges;
    }

    /** Returns the first primary key column of {@link #getFirstChanges}. */
    public List<Vector> getLeadingKeys() {
        return leadingKeys;
    }

    private long findFirstTailRow(List<TailChunk> chunks) {
        int index = BinarySearch.findPartitionPoint(
                0, chunks.size(), chunk -> chunks.get(chunk).getLastPosition() < tail.start());
        return (long) index * TailChunk.CAPACITY + chunks.get(index).countRowsBefore(tail.start());
    }

    private void addRows(TailChunk chunk, int[] addedRows) {
        if (addedRows.length > 0) {
            long excessBytes = 0;
            for (int column : columns) {
                excessBytes += ExcessBytes.computeExcess(
                        chunk.estimateSizeInBytes(column, addedRows.length), addedRows.length);
            }
            excessListener.accept(excessBytes);
            List<EncodedColumn> encoded = chunk.getScanColumns(columns);
            encoded.add((_, count, _) -> repeatShard(tail.shard(), count));
            encoded.add(chunk.getColumn(TailChunk.POSITION_COLUMN));
            rows.added().add(new EncodedBatch(encoded, addedRows, addedRows.length));
        }
    }

    private void findPreviousRows(TailChunk chunk, int[] changedRows, long firstChunkRow, long firstTailRow) {
        long[] distances = readLongs(chunk, TailChunk.getDistanceColumn(table), changedRows);
        int[] firstRows = new int[changedRows.length];
        int count = 0;
        for (int index = 0; index < changedRows.length; index++) {
            long previousRow = firstChunkRow + changedRows[index] - distances[index];
            if (distances[index] > 0 && previousRow >= firstTailRow) {
                previousRows.add(previousRow);
            } else {
                firstRows[count++] = changedRows[index];
            }
        }
        if (count > 0) {
            int[] selected = Arrays.copyOf(firstRows, count);
            List<Vector> digests = TailChunk.getDigestColumns(table).stream()
                    .map(column -> readColumn(chunk, column, selected))
                    .toList();
            firstChanges.add(new KeyChanges(
                    KeyDigests.of(new Batch(digests, count)), readLongs(chunk, TailChunk.POSITION_COLUMN, selected)));
            leadingKeys.add(readColumn(
                    chunk, TailChunk.FIRST_TABLE_COLUMN + table.primaryKey().getFirst(), selected));
        }
    }

    private void removePreviousRows(List<TailChunk> chunks) {
        long[] sortedRows = previousRows.build().sorted().toArray();
        RemovedRows removedRows = new RemovedRows(table, columns, tail.shard(), excessListener);
        for (int start = 0; start < sortedRows.length; ) {
            int index = (int) (sortedRows[start] / TailChunk.CAPACITY);
            int end = BinarySearch.findPartitionPoint(
                    start, sortedRows.length, next -> sortedRows[next] / TailChunk.CAPACITY == index);
            TailChunk chunk = chunks.get(index);
            int[] candidates = new int[end - start];
            for (int candidate = 0; candidate < candidates.length; candidate++) {
                candidates[candidate] = (int) (sortedRows[start + candidate] % TailChunk.CAPACITY);
            }
            chunk.prefetchRow(candidates[0]);
            int[] versions = selectVersions(chunk, candidates);
            if (versions.length > 0) {
                SupersessionMarks marks = requireNonNull(chunk.marks());
                long[] positions = new long[versions.length];
                Arrays.setAll(positions, version -> marks.getPosition(versions[version]));
                removedRows.addVersions(
                        new EncodedBatch(chunk.getScanColumns(columns), versions, versions.length), positions);
            }
            start = end;
        }
        rows.removed().addAll(removedRows.finishBatches());
    }

    /** Returns those of {@code candidates} that are visible at some cut. */
    private static int[] selectVersions(TailChunk chunk, int[] candidates) {
        SupersessionMarks marks = requireNonNull(chunk.marks());
        long[] positions = readLongs(chunk, TailChunk.POSITION_COLUMN, candidates);
        int[] versions = new int[candidates.length];
        int count = 0;
        for (int index = 0; index < candidates.length; index++) {
            if (marks.getPosition(candidates[index]) != positions[index]) {
                versions[count++] = candidates[index];
            }
        }
        return Arrays.copyOf(versions, count);
    }

    private static long[] readLongs(TailChunk chunk, int storedColumn, int[] selected) {
        return ((LongVector) readColumn(chunk, storedColumn, selected)).values();
    }

    private static Vector readColumn(TailChunk chunk, int storedColumn, int[] selected) {
        return chunk.getColumn(storedColumn).decodeRows(selected, selected.length, ArrayPool.createAllocating());
    }

    static Vector repeatShard(int shard, int count) {
        long[] shards = new long[count];
        Arrays.fill(shards, shard);
        return LongVector.of(shards);
    }
}
