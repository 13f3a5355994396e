package com.sonmar.archive;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.ByteStreams;
import com.sonmar.archive.parquet.ChunkBlocks;
import com.sonmar.archive.parquet.ParquetFooter;
import com.sonmar.archive.parquet.ParquetFooter.ChunkMetadata;
import com.sonmar.archive.parquet.ParquetFooter.RowGroupMetadata;
import com.sonmar.archive.parquet.ParquetTypes;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.WideValues;
import com.sonmar.common.codec.Checksums;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Representation;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads data files and deletion vectors, with no Iceberg metadata. Footers, compressed column chunks and deletion
 * vectors are verified and then cached, and concurrent readers share each load. Methods block and are thread-safe.
 */
public final class ArchiveReader {
    /** One request fetches this much of a file's end: its footer and, for a small file, every chunk. */
    private static final int FOOTER_READ_BYTES = 128 << 10;
    /** Reading over a gap of this size costs less than another request. */
    private static final int MAX_COALESCED_GAP_BYTES = 512 << 10;

    private static final int SKIP_BUFFER_BYTES = 64 << 10;
    private static final int CACHE_ENTRY_BYTES = 200;

    private final ObjectStore store;
    private final HedgedRequests hedging = new HedgedRequests();
    private final AsyncCache<String, ParquetFooter> footers =
            Caches.create(HeapLimit.PARQUET_FOOTERS.getBytes(), ParquetFooter::estimateSizeInBytes);
    private final AsyncCache<DeletionVector, RoaringBitmap> deletedRows = Caches.create(
            HeapLimit.DELETION_VECTORS.getBytes(), bitmap -> CACHE_ENTRY_BYTES + bitmap.getLongSizeInBytes());
    private final AsyncCache<ChunkRange, byte[]> chunks;

    private record ChunkRange(String path, long offset, int length, int checksum) {
        ChunkRange(String path, ChunkMetadata chunk) {
            this(path, chunk.offset(), chunk.length(), chunk.checksum());
        }

        long getEnd() {
            return offset + length;
        }

        boolean isIntact(byte[] source, long sourceOffset) {
            return Checksums.computeCrc32c(source, (int) (offset - sourceOffset), length) == checksum;
        }

        byte[] createArray() {
            return new byte[length + ChunkBlocks.PADDING_BYTES];
        }

        byte[] copyFromFile(byte[] file) {
            byte[] bytes = createArray();
            System.arraycopy(file, (int) offset, bytes, 0, length);
            return bytes;
        }

        LocalChunks.Key getLocalKey() {
            return new LocalChunks.Key(path, offset);
        }
    }

    /** Creates a reader whose column chunks take at most {@code chunkCacheBytes}. */
    public ArchiveReader(ObjectStore store, long chunkCacheBytes) {
        this.store = store;
        chunks = Caches.create(chunkCacheBytes, bytes -> (long) CACHE_ENTRY_BYTES + bytes.length);
    }

    /** Even a cache of size 0 keeps an entry until another thread evicts it. */
    @VisibleForTesting
    void clearChunkCache() {
        chunks.synchronous().invalidateAll();
    }

    /** Returns, in file order, the row groups that may have a row within {@code bounds}. */
    public List<RowGroup> listRowGroups(TableDefinition table, ArchiveFile file, ScanBounds bounds) {
        ParquetFooter footer = loadFooter(file);
        List<RowGroup> rowGroups = new ArrayList<>();
        for (int index = 0; index < footer.rowGroups().size(); index++) {
            RowGroupMetadata rowGroup = footer.rowGroups().get(index);
            if (bounds.ranges().keySet().stream()
                    .allMatch(column -> overlapsBounds(table, footer, rowGroup, bounds, column))) {
                rowGroups.add(describeRowGroup(table, footer, index));
            }
        }
        return rowGroups;
    }

