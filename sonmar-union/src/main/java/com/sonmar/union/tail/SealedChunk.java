package com.sonmar.union.tail;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.StoredColumn;
import com.sonmar.common.codec.VectorCodec;
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.LongBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyBloomFilter;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.SupersessionMarks;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A complete chunk, encoded off heap column by column, after a directory of each column's summary, offset and decoded size.
 * Its size on the heap does not depend on the rows or the columns.
 */
final class SealedChunk implements TailChunk {
    private static final int START_OFFSET = LongSummary.BYTES;
    private static final int SIZE_OFFSET = START_OFFSET + Integer.BYTES;
    private static final int DIRECTORY_ENTRY_BYTES = SIZE_OFFSET + Long.BYTES;

    private final SpillableBytes data;

    private final int columnCount;
    private final LongSummary positions;
    private final LongSummary timeRange;
    private final int rowCount;
    private final int bucketCount;
    private final @Nullable SupersessionMarks marks;
    private final @Nullable KeyBloomFilter keyFilter;
    private final int timeColumn;
    private final @Nullable TimeSummary times;

    /** Keeps the compiler from removing the loads of {@link #prefetchRow}. */
    @SuppressWarnings("unused")
    private int prefetchedSum;

    SealedChunk(OpenChunk chunk, TableDefinition table, SpillableMemory memory) {
        Integer timeColumn = table.timeColumn();
        List<Vector> columns = chunk.storedColumns().columns();
        rowCount = chunk.getRowCount();
        marks = chunk.marks();
        keyFilter = table.isKeyed() ? new KeyBloomFilter(rowCount, memory) : null;
        if (keyFilter != null) {
            keyFilter.addKeys(KeyDigests.of(chunk.storedColumns().selectColumns(TailChunk.getDigestColumns(table))));
        }
        columnCount = columns.size();
        List<LongSummary> summaries = columns.stream().map(LongSummary::of).toList();
        positions = summaries.get(POSITION_COLUMN);
        timeRange = timeColumn == null ? LongSummary.UNKNOWN : summaries.get(FIRST_TABLE_COLUMN + timeColumn);
        this.timeColumn = Objects.requireNonNullElse(timeColumn, -1);
        times = timeColumn == null
                ? null
                : TimeSummary.create((LongVector) columns.get(FIRST_TABLE_COLUMN + timeColumn), memory);
        bucketCount = chunk.startOffsets().size();
        data = ByteSink.borrowSink(2 * rowCount * columns.size(), sink -> {
            writeColumns(chunk, table, summaries, sink);
            return memory.allocateImmutable(sink.reserve(0).array(), sink.size());
        });
    }

    private static void writeColumns(
            OpenChunk chunk, TableDefinition table, List<LongSummary> summaries, ByteSink sink) {
        List<Vector> columns = chunk.storedColumns().columns();
        sink.reserve(columns.size() * DIRECTORY_ENTRY_BYTES).position(columns.size() * DIRECTORY_ENTRY_BYTES);
        VectorCodec.write(chunk.startOffsets(), VectorCodec.Layout.CANONICAL, sink);
        for (int column = 0; column < columns.size(); column++) {
            int entry = column * DIRECTORY_ENTRY_BYTES;
            summaries.get(column).writeTo(sink.reserve(0), entry);
            sink.reserve(0)
                    .putInt(entry + START_OFFSET, sink.size())
                    .putLong(entry + SIZE_OFFSET, chunk.getFlatSizeInBytes(column));
            // A change reads its key's previous version from any earlier chunk, which must not decompress a whole
            // column.
            boolean compressesText = !table.isKeyed() && !(columns.get(column) instanceof DictionaryVector);
            VectorCodec.write(
                    columns.get(column),
                    compressesText ? VectorCodec.Layout.CANONICAL : VectorCodec.Layout.TRANSIENT,
                    sink);
        }
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public long getFirstPosition() {
        return positions.min();
    }

    @Override
    public long getLastPosition() {
        return positions.max();
    }

    @Override
    public EncodedColumn getColumn(int storedColumn) {
        ByteBuffer directory = readDirectory();
        return StoredColumn.openRange(
                data,
                getColumnOffset(directory, storedColumn),
                storedColumn + 1 == columnCount ? data.getSize() : getColumnOffset(directory, storedColumn + 1),
                rowCount,
                LongSummary.readFrom(directory, storedColumn * DIRECTORY_ENTRY_BYTES));
    }

    @Override
    public long getFlatSizeInBytes(int storedColumn) {
        return readDirectory().getLong(storedColumn * DIRECTORY_ENTRY_BYTES + SIZE_OFFSET);
    }

    @Override
    public @Nullable SupersessionMarks marks() {
        return marks;
    }

    @Override
    public long[] readStartOffsets() {
        return ((LongVector) StoredColumn.openRange(
                                data,
                                columnCount * DIRECTORY_ENTRY_BYTES,
                                getColumnOffset(readDirectory(), 0),
                                bucketCount,
                                LongSummary.UNKNOWN)
                        .decodeRows(null, bucketCount, ArrayPool.createAllocating()))
                .values();
    }

    @Override
    public long getMax(int tableColumn) {
        LongSummary summary = getSummary(FIRST_TABLE_COLUMN + tableColumn);
        return summary.hasNulls() ? Long.MAX_VALUE : summary.max();
    }

    @Override
    public int @Nullable [] findCandidateRows(List<LongBounds> bounds) {
        int[] rows = null;
        for (LongBounds column : bounds) {
            LongSummary summary = getSummary(FIRST_TABLE_COLUMN + column.getColumn());
            if (!column.overlaps(summary.min(), summary.max())) {
                return new int[0];
            }
            if (times != null && column.getColumn() == timeColumn) {
                rows = times.findRows(column);
            }
        }
        return rows;
    }

    /** Loads each column's header, and the byte at which evenly packed values would have {@code row}. */
    @Override
    public void prefetchRow(int row) {
        if (!(data.findResidentBytes() instanceof ByteBuffer bytes)) {
            return;
        }
        int sum = 0;
        int end = bytes.limit();
        for (int column = columnCount - 1; column >= 0; column--) {
            int start = getColumnOffset(bytes, column);
            sum += bytes.get(start) + bytes.get(start + (int) ((long) (end - start) * row / rowCount));
            end = start;
        }
        prefetchedSum = sum;
    }

    @Override
    public boolean mayContainAny(KeyDigests keys) {
        return keyFilter == null || keyFilter.mayContainAny(keys);
    }

    private ByteBuffer readDirectory() {
        return data.findResidentBytes() instanceof ByteBuffer bytes
                ? bytes
                : data.readRange(0, columnCount * DIRECTORY_ENTRY_BYTES);
    }

    private static int getColumnOffset(ByteBuffer directory, int storedColumn) {
        return directory.getInt(storedColumn * DIRECTORY_ENTRY_BYTES + START_OFFSET);
    }

    /** Pruning by time reads no page of a spilled chunk. */
    private LongSummary getSummary(int storedColumn) {
        return timeColumn >= 0 && storedColumn == FIRST_TABLE_COLUMN + timeColumn
                ? timeRange
                : LongSummary.readFrom(readDirectory(), storedColumn * DIRECTORY_ENTRY_BYTES);
    }
}
