package com.sonmar.archive.parquet;

import static java.util.Objects.requireNonNull;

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
    private final FileBuffer file = new FileBuffer();
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final List<ColumnStatistics> statistics;
    private long rowCount;

    private static final class FileBuffer extends ByteArrayOutputStream {
        /** Returns the checksum of the bytes from {@code start} on. */
        int computeChecksum(int start) {
            return Checksums.computeCrc32c(buf, start, count - start);
        }
    }

    public ParquetFileWriter(List<Column> columns) {
        this.columns = columns;
        statistics = new ArrayList<>(Collections.nCopies(columns.size(), new ColumnStatistics(0, 0, null, null)));
        file.writeBytes(ParquetFooter.MAGIC);
    }

    /** Appends at least one row as a row group. */
    public void writeRowGroup(Batch rows) {
        int start = file.size();
        long uncompressedBytes = 0;
        List<ColumnChunk> chunks = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            ColumnChunkWriter writer = new ColumnChunkWriter(columns.get(index), rows.getColumn(index));
            try {
                int chunkStart = file.size();
                ColumnMetaData metadata = writer.writePages(file);
                metadata.addToKey_value_metadata(new KeyValue(ParquetFooter.CHECKSUM_KEY)
                        .setValue(HexFormat.of().toHexDigits(file.computeChecksum(chunkStart))));
                chunks.add(new ColumnChunk(0).setMeta_data(metadata));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            uncompressedBytes += requireNonNull(chunks.getLast().getMeta_data()).getTotal_uncompressed_size();
            statistics.set(index, statistics.get(index).merge(writer.getStatistics()));
        }
        rowGroups.add(new RowGroup(chunks, uncompressedBytes, rows.rowCount())
                .setFile_offset(start)
                .setTotal_compressed_size(file.size() - start));
        rowCount += rows.rowCount();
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
        FileBuffer footer = new FileBuffer();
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
        writeInt(footer.computeChecksum(0));
        file.writeBytes(footer.toByteArray());
        writeInt(footer.size());
        file.writeBytes(ParquetFooter.MAGIC);
        return file.toByteArray();
    }

    private void writeInt(int value) {
        file.writeBytes(ByteSink.wrap(new byte[Integer.BYTES]).putInt(value).array());
    }
}