    /**
     * Fetches a row group's columns, and returns an iterator that decodes them without further I/O. Deleted rows are
     * included.
     *
     * @param columns indexes into the table's columns, or {@link HiddenColumn} indexes; may be empty
     */
    public Iterator<FileBatch> readRowGroup(
            TableDefinition table, ArchiveFile file, RowGroup rowGroup, List<Integer> columns) {
        List<ColumnBlocks> blocks = fetchColumns(table, file, rowGroup, columns, LocalChunks.NONE);
        long decodedBytes = measureColumns(table, file, rowGroup, columns).decodedBytes();
        // A power of two divides the size of a block, so no batch spans two blocks.
        int batchRowCount = Integer.highestOneBit(Math.clamp(
                WideValues.MAX_BATCH_BYTES * rowGroup.rowCount() / Math.max(1, decodedBytes),
                1,
                Batch.TARGET_ROW_COUNT));
        return IntStream.iterate(0, start -> start < rowGroup.rowCount(), start -> start + batchRowCount)
                .mapToObj(start -> {
                    int block = start / Batch.TARGET_ROW_COUNT;
                    int blockStart = block * Batch.TARGET_ROW_COUNT;
                    int blockRowCount = Math.min(Batch.TARGET_ROW_COUNT, rowGroup.rowCount() - blockStart);
                    List<EncodedColumn> encoded = blocks.stream()
                            .map(column -> column.getBlock(block, blockRowCount))
                            .toList();
                    int firstRow = start - blockStart;
                    int rowCount = Math.min(batchRowCount, blockRowCount - firstRow);
                    int[] rows = rowCount == blockRowCount
                            ? null
                            : IntStream.range(firstRow, firstRow + rowCount).toArray();
                    return new FileBatch(
                            new EncodedBatch(encoded, rows, rowCount).decodeRows(), rowGroup.firstRow() + start);
                })
                .iterator();
    }

    /** Like {@link #readRowGroup}, but decodes only the rows that the caller selects. */
    public List<ColumnBlocks> fetchColumns(
            TableDefinition table,
            ArchiveFile file,
            RowGroup rowGroup,
            List<Integer> columns,
            LocalChunks localChunks) {
        ParquetFooter footer = loadFooter(file);
        RowGroupMetadata metadata = footer.rowGroups().get(rowGroup.index());
        Map<Column, Integer> fileColumns = new HashMap<>();
        List<Column> storedColumns = ScanColumns.getStoredColumns(table, columns);
        for (Column column : storedColumns) {
            int index = footer.findColumn(column.id());
            if (index >= 0 && metadata.chunks().get(index).nullCount() != metadata.rowCount()) {
                fileColumns.put(column, index);
            }
        }
        List<ChunkRange> ranges = fileColumns.values().stream()
                .map(index -> new ChunkRange(file.path(), metadata.chunks().get(index)))
                .toList();
        Map<ChunkRange, byte[]> bytes =
                Futures.getResult(chunks.getAll(ranges, missing -> fetchChunks(missing, localChunks)));
        Map<Column, ColumnBlocks> blocks = new HashMap<>();
        fileColumns.forEach((column, index) -> {
            ChunkMetadata chunk = metadata.chunks().get(index);
            blocks.put(
                    column,
                    new ChunkBlocks(
                            file.path(),
                            column.type(),
                            footer.columns().get(index),
                            chunk,
                            requireNonNull(bytes.get(new ChunkRange(file.path(), chunk)))));
        });
        return columns.stream()
                .map(column -> ScanColumns.deriveColumn(table, column, blocks))
                .toList();
    }

    /** Returns the size of {@code columns}, as in {@link #readRowGroup}, from the file's footer. */
    public RowGroupSize measureColumns(
            TableDefinition table, ArchiveFile file, RowGroup rowGroup, List<Integer> columns) {
        ParquetFooter footer = loadFooter(file);
        List<ChunkMetadata> groupChunks =
                footer.rowGroups().get(rowGroup.index()).chunks();
        long pageBytes = 0;
        long decodedBytes = 0;
        for (int column : columns) {
            int index = column < 0
                    ? -1
                    : footer.findColumn(table.columns().get(column).id());
            long uncompressedBytes = 0;
            if (index >= 0) {
                ChunkMetadata chunk = groupChunks.get(index);
                uncompressedBytes = chunk.uncompressedLength();
                pageBytes += chunk.length() + (uncompressedBytes == chunk.length() ? 0 : uncompressedBytes);
            }
            decodedBytes += Math.max(uncompressedBytes, (long) Long.BYTES * rowGroup.rowCount());
        }
        return new RowGroupSize(pageBytes, decodedBytes);
    }

