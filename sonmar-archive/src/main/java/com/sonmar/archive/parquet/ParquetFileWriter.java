package com.sonmar.archive.parquet;

import com.google.common.primitives.Bytes;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.Checksums;
import com.sonmar.common.schema.Column;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Builds a Parquet file in memory, a whole column of a row group at a time. */
public final class ParquetFileWriter {
    /** Readers parse this as "application version X (build Y)" to decide whether to trust the statistics. */
    private static final String CREATED_BY = "sonmar version 1.0.0 (build 1)";

    private final List<Column> columns;
    private final List<byte[]> fileParts = new ArrayList<>();
    private final ArrayPool pool = ArrayPool.createAllocating();
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final List<ColumnStatistics> statistics;
    private long rowCount;

    private long fileSize;

    public ParquetFileWriter(List<Column> columns) {
        this.columns = columns;
        statistics = new ArrayList<>(Collections.nCopies(columns.size(), new ColumnStatistics(0, 0, null, null)));
        writeBytes(ParquetFooter.MAGIC);
    }

    /** Appends at least one row as a row group. */
    public void writeRowGroup(Batch rows) {
        writeChunks(
                IntStream.range(0, columns.size())
                        .mapToObj(index -> EncodedChunk.encodeColumn(columns.get(index), rows.getColumn(index), pool))
                        .toList(),
                rows.rowCount());
    }

    /** Appends a row group that has one of {@code encodedChunks} for each column. */
    public void writeChunks(List<EncodedChunk> encodedChunks, int groupRowCount) {
        long start = fileSize;
        long uncompressedBytes = 0;
        List<ColumnChunk> chunks = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            EncodedChunk chunk = encodedChunks.get(index);
            ColumnMetaData metadata = chunk.metadata().deepCopy();
            metadata.setData_page_offset(fileSize + metadata.getData_page_offset());
            if (metadata.isSetDictionary_page_offset()) {
                metadata.setDictionary_page_offset(fileSize + metadata.getDictionary_page_offset());
            }
            CRC32C checksum = new CRC32C();
            chunk.pages().forEach(checksum::update);
            chunk.pages().forEach(this::writeBytes);
            metadata.addToKey_value_metadata(new KeyValue(ParquetFooter.CHECKSUM_KEY)
                    .setValue(HexFormat.of().toHexDigits((int) checksum.getValue())));
            chunks.add(new ColumnChunk(0).setMeta_data(metadata));
            uncompressedBytes += metadata.getTotal_uncompressed_size();
            statistics.set(index, statistics.get(index).merge(chunk.statistics()));
        }
        rowGroups.add(new RowGroup(chunks, uncompressedBytes, groupRowCount)
                .setFile_offset(start)
                .setTotal_compressed_size(fileSize - start));
        rowCount += groupRowCount;
    }

    /** Removes and returns the bytes written so far, which {@link #finishFile} then omits. */
    public byte[] takeBytes() {
        byte[] bytes = Bytes.concat(fileParts.toArray(byte[][]::new));
        fileParts.clear();
        return bytes;
    }

    /** Returns each column's statistics over the rows written so far. */
    public List<ColumnStatistics> getStatistics() {
        return List.copyOf(statistics);
    }

    /** Appends the footer, after its checksum, and returns the file. */
    public byte[] finishFile() {
        List<SchemaElement> schema = new ArrayList<>();
        schema.add(new SchemaElement("table").setNum_children(columns.size()));
        columns.forEach(column -> schema.add(ParquetTypes.toSchemaElement(column)));
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        try {
            Util.writeFileMetaData(
                    new FileMetaData(1, schema, rowCount, rowGroups)
                            .setCreated_by(CREATED_BY)
                            .setColumn_orders(Collections.nCopies(
                                    columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))),
                    footer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] footerBytes = footer.toByteArray();
        writeInt(Checksums.computeCrc32c(footerBytes, 0, footerBytes.length));
        writeBytes(footerBytes);
        writeInt(footer.size());
        writeBytes(ParquetFooter.MAGIC);
        return takeBytes();
    }

    private void writeInt(int value) {
        writeBytes(ByteSink.wrap(new byte[Integer.BYTES]).putInt(value).array());
    }

    private void writeBytes(byte[] bytes) {
        fileParts.add(bytes);
        fileSize += bytes.length;
    }
}
