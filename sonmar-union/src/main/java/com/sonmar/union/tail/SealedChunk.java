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
import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.common.memory.SpillableBytes.Placement;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.LongBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyBloomFilter;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.SupersessionMarks;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A complete chunk, encoded off heap column by column. The columns leave memory when others need it, and those of an append-only table may
 * be dropped. A directory of each column's summary, offset and decoded size stays. Its size on the heap does not depend on the rows or the columns.
 */
final class SealedChunk implements TailChunk {
    private static final int START_OFFSET = LongSummary.BYTES;
    private static final int SIZE_OFFSET = START_OFFSET + Integer.BYTES;
    private static final int DIRECTORY_ENTRY_BYTES = SIZE_OFFSET + Long.BYTES;

    private final SpillableBytes data;

    /** The columns' entries, and then the start offsets. */
    private final SpillableBytes directory;

    /** Null for a keyed table, whose chunks also depend on all earlier changes. */
    private final @Nullable ChunkRereader rereader;

    private final int firstEntryRow;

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

    /** @param firstEntryRow the index of the chunk's first row in its log entry */
    SealedChunk(
            OpenChunk chunk,
            int firstEntryRow,
            TableDefinition table,
            SpillableMemory memory,
            @Nullable ChunkRereader rereader) {
        this.firstEntryRow = firstEntryRow;
        this.rereader = rereader;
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
        ByteSink entries = new ByteSink(columnCount * DIRECTORY_ENTRY_BYTES);
        entries.reserve(columnCount * DIRECTORY_ENTRY_BYTES).position(columnCount * DIRECTORY_ENTRY_BYTES);
        VectorCodec.write(chunk.startOffsets(), VectorCodec.Layout.CANONICAL, entries);
        data = ByteSink.borrowSink(2 * rowCount * columnCount, sink -> {
            writeColumns(chunk, table, summaries, entries.reserve(0), sink);
            return memory.copyBytes(
                    sink.reserve(0).array(), sink.size(), rereader == null ? Placement.EVICTABLE : Placement.DROPPABLE);
        });
        directory = memory.copyBytes(entries.reserve(0).array(), entries.size(), Placement.MEMORY);
    }

    private static void writeColumns(
            OpenChunk chunk, TableDefinition table, List<LongSummary> summaries, ByteBuffer entries, ByteSink sink) {
        List<Vector> columns = chunk.storedColumns().columns();
        for (int column = 0; column < columns.size(); column++) {
            int entry = column * DIRECTORY_ENTRY_BYTES;
            summaries.get(column).writeTo(entries, entry);
            entries.putInt(entry + START_OFFSET, sink.size())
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

    int getFirstEntryRow() {
        return firstEntryRow;
    }

    int getEncodedSize() {
        return data.getSize();
    }

    @Override
    public boolean isDropped() {
        return rereader != null && data.isDropped();
    }

    @Override
    public EncodedColumn getColumn(int storedColumn) {
        EncodedColumn column = openColumn(storedColumn);
        return rereader == null || column instanceof StoredColumn
                ? column
                : new DroppableColumn(column, storedColumn, rereader);
    }

    @Override
    public IntFunction<EncodedColumn> fetchColumns(Supplier<List<Integer>> storedColumns) {
        if (rereader == null || !data.isDropped()) {
            return this::getColumn;
        }
        List<Integer> fetched = storedColumns.get();
        List<EncodedColumn> columns = rereader.readColumns(this, fetched);
        return column -> columns.get(fetched.indexOf(column));
    }

    /** A spilled column, which is read from the log if its file no longer has it. */
    private final class DroppableColumn implements EncodedColumn {
        private final int storedColumn;
        private final ChunkRereader fallback;
        private EncodedColumn source;

        DroppableColumn(EncodedColumn source, int storedColumn, ChunkRereader fallback) {
            this.source = source;
            this.storedColumn = storedColumn;
            this.fallback = fallback;
        }

        @Override
        public Vector decodeRows(int @Nullable [] rows, int count, ArrayPool pool) {
            try {
                return source.decodeRows(rows, count, pool);
            } catch (LocalDiskException _) {
                source = fallback.readColumns(SealedChunk.this, List.of(storedColumn))
                        .getFirst();
                return source.decodeRows(rows, count, pool);
            }
        }

        @Override
        public boolean isWithin(long low, long high) {
            return source.isWithin(low, high);
        }
    }

    private EncodedColumn openColumn(int storedColumn) {
        ByteBuffer entries = readDirectory();
        return StoredColumn.openRange(
                data,
                getColumnOffset(entries, storedColumn),
                storedColumn + 1 == columnCount ? data.getSize() : getColumnOffset(entries, storedColumn + 1),
                rowCount,
                LongSummary.readFrom(entries, storedColumn * DIRECTORY_ENTRY_BYTES));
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
                                directory,
                                columnCount * DIRECTORY_ENTRY_BYTES,
                                directory.getSize(),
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
        ByteBuffer entries = readDirectory();
        int sum = 0;
        int end = bytes.limit();
        for (int column = columnCount - 1; column >= 0; column--) {
            int start = getColumnOffset(entries, column);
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
        return directory.findResidentBytes() instanceof ByteBuffer bytes
                ? bytes
                : directory.readRange(0, columnCount * DIRECTORY_ENTRY_BYTES);
    }

    private static int getColumnOffset(ByteBuffer entries, int storedColumn) {
        return entries.getInt(storedColumn * DIRECTORY_ENTRY_BYTES + START_OFFSET);
    }

    /** Pruning by time reads nothing off heap. */
    private LongSummary getSummary(int storedColumn) {
        return timeColumn >= 0 && storedColumn == FIRST_TABLE_COLUMN + timeColumn
                ? timeRange
                : LongSummary.readFrom(readDirectory(), storedColumn * DIRECTORY_ENTRY_BYTES);
    }
}