    /** Returns bounds of a row group's values of {@code column}, which is held as an integer and has no nulls. */
    public IntegerRange getColumnRange(TableDefinition table, ArchiveFile file, RowGroup rowGroup, int column) {
        ParquetFooter footer = loadFooter(file);
        Column stored = table.columns().get(column);
        ChunkMetadata chunk = footer.rowGroups().get(rowGroup.index()).chunks().get(footer.findColumn(stored.id()));
        return new IntegerRange((Long) ParquetTypes.decodeBound(stored.type(), requireNonNull(chunk.min())), (Long)
                ParquetTypes.decodeBound(stored.type(), requireNonNull(chunk.max())));
    }

    /** Returns the file row numbers that the snapshot deletes. The bitmap is shared, so nobody changes it. */
    public RoaringBitmap loadDeletedRows(ArchiveFile file) {
        DeletionVector location = file.deletionVector();
        if (location == null) {
            return new RoaringBitmap();
        }
        return Futures.getResult(deletedRows.get(
                location, key -> DeletionVectorCodec.decode(key, readRange(key.path(), key.offset(), key.length()))));
    }

    /** Passes the rows that the snapshot does not delete to {@code consumer}, in file order. */
    public void readLiveRows(TableDefinition table, ArchiveFile file, List<Integer> columns, Consumer<Batch> consumer) {
        RoaringBitmap deleted = loadDeletedRows(file);
        for (RowGroup rowGroup : listRowGroups(table, file, ScanBounds.ALL)) {
            readRowGroup(table, file, rowGroup, columns)
                    .forEachRemaining(rows -> consumer.accept(rows.selectLiveRows(deleted)));
        }
    }

    /** Like {@link #readLiveRows}, without the rows whose non-null value in the output at {@code filterIndex} satisfies {@code isExcluded}. */
    public void readLiveRowsExcept(
            TableDefinition table,
            ArchiveFile file,
            List<Integer> columns,
            int filterIndex,
            LongPredicate isExcluded,
            Consumer<Batch> consumer) {
        readLiveRows(table, file, columns, batch -> {
            LongVector values = (LongVector) batch.getColumn(filterIndex);
            int[] rows = IntStream.range(0, batch.rowCount())
                    .filter(row -> values.isNull(row) || !isExcluded.test(values.values()[row]))
                    .toArray();
            consumer.accept(batch.select(rows, rows.length));
        });
    }

    private static boolean overlapsBounds(
            TableDefinition table, ParquetFooter footer, RowGroupMetadata rowGroup, ScanBounds bounds, int scanColumn) {
        if (scanColumn == HiddenColumn.ROW_IDENTITY.getIndex()) {
            return true;
        }
        Column column = StoredColumns.getColumn(table, scanColumn);
        int index = footer.findColumn(column.id());
        if (index < 0 || rowGroup.chunks().get(index).nullCount() == rowGroup.rowCount()) {
            return false;
        }
        ChunkMetadata chunk = rowGroup.chunks().get(index);
        // A chunk that was written before its numeric column was widened has bounds in the narrow representation.
        return column.type().getRepresentation() == Representation.OBJECT
                || chunk.min() == null
                || chunk.max() == null
                || bounds.overlaps(
                        scanColumn,
                        ParquetTypes.decodeBound(column.type(), chunk.min()),
                        ParquetTypes.decodeBound(column.type(), chunk.max()));
    }

    private static RowGroup describeRowGroup(TableDefinition table, ParquetFooter footer, int index) {
        RowGroupMetadata rowGroup = footer.rowGroups().get(index);
        long minTime = Long.MIN_VALUE;
        long maxTime = Long.MAX_VALUE;
        if (table.timeColumn() != null) {
            Column column = table.columns().get(table.timeColumn());
            ChunkMetadata chunk = rowGroup.chunks().get(footer.findColumn(column.id()));
            if (chunk.min() != null && chunk.max() != null) {
                minTime = (Long) ParquetTypes.decodeBound(column.type(), chunk.min());
                maxTime =
                        chunk.nullCount() == 0 ? (Long) ParquetTypes.decodeBound(column.type(), chunk.max()) : maxTime;
            }
        }
        return new RowGroup(
                index, Math.toIntExact(rowGroup.firstRow()), Math.toIntExact(rowGroup.rowCount()), minTime, maxTime);
    }

    private ParquetFooter loadFooter(ArchiveFile file) {
        return Futures.getResult(footers.get(file.path(), path -> fetchFooter(path, file.sizeInBytes())));
    }

