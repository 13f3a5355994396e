package com.sonmar.logserver.storage;

import com.google.common.collect.Streams;
import com.sonmar.log.protocol.CommitRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.LongStream;

/** The part at each position of one data shard, from a start position on, at a few bytes each. */
public final class PositionMap {
    private static final int CHUNK_POSITIONS = 256;

    /** Each field is two columns, so that the high halves pack to nothing. */
    private static final int EPOCH = 0;

    /** The staging index minus the position, which varies little. */
    private static final int INDEX_OFFSET = 2;

    private static final int CATALOG_VERSION = 4;
    private static final int TABLE_ID = 6;
    private static final int COLUMN_COUNT = 8;

    private record Chunk(PackedRows rows, long minIndex, long maxIndex) {}

    private final List<Chunk> chunks = new ArrayList<>();
    private final int[] lastRows = new int[CHUNK_POSITIONS * COLUMN_COUNT];
    private long startPosition;
    private long endPosition;
    private long indexEnd;

    public PositionMap(long startPosition) {
        this.startPosition = startPosition;
        endPosition = startPosition;
    }

    public long getStartPosition() {
        return startPosition;
    }

    public long getEndPosition() {
        return endPosition;
    }

    /** Returns the end of the staging indexes of all parts that were added. */
    public long getIndexEnd() {
        return indexEnd;
    }

    public void addPart(CommitRecord.Part part) {
        int row = (int) ((endPosition - startPosition) % CHUNK_POSITIONS);
        setField(row, EPOCH, part.staged().epoch());
        setField(row, INDEX_OFFSET, part.staged().index() - endPosition);
        setField(row, CATALOG_VERSION, part.catalogVersion());
        setField(row, TABLE_ID, part.staged().tableId());
        endPosition++;
        indexEnd = Math.max(indexEnd, part.staged().index() + 1);
        if (row == CHUNK_POSITIONS - 1) {
            LongSummaryStatistics indexes =
                    streamIndexes(endPosition - CHUNK_POSITIONS, endPosition).summaryStatistics();
            chunks.add(new Chunk(new PackedRows(lastRows, COLUMN_COUNT), indexes.getMin(), indexes.getMax()));
        }
    }

    public long getEpoch(long position) {
        return getField(position, EPOCH);
    }

    public long getIndex(long position) {
        return position + getField(position, INDEX_OFFSET);
    }

    public long getCatalogVersion(long position) {
        return getField(position, CATALOG_VERSION);
    }

    public long getTableId(long position) {
        return getField(position, TABLE_ID);
    }

    /** Returns the lowest staging index from {@code fromPosition} on, or {@link Long#MAX_VALUE}. Before the start, it is the position. */
    public long findMinIndex(long fromPosition) {
        if (fromPosition < startPosition) {
            return fromPosition;
        }
        int nextChunk = (int) Math.min(chunks.size(), (fromPosition - startPosition) / CHUNK_POSITIONS + 1);
        return Streams.concat(
                        streamIndexes(fromPosition, getChunkStart(nextChunk)),
                        chunks.subList(nextChunk, chunks.size()).stream().mapToLong(Chunk::minIndex),
                        streamIndexes(Math.max(fromPosition, getChunkStart(chunks.size())), endPosition))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the first staging index from {@code fromIndex} on that no position has, or {@code endIndex} if that is lower. */
    public long findUnlistedIndex(long fromIndex, long endIndex) {
        BitSet listedOffsets = new BitSet();
        for (int chunk = 0; chunk <= chunks.size(); chunk++) {
            if (chunk == chunks.size()
                    || (chunks.get(chunk).maxIndex() >= fromIndex
                            && chunks.get(chunk).minIndex() < endIndex)) {
                streamIndexes(getChunkStart(chunk), Math.min(getChunkStart(chunk + 1), endPosition))
                        .filter(index -> fromIndex <= index && index < endIndex)
                        .forEach(index -> listedOffsets.set(Math.toIntExact(index - fromIndex)));
            }
        }
        return Math.min(endIndex, fromIndex + listedOffsets.nextClearBit(0));
    }

    /** Discards leading chunks that are wholly before both {@code position} and the staging index {@code index}. */
    public void discardBefore(long position, long index) {
        int count = 0;
        while (count < chunks.size()
                && getChunkStart(count + 1) <= position
                && chunks.get(count).maxIndex() < index) {
            count++;
        }
        startPosition = getChunkStart(count);
        chunks.subList(0, count).clear();
    }

    private long getChunkStart(int chunk) {
        return startPosition + (long) chunk * CHUNK_POSITIONS;
    }

    private LongStream streamIndexes(long fromPosition, long toPosition) {
        return LongStream.range(fromPosition, toPosition).map(this::getIndex);
    }

    private void setField(int row, int column, long value) {
        lastRows[row * COLUMN_COUNT + column] = (int) (value >> Integer.SIZE);
        lastRows[row * COLUMN_COUNT + column + 1] = (int) value;
    }

    private long getField(long position, int column) {
        long offset = Objects.checkIndex(position - startPosition, endPosition - startPosition);
        int chunk = (int) (offset / CHUNK_POSITIONS);
        int row = (int) (offset % CHUNK_POSITIONS);
        return (long) getValue(chunk, row, column) << Integer.SIZE
                | Integer.toUnsignedLong(getValue(chunk, row, column + 1));
    }

    private int getValue(int chunk, int row, int column) {
        return chunk == chunks.size()
                ? lastRows[row * COLUMN_COUNT + column]
                : chunks.get(chunk).rows().getValue(row, column);
    }
}
