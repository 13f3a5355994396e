package com.sonmar.archive.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import com.sonmar.common.error.SqlState;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.parquet.DataPageV1;
import io.trino.parquet.DataPageV2;
import io.trino.parquet.DictionaryPage;
import io.trino.parquet.Page;
import io.trino.parquet.ParquetCompressionUtils;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetEncoding;
import io.trino.parquet.reader.PageReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** Splits a column chunk into pages, which are decompressed as Trino's decoders reach them. */
final class ChunkPages {
    private static final ParquetDataSourceId SOURCE_ID = new ParquetDataSourceId("column chunk");

    private final List<StoredPage> pages;
    private final CompressionCodec codec;

    private ChunkPages(List<StoredPage> pages, CompressionCodec codec) {
        this.pages = pages;
        this.codec = codec;
    }

    private record StoredPage(PageHeader header, Slice body) {
        @Nullable
        Encoding getEncoding() {
            return switch (requireNonNull(header.getType())) {
                case DATA_PAGE -> requireNonNull(header.getData_page_header()).getEncoding();
                case DATA_PAGE_V2 ->
                    requireNonNull(header.getData_page_header_v2()).getEncoding();
                default -> Encoding.PLAIN_DICTIONARY;
            };
        }

        boolean usesDictionary() {
            return getEncoding() == Encoding.PLAIN_DICTIONARY || getEncoding() == Encoding.RLE_DICTIONARY;
        }
    }

    static ChunkPages read(ParquetFooter.ChunkMetadata chunk, byte[] bytes) throws IOException {
        List<StoredPage> pages = new ArrayList<>();
        ByteArrayInputStream input = new ByteArrayInputStream(bytes);
        while (input.available() > 0) {
            long pageOffset = chunk.offset() + bytes.length - input.available();
            PageHeader header = EncodingCheck.readPageHeader(input);
            Slice body =
                    Slices.wrappedBuffer(bytes, bytes.length - input.available(), header.getCompressed_page_size());
            input.skipNBytes(body.length());
            if (header.isSetCrc()
                    && header.getCrc()
                            != Hashing.crc32().hashBytes(body.toByteBuffer()).asInt()) {
                throw SqlState.DATA_CORRUPTED.toException(
                        "the page at offset %d does not match its checksum", pageOffset);
            }
            if (header.getType() != PageType.INDEX_PAGE) {
                pages.add(new StoredPage(header, body));
            }
        }
        return new ChunkPages(pages, chunk.codec());
    }

    boolean hasOnlyDeltaIntegers() {
        return pages.stream().allMatch(page -> page.getEncoding() == Encoding.DELTA_BINARY_PACKED);
    }

    /** The reader always decodes the definition levels, since some writers state a {@code null_count} of 0 wrongly. */
    PageReader createPageReader() {
        return new PageReader(
                SOURCE_ID,
                CompressionCodec.UNCOMPRESSED,
                Iterators.transform(pages.iterator(), page -> decodePage(page.header(), page.body(), codec)),
                pages.stream().allMatch(StoredPage::usesDictionary),
                false,
                Optional.empty(),
                0,
                0);
    }

    private static Page decodePage(PageHeader header, Slice body, CompressionCodec codec) {
        int size = header.getUncompressed_page_size();
        if (header.getType() == PageType.DICTIONARY_PAGE) {
            DictionaryPageHeader page = requireNonNull(header.getDictionary_page_header());
            return new DictionaryPage(
                    decompress(body, size, codec), page.getNum_values(), toEncoding(page.getEncoding()));
        }
        if (header.getType() == PageType.DATA_PAGE) {
            DataPageHeader page = requireNonNull(header.getData_page_header());
            return new DataPageV1(
                    decompress(body, size, codec),
                    page.getNum_values(),
                    size,
                    OptionalLong.empty(),
                    toEncoding(page.getRepetition_level_encoding()),
                    toEncoding(page.getDefinition_level_encoding()),
                    toEncoding(page.getEncoding()),
                    0);
        }
        DataPageHeaderV2 page = requireNonNull(header.getData_page_header_v2());
        int repetitionBytes = page.getRepetition_levels_byte_length();
        int levelBytes = repetitionBytes + page.getDefinition_levels_byte_length();
        Slice values = body.slice(levelBytes, body.length() - levelBytes);
        return new DataPageV2(
                page.getNum_rows(),
                page.getNum_nulls(),
                page.getNum_values(),
                body.slice(0, repetitionBytes),
                body.slice(repetitionBytes, levelBytes - repetitionBytes),
                toEncoding(page.getEncoding()),
                page.isIs_compressed() ? decompress(values, size - levelBytes, codec) : values,
                size,
                OptionalLong.empty(),
                null,
                false,
                0);
    }

    private static ParquetEncoding toEncoding(@Nullable Encoding encoding) {
        return ParquetEncoding.valueOf(requireNonNull(encoding).name());
    }

    private static Slice decompress(Slice input, int size, CompressionCodec codec) {
        if (codec == CompressionCodec.BROTLI) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "the Parquet codec BROTLI is not supported; use zstd, snappy, gzip or lz4");
        }
        if (size > 0
                && (codec == CompressionCodec.LZ4_RAW
                        || (codec == CompressionCodec.LZ4 && !hasHadoopFrame(input, size)))) {
            byte[] output = new byte[size];
            int length = Lz4Decompressor.create()
                    .decompress(input.byteArray(), input.byteArrayOffset(), input.length(), output, 0, size);
            return Slices.wrappedBuffer(output, 0, length);
        }
        try {
            return size == 0 ? Slices.EMPTY_SLICE : ParquetCompressionUtils.decompress(SOURCE_ID, codec, input, size);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Writers disagree on the codec LZ4. Hadoop's frame starts with a big-endian length of at most {@code size}, and a bare block with a
     * count of literals, which as such a length is negative or at least 256 MiB.
     */
    private static boolean hasHadoopFrame(Slice input, int size) {
        return input.length() >= 2 * Integer.BYTES
                && Integer.compareUnsigned(Integer.reverseBytes(input.getInt(0)), size) <= 0;
    }
}