    private ParquetFooter fetchFooter(String path, long fileSize) {
        long suffixOffset = Math.max(0, fileSize - FOOTER_READ_BYTES);
        byte[] suffix = readRange(path, suffixOffset, (int) (fileSize - suffixOffset));
        ParquetFooter footer = ParquetFooter.readVerified(
                path,
                fileSize,
                (offset, length) -> offset >= suffixOffset
                        ? copyRange(suffix, (int) (offset - suffixOffset), length)
                        : readRange(path, offset, length));
        if (suffixOffset == 0) {
            footer.rowGroups().stream()
                    .flatMap(rowGroup -> rowGroup.chunks().stream())
                    .map(chunk -> new ChunkRange(path, chunk))
                    .filter(range -> range.isIntact(suffix, 0))
                    .forEach(range -> chunks.put(range, CompletableFuture.completedFuture(range.copyFromFile(suffix))));
        }
        return footer;
    }

    /** Fetches chunks of one file, with one parallel request for each run of neighboring chunks. */
    private Map<ChunkRange, byte[]> fetchChunks(Set<? extends ChunkRange> ranges, LocalChunks localChunks) {
        Map<ChunkRange, byte[]> bytesByRange = new HashMap<>();
        List<List<ChunkRange>> runs = new ArrayList<>();
        for (ChunkRange range : ranges.stream()
                .sorted(Comparator.comparingLong(ChunkRange::offset))
                .toList()) {
            if (localChunks.findChunk(range.getLocalKey()) instanceof byte[] bytes) {
                bytesByRange.put(range, bytes);
                continue;
            }
            if (runs.isEmpty() || range.offset() - runs.getLast().getLast().getEnd() > MAX_COALESCED_GAP_BYTES) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(range);
        }
        List<Future<Map<ChunkRange, byte[]>>> otherDownloads = runs.stream()
                .skip(1)
                .map(run -> Caches.IO_EXECUTOR.submit(() -> downloadChunks(run)))
                .toList();
        if (!runs.isEmpty()) {
            Map<ChunkRange, byte[]> downloaded = downloadChunks(runs.getFirst());
            otherDownloads.forEach(download -> downloaded.putAll(Futures.getResult(download)));
            downloaded.forEach((range, bytes) -> localChunks.offerChunk(range.getLocalKey(), bytes));
            bytesByRange.putAll(downloaded);
        }
        return bytesByRange;
    }

    private Map<ChunkRange, byte[]> downloadChunks(List<ChunkRange> run) {
        ChunkRange first = run.getFirst();
        int length = Math.toIntExact(run.getLast().getEnd() - first.offset());
        return hedging.runRead(
                length, () -> store.readRange(first.path(), first.offset(), length, body -> readChunks(run, body)));
    }

    /** Reads each chunk from the response into its own array, and verifies it while it is in the CPU cache. */
    private static Map<ChunkRange, byte[]> readChunks(List<ChunkRange> run, InputStream body) throws IOException {
        Map<ChunkRange, byte[]> bytesByRange = new HashMap<>();
        long offset = run.getFirst().offset();
        for (ChunkRange range : run) {
            byte[] bytes = range.createArray();
            skipBytes(body, (int) (range.offset() - offset));
            ByteStreams.readFully(body, bytes, 0, range.length());
            if (!range.isIntact(bytes, range.offset())) {
                throw SqlState.DATA_CORRUPTED.toException(
                        "object %s is corrupt: the column chunk at offset %d has a wrong checksum",
                        range.path(), range.offset());
            }
            bytesByRange.put(range, bytes);
            offset = range.getEnd();
        }
        return bytesByRange;
    }

    /** {@link InputStream#skip} would make a system call for every few kilobytes. */
    private static void skipBytes(InputStream body, int byteCount) throws IOException {
        byte[] buffer = new byte[Math.min(byteCount, SKIP_BUFFER_BYTES)];
        for (int remaining = byteCount; remaining > 0; remaining -= buffer.length) {
            ByteStreams.readFully(body, buffer, 0, Math.min(remaining, buffer.length));
        }
    }

    private byte[] readRange(String path, long offset, int length) {
        return hedging.runRead(length, () -> store.readRange(path, offset, length));
    }

    private static byte[] copyRange(byte[] source, int start, int length) {
        return source.length == length ? source : Arrays.copyOfRange(source, start, start + length);
    }
}
