package com.sonmar.archive.parquet;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.Column;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;

/**
 * The pages of one column of a row group.
 *
 * @param metadata its page offsets are relative to the start of {@code pages}
 */
public record EncodedChunk(List<byte[]> pages, ColumnMetaData metadata, ColumnStatistics statistics) {
    /** Encodes at least one row, with the scratch arrays of {@code pool}. */
    public static EncodedChunk encodeColumn(Column column, Vector vector, ArrayPool pool) {
        try {
            return new ColumnChunkWriter(column, vector, pool).writePages();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
