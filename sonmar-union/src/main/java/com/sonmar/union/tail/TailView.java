package com.sonmar.union.tail;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.LongBounds;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyChangeLog;
import com.sonmar.keyed.KeyChanges;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.union.ChangeLimits;
import com.sonmar.union.LogRange;
import com.sonmar.union.RowRun;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The changes of one table in one log range. It stays readable, with the same result, while its tail grows or is trimmed. */
public final class TailView implements KeyChangeLog {
    private final TableDefinition table;
    private final int shardCount;
    private final LogRange range;
    private final List<TailChunk> sealedChunks;
    private final @Nullable TailChunk openChunk;

    TailView(
            TableDefinition table,
            int shardCount,
            LogRange range,
            List<TailChunk> sealedChunks,
            @Nullable TailChunk openChunk) {
        this.table = table;
        this.shardCount = shardCount;
        this.range = range;
        this.sealedChunks = sealedChunks;
        this.openChunk = openChunk;
    }

    public LogRange getRange() {
        return range;
    }

    int getSealedChunkCount() {
        return sealedChunks.size();
    }

    /** Returns whether {@link #narrow} accepts {@code other}. */
    public boolean contains(LogRange other) {
        return other.shard() == range.shard() && other.start() >= range.start() && other.end() <= range.end();
    }

    public TailView narrow(LogRange subrange) {
        checkArgument(contains(subrange), "%s is not within %s", subrange, range);
        return new TailView(table, shardCount, subrange, sealedChunks, openChunk);
    }

    @Override
    public long getStartPosition() {
        return range.start();
    }

    @Override
    public long getEndPosition() {
        return range.end();
    }

    /** Returns, in log order, the runs that may have rows within {@code bounds}. */
    public List<? extends RowRun> getRuns(ScanBounds bounds) {
        return getPieces(
                range.start(),
                range.end(),
                LongBounds.listColumns(table, bounds),
                KeyDigests.listPoints(table, bounds));
    }

    /** Returns true only if the range has no change of this table. */
    public boolean isEmpty() {
        return estimateRowCount() == 0;
    }

    /** Returns an upper bound of the rows of the chunks that overlap the range. */
    public long estimateRowCount() {
        if (range.isEmpty()) {
            return 0;
        }
        long sealedCount =
                Math.min(findFirstChunk(range.end()) + 1, sealedChunks.size()) - findFirstChunk(range.start());
        return sealedCount * TailChunk.CAPACITY
                + (openChunk == null || openChunk.getLastPosition() < range.start() ? 0 : openChunk.getRowCount());
    }

    /** Adds the number of changes of each bucket to {@code offsets}, which turns start offsets into end offsets. */
    public void advanceOffsets(long[] offsets) {
        if (!isEmpty()) {
            long[] startOffsets = computeOffsets(range.start());
            long[] endOffsets = computeOffsets(range.end());
            for (int index = 0; index < startOffsets.length; index++) {
                offsets[index * shardCount + range.shard()] += endOffsets[index] - startOffsets[index];
            }
        }
    }

    /** Returns the offsets at {@code position}, by {@code bucket / shardCount}. It reads one chunk. */
    private long[] computeOffsets(long position) {
        int index = findFirstChunk(position);
        TailChunk chunk = index == sealedChunks.size() && openChunk != null
                ? openChunk
                : sealedChunks.get(Math.min(index, sealedChunks.size() - 1));
        long[] offsets = chunk.readStartOffsets();
        LongVector buckets =
                (LongVector) new TailPiece(table, chunk, null, 0, position).readChanges(TailChunk.BUCKET_COLUMN);
        for (int row = 0; row < buckets.size(); row++) {
            offsets[(int) buckets.values()[row] / shardCount]++;
        }
        return offsets;
    }

    /**
     * Returns the changes from {@code startPosition} on that {@code limits} admit. The view must start at a snapshot's coverage.
     *
     * @param firstChunkIndex 0, or {@link TailChanges#getNextChunkIndex} of this view's previous result
     */
    public TailChanges readChanges(
            long startPosition, int firstChunkIndex, List<Integer> columns, ChangeLimits limits) {
        List<TailChunk> chunks = new AbstractList<>() {
            @Override
            public TailChunk get(int index) {
                return index < sealedChunks.size() ? sealedChunks.get(index) : requireNonNull(openChunk);
            }

            @Override
            public int size() {
                return sealedChunks.size() + (openChunk == null ? 0 : 1);
            }
        };
        return new TailChanges(table, chunks, range, startPosition, firstChunkIndex, columns, limits);
    }

    @Override
    public void forEachKeyChange(long startPosition, long endPosition, Consumer<KeyChanges> consumer) {
        for (TailPiece piece : getPieces(startPosition, endPosition, List.of(), null)) {
            LongVector positions = (LongVector) piece.readChanges(TailChunk.POSITION_COLUMN);
            consumer.accept(new KeyChanges(readKeys(piece), positions.values()));
        }
    }

    /** Returns whether the range changes the one key in {@code key}. It reads only the chunks that may have it. */
    public boolean hasChange(KeyDigests key) {
        return getPieces(range.start(), range.end(), List.of(), key).stream()
                .anyMatch(piece -> readKeys(piece).containsKey(key, 0));
    }

    private KeyDigests readKeys(TailPiece piece) {
        List<Vector> columns = Transforms.mapList(TailChunk.getDigestColumns(table), piece::readChanges);
        return KeyDigests.of(new Batch(columns, columns.getFirst().size()));
    }

    private List<TailPiece> getPieces(long start, long end, List<LongBounds> columnBounds, @Nullable KeyDigests keys) {
        List<TailPiece> pieces = new ArrayList<>();
        for (int index = findFirstChunk(start); index <= sealedChunks.size(); index++) {
            TailChunk chunk = index < sealedChunks.size() ? sealedChunks.get(index) : openChunk;
            if (chunk == null || chunk.getFirstPosition() >= end) {
                break;
            }
            int[] rows = chunk.findCandidateRows(columnBounds);
            if (chunk.getLastPosition() >= start
                    && (rows == null || rows.length > 0)
                    && (keys == null || chunk.mayContainAny(keys))) {
                pieces.add(new TailPiece(table, chunk, rows, start, end));
            }
        }
        return pieces;
    }

    /** Returns the index of the first sealed chunk that reaches {@code position}, or their count. */
    private int findFirstChunk(long position) {
        return BinarySearch.findPartitionPoint(
                0, sealedChunks.size(), index -> sealedChunks.get(index).getLastPosition() < position);
    }
}
