package com.sonmar.archive.parquet;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import com.google.common.base.Suppliers;
import com.sonmar.archive.parquet.ParquetFooter.ChunkMetadata;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Decodes selected rows straight from a chunk of {@link ColumnChunkWriter}, which is decompressed when the first row is
 * needed. {@link ColumnChunkReader} reads the chunks of other writers.
 */
public final class ChunkBlocks implements ColumnBlocks {
    /** This many arbitrary bytes follow a page, so that its last values can be unpacked with a whole vector load. */
    public static final int PADDING_BYTES = 64;

    private final DataType type;
    private final SchemaElement column;
    private final ChunkMetadata chunk;
    private final LongSummary summary;
    private final Supplier<PageValues> rowValues;

    /** {@code bytes} holds the verified chunk, which has a non-null value, and then the padding. */
    public ChunkBlocks(String path, DataType type, SchemaElement column, ChunkMetadata chunk, byte[] bytes) {
        this.type = type;
        this.column = column;
        this.chunk = chunk;
        summary = type.getRepresentation() == Representation.LONG && chunk.min() != null && chunk.max() != null
                ? new LongSummary(
                        (Long) ParquetTypes.decodeBound(type, chunk.min()),
                        (Long) ParquetTypes.decodeBound(type, chunk.max()),
                        chunk.nullCount() != 0)
                : LongSummary.UNKNOWN;
        rowValues = Suppliers.memoize(() -> {
            try {
                return openPages(bytes);
            } catch (IOException | RuntimeException e) {
                throw new SonmarException(
                        SqlState.DATA_CORRUPTED,
                        "%s: could not decode column \"%s\": %s".formatted(path, column.getName(), e.getMessage()),
                        e);
            }
        });
    }

    public long getUncompressedLength() {
        return chunk.uncompressedLength();
    }

    @Override
    public LongSummary getSummary(int block) {
        return summary;
    }

    @Override
    public EncodedColumn getBlock(int block, int rowCount) {
        return new EncodedColumn() {
            @Override
            public Vector decodeRows(int @Nullable [] rows, int count, ArrayPool pool) {
                int firstRow = block * Batch.TARGET_ROW_COUNT;
                return ParquetTypes.fromPhysical(
                        type,
                        rowValues.get().decodeValues(firstRow, count == rowCount ? null : rows, count, null, pool));
            }

            @Override
            public boolean isWithin(long low, long high) {
                return summary.isWithin(low, high);
            }
        };
    }

    /** Returns values that are indexed by row. */
    private PageValues openPages(byte[] bytes) throws IOException {
        ByteArrayInputStream input = new ByteArrayInputStream(bytes);
        PageHeader header = Util.readPageHeader(input);
        Vector dictionary = null;
        if (header.getType() == PageType.DICTIONARY_PAGE) {
            int size = requireNonNull(header.getDictionary_page_header()).getNum_values();
            dictionary = PageValues.openPlain(column, readBody(header, bytes, input), size)
                    .decodeValues(0, null, size, null, ArrayPool.createAllocating());
            header = Util.readPageHeader(input);
        }
        DataPageHeader dataHeader = requireNonNull(header.getData_page_header());
        ByteBuffer page = readBody(header, bytes, input);
        if (input.available() != PADDING_BYTES) {
            throw new IOException(input.available() - PADDING_BYTES + " bytes follow the data page");
        }
        int rowCount = dataHeader.getNum_values();
        int valueCount = Math.toIntExact(rowCount - chunk.nullCount());
        int levelStart = 0;
        if (column.getRepetition_type() == FieldRepetitionType.OPTIONAL) {
            int levelEnd = page.getInt() + page.position();
            levelStart = valueCount == rowCount ? 0 : PageValues.skipRunHeader(page, rowCount);
            page.position(levelEnd);
        }
        PageValues values = switch (requireNonNull(dataHeader.getEncoding())) {
            case PLAIN -> PageValues.openPlain(column, page, valueCount);
            case PLAIN_DICTIONARY -> PageValues.openIndexes(requireNonNull(dictionary), page, valueCount);
            case DELTA_BINARY_PACKED ->
                new DeltaValues(page, valueCount, column.getType() == Type.INT32 ? Integer.SIZE : Long.SIZE);
            default -> throw new IOException("unexpected encoding " + dataHeader.getEncoding());
        };
        return valueCount == rowCount ? values : insertNulls(values, valueCount, page, levelStart, rowCount);
    }

    /** Returns a buffer that is positioned at the decompressed page. */
    private ByteBuffer readBody(PageHeader header, byte[] bytes, ByteArrayInputStream input) throws IOException {
        int start = bytes.length - input.available();
        input.skipNBytes(header.getCompressed_page_size());
        if (chunk.codec() == CompressionCodec.UNCOMPRESSED) {
            return ByteSink.wrap(bytes).position(start);
        }
        int size = header.getUncompressed_page_size();
        byte[] body = new byte[size + PADDING_BYTES];
        long actualSize = Zstd.decompressByteArray(body, 0, size, bytes, start, header.getCompressed_page_size());
        if (actualSize != size) {
            throw new IOException("a page has " + actualSize + " bytes in place of " + size);
        }
        return ByteSink.wrap(body);
    }

    /** Maps each row to its value by counting the set bits of the definition levels that precede it. */
    private static PageValues insertNulls(
            PageValues values, int valueCount, ByteBuffer page, int levelStart, int rowCount) {
        long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        int[] ranks = new int[words.length + 1];
        for (int word = 0; word < words.length; word++) {
            words[word] = page.getLong(levelStart + word * Long.BYTES);
            ranks[word + 1] = ranks[word] + Long.bitCount(words[word]);
        }
        return (firstRow, rows, count, _, pool) -> {
            int first = Math.min(ranks[firstRow / Long.SIZE], valueCount - 1) & -IntegerEncodings.MINIBLOCK_SIZE;
            int[] indexes = pool.takeInts(count);
            boolean[] nulls = new boolean[count];
            boolean hasNulls = false;
            for (int i = 0; i < count; i++) {
                int row = firstRow + (rows == null ? i : rows[i]);
                long word = words[row >>> 6];
                // A null row takes the next value, or else the last.
                indexes[i] = Math.min(ranks[row >>> 6] + Long.bitCount(word & ~(-1L << row)), valueCount - 1) - first;
                nulls[i] = (word >>> row & 1) == 0;
                hasNulls |= nulls[i];
            }
            return values.decodeValues(first, indexes, count, hasNulls ? nulls : null, pool);
        };
    }
}
