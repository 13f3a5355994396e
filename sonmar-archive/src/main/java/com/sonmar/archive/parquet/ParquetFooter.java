package com.sonmar.archive.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.Checksums;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * What a reader needs from the footer of a Parquet file whose columns are not nested.
 *
 * @param createdBy the writer's name and version; empty if unknown
 * @param properties the file's key-value metadata, in which a missing value is empty
 */
public record ParquetFooter(
        List<SchemaElement> columns,
        List<RowGroupMetadata> rowGroups,
        String createdBy,
        Map<String, String> properties) {
    static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    /** The key, in a column chunk's metadata, of the CRC-32C of its pages and their headers. */
    static final String CHECKSUM_KEY = "sonmar.crc32c";

    private static final int TRAILER_BYTES = Integer.BYTES + MAGIC.length;
    private static final int ESTIMATED_CHUNK_BYTES = 160;

    /** A row group, with a chunk for each of the file's columns. */
    public record RowGroupMetadata(long firstRow, long rowCount, List<ChunkMetadata> chunks) {}

    /**
     * A column chunk.
     *
     * @param uncompressedLength the size of the pages after decompression, with their headers
     * @param nullCount -1 if unknown
     * @param checksum the CRC-32C of the chunk; 0 in a file from another writer
     */
    public record ChunkMetadata(
            long offset,
            int length,
            long uncompressedLength,
            CompressionCodec codec,
            long nullCount,
            byte @Nullable [] min,
            byte @Nullable [] max,
            int checksum) {}

    /** Reads a byte range of a file. */
    public interface RangeReader {
        byte[] readRange(long offset, int length);
    }

    /** Reads the footer of a file from any writer. */
    public static ParquetFooter read(String path, long fileSize, RangeReader reader) {
        int footerBytes = readFooterLength(path, fileSize, reader);
        return decodeFooter(path, reader.readRange(fileSize - TRAILER_BYTES - footerBytes, footerBytes), 0);
    }

    /** Reads the footer of a file from {@link ParquetFileWriter}, and verifies the checksum that precedes it. */
    public static ParquetFooter readVerified(String path, long fileSize, RangeReader reader) {
        int byteCount = Integer.BYTES + readFooterLength(path, fileSize, reader);
        byte[] bytes = reader.readRange(fileSize - TRAILER_BYTES - byteCount, byteCount);
        if (ByteSink.wrap(bytes).getInt() != Checksums.computeCrc32c(bytes, Integer.BYTES, byteCount - Integer.BYTES)) {
            throw SqlState.DATA_CORRUPTED.toException("object %s is corrupt: its footer's checksum is wrong", path);
        }
        return decodeFooter(path, bytes, Integer.BYTES);
    }

    private static int readFooterLength(String path, long fileSize, RangeReader reader) {
        long maxFooterBytes = fileSize - TRAILER_BYTES - MAGIC.length;
        byte[] trailer = maxFooterBytes > 0
                ? reader.readRange(fileSize - TRAILER_BYTES, TRAILER_BYTES)
                : new byte[TRAILER_BYTES];
        int footerBytes = ByteSink.wrap(trailer).getInt();
        if (!Arrays.equals(trailer, Integer.BYTES, TRAILER_BYTES, MAGIC, 0, MAGIC.length)
                || footerBytes <= 0
                || footerBytes > maxFooterBytes) {
            throw SqlState.DATA_CORRUPTED.toException("%s is not a Parquet file, or is truncated or encrypted", path);
        }
        return footerBytes;
    }

    private static ParquetFooter decodeFooter(String path, byte[] bytes, int start) {
        try {
            return convertMetadata(
                    path, Util.readFileMetaData(new ByteArrayInputStream(bytes, start, bytes.length - start)));
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.DATA_CORRUPTED, path + " has a malformed Parquet footer: " + e.getMessage(), e);
        }
    }

    private static ParquetFooter convertMetadata(String path, FileMetaData metadata) {
        List<SchemaElement> columns = requireNonNull(metadata.getSchema()).subList(1, metadata.getSchemaSize());
        for (SchemaElement column : columns) {
            if (!column.isSetType() || column.getRepetition_type() == FieldRepetitionType.REPEATED) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "%s: column \"%s\" is a list, map or struct, which is not supported", path, column.getName());
            }
        }
        List<RowGroupMetadata> rowGroups = new ArrayList<>();
        long firstRow = 0;
        for (org.apache.parquet.format.RowGroup rowGroup : requireNonNull(metadata.getRow_groups())) {
            if (rowGroup.getNum_rows() > 0) {
                List<ChunkMetadata> chunks = requireNonNull(rowGroup.getColumns()).stream()
                        .map(ParquetFooter::convertChunk)
                        .toList();
                rowGroups.add(new RowGroupMetadata(firstRow, rowGroup.getNum_rows(), chunks));
                firstRow += rowGroup.getNum_rows();
            }
        }
        Map<String, String> properties =
                Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of()).stream()
                        .collect(Collectors.toUnmodifiableMap(
                                entry -> requireNonNull(entry.getKey()),
                                entry -> Strings.nullToEmpty(entry.getValue()),
                                (_, last) -> last));
        return new ParquetFooter(columns, rowGroups, Strings.nullToEmpty(metadata.getCreated_by()), properties);
    }

    private static ChunkMetadata convertChunk(ColumnChunk chunk) {
        ColumnMetaData metadata = requireNonNull(chunk.getMeta_data());
        long dictionaryOffset = metadata.getDictionary_page_offset();
        long dataOffset = metadata.getData_page_offset();
        Statistics statistics = Objects.requireNonNullElseGet(metadata.getStatistics(), Statistics::new);
        return new ChunkMetadata(
                dictionaryOffset > 0 && dictionaryOffset < dataOffset ? dictionaryOffset : dataOffset,
                Math.toIntExact(metadata.getTotal_compressed_size()),
                metadata.getTotal_uncompressed_size(),
                requireNonNull(metadata.getCodec()),
                statistics.isSetNull_count() ? statistics.getNull_count() : -1,
                statistics.getMin_value(),
                statistics.getMax_value(),
                findChecksum(metadata));
    }

    private static int findChecksum(ColumnMetaData metadata) {
        return Objects.requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of()).stream()
                .filter(entry -> CHECKSUM_KEY.equals(entry.getKey()))
                .mapToInt(entry -> HexFormat.fromHexDigits(requireNonNull(entry.getValue())))
                .findFirst()
                .orElse(0);
    }

    public long getRowCount() {
        return rowGroups.stream().mapToLong(RowGroupMetadata::rowCount).sum();
    }

    /** Returns the index of the column with an Iceberg field ID, or -1. */
    public int findColumn(int fieldId) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).getField_id() == fieldId) {
                return index;
            }
        }
        return -1;
    }

    public long estimateSizeInBytes() {
        return (long) ESTIMATED_CHUNK_BYTES * columns.size() * (rowGroups.size() + 2);
    }
}
