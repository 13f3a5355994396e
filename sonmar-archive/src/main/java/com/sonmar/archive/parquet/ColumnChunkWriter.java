package com.sonmar.archive.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.DictionaryEncoder;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.Representation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** Encodes one vector as a column chunk: an optional dictionary page and one version 1 data page. */
final class ColumnChunkWriter {
    private static final int ZSTD_LEVEL = 1;
    /** Bit-packed data barely shrinks, and decompressing it would take most of a scan's time. */
    private static final double MAX_COMPRESSED_FRACTION = 0.8;

    private static final int MAX_STRING_DICTIONARY_SIZE = 1 << 16;
    private static final int SAMPLE_BYTES = 16 << 10;
    /** A whole page can shrink more than its sample. */
    private static final double MAX_COMPRESSED_SAMPLE_FRACTION = 0.9;

    private static final int MAX_BOUND_BYTES = 128;
    private static final int INITIAL_PAGE_BYTES = 4096;

    private final Column column;
    private final ArrayPool pool;
    private final Type physicalType;
    private final int rowCount;
    private final ByteSink dictionaryPage = new ByteSink(INITIAL_PAGE_BYTES);
    private final ByteSink dataPage = new ByteSink(INITIAL_PAGE_BYTES);
    private final ColumnStatistics statistics;
    private int dictionarySize;
    private Encoding encoding = Encoding.PLAIN;

    ColumnChunkWriter(Column column, Vector vector, ArrayPool pool) {
        this.column = column;
        this.pool = pool;
        physicalType = requireNonNull(ParquetTypes.toSchemaElement(column).getType());
        rowCount = vector.size();
        Vector values = ParquetTypes.toPhysical(column.type(), removeNulls(vector));
        checkArgument(
                column.nullable() || values.size() == rowCount, "required column %s has a null value", column.name());
        if (column.nullable()) {
            writeDefinitionLevels(vector, values.size());
        }
        statistics = computeStatistics(values.size() == 0 ? values : writeValues(values), rowCount - values.size());
    }

    EncodedChunk writePages() throws IOException {
        byte[] dictionary = dictionaryPage.toBytes();
        byte[] data = dataPage.toBytes();
        byte[] storedDictionary = dictionarySize == 0 ? dictionary : Zstd.compress(dictionary, ZSTD_LEVEL);
        boolean mayShrink = encoding == Encoding.PLAIN
                || data.length < 4 * (SAMPLE_BYTES + dictionary.length)
                || isSampleCompressible(data);
        byte[] storedData = mayShrink ? Zstd.compress(data, ZSTD_LEVEL) : data;
        long savedBytes = (long) dictionary.length + data.length - storedDictionary.length - storedData.length;
        boolean isCompressed =
                mayShrink && savedBytes > (1 - MAX_COMPRESSED_FRACTION) * (dictionary.length + data.length);
        if (!isCompressed) {
            storedDictionary = dictionary;
            storedData = data;
        }
        ByteArrayOutputStream prefix = new ByteArrayOutputStream();
        ColumnMetaData metadata = new ColumnMetaData();
        if (dictionarySize > 0) {
            metadata.setDictionary_page_offset(0);
            Util.writePageHeader(
                    new PageHeader(PageType.DICTIONARY_PAGE, dictionary.length, storedDictionary.length)
                            .setDictionary_page_header(
                                    new DictionaryPageHeader(dictionarySize, Encoding.PLAIN_DICTIONARY)),
                    prefix);
            prefix.writeBytes(storedDictionary);
        }
        metadata.setData_page_offset(prefix.size());
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, data.length, storedData.length)
                        .setData_page_header(new DataPageHeader(rowCount, encoding, Encoding.RLE, Encoding.RLE)),
                prefix);
        long storedBytes = (long) prefix.size() + storedData.length;

        Statistics storedStatistics = new Statistics().setNull_count(statistics.nullCount());
        if (statistics.min() != null && statistics.max() != null) {
            storedStatistics.setMin_value(ParquetTypes.encodeBound(column, statistics.min()));
            storedStatistics.setMax_value(ParquetTypes.encodeBound(column, statistics.max()));
        }
        metadata.setType(physicalType)
                .setEncodings(List.of(Encoding.RLE, encoding))
                .setPath_in_schema(List.of(column.name()))
                .setCodec(isCompressed ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED)
                .setNum_values(rowCount)
                .setTotal_compressed_size(storedBytes)
                .setTotal_uncompressed_size(storedBytes + (isCompressed ? savedBytes : 0))
                .setStatistics(storedStatistics);
        return new EncodedChunk(List.of(prefix.toByteArray(), storedData), metadata, statistics);
    }

    private static boolean isSampleCompressible(byte[] data) {
        byte[] sample = Arrays.copyOfRange(data, data.length / 2, data.length / 2 + SAMPLE_BYTES);
        return Zstd.compress(sample, ZSTD_LEVEL).length < MAX_COMPRESSED_SAMPLE_FRACTION * SAMPLE_BYTES;
    }

    private Vector removeNulls(Vector vector) {
        boolean[] nulls = vector.nulls();
        if (nulls == null) {
            return vector;
        }
        int[] rows = pool.getScratchInts(rowCount);
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[count] = row;
            count += nulls[row] ? 0 : 1;
        }
        return count == rowCount ? vector : vector.select(rows, count);
    }

    private void writeDefinitionLevels(Vector vector, int nonNullCount) {
        ByteSink levels = new ByteSink(INITIAL_PAGE_BYTES);
        if (nonNullCount == 0 || nonNullCount == rowCount) {
            IntegerEncodings.writeRepeatedRun(nonNullCount == 0 ? 0 : 1, rowCount, levels);
        } else {
            long[] flags = pool.getScratchLongs(rowCount);
            boolean[] nulls = requireNonNull(vector.nulls());
            for (int row = 0; row < rowCount; row++) {
                flags[row] = nulls[row] ? 0 : 1;
            }
            IntegerEncodings.writePackedRun(flags, rowCount, 1, levels);
        }
        dataPage.putBytes(levels.toBytes());
    }

    /** Writes the values in the smallest encoding, and returns a vector that has each distinct one. */
    private Vector writeValues(Vector values) {
        if (values instanceof LongVector longs && physicalType != Type.BOOLEAN) {
            return writeIntegers(longs);
        }
        if (values instanceof BinaryVector strings && physicalType == Type.BYTE_ARRAY) {
            DictionaryEncoder.Encoding dictionary =
                    DictionaryEncoder.encode(strings, MAX_STRING_DICTIONARY_SIZE, pool.getScratchLongs(strings.size()));
            if (dictionary != null) {
                return writeDictionary(dictionary.dictionary(), dictionary.indexes(), values.size());
            }
        }
        writePlain(values, dataPage);
        return values;
    }

    private Vector writeIntegers(LongVector values) {
        int valueBytes = physicalType == Type.INT32 ? Integer.BYTES : Long.BYTES;
        long deltaBytes = IntegerEncodings.estimateDeltaBytes(values.values(), values.size(), valueBytes * Byte.SIZE);
        // The largest power of two of entries with which a dictionary is smaller than the deltas.
        int bitWidth = 0;
        while ((long) values.size() * (bitWidth + 1) / Byte.SIZE + ((long) valueBytes << (bitWidth + 1)) < deltaBytes) {
            bitWidth++;
        }
        LongDictionary dictionary = bitWidth == 0 ? null : LongDictionary.encode(values, 1 << bitWidth, pool);
        if (dictionary != null) {
            return writeDictionary(dictionary.entries(), dictionary.indexes(), values.size());
        }
        encoding = Encoding.DELTA_BINARY_PACKED;
        dataPage.reserve(Math.toIntExact(deltaBytes + deltaBytes / 8));
        IntegerEncodings.writeDeltas(values.values(), values.size(), valueBytes * Byte.SIZE, dataPage);
        return values;
    }

    private Vector writeDictionary(Vector entries, long[] indexes, int indexCount) {
        encoding = Encoding.PLAIN_DICTIONARY;
        dictionarySize = entries.size();
        writePlain(entries, dictionaryPage);
        int bitWidth = Math.max(1, IntegerEncodings.getBitWidth(dictionarySize - 1));
        dataPage.putByte(bitWidth);
        IntegerEncodings.writePackedRun(indexes, indexCount, bitWidth, dataPage);
        return entries;
    }

    private void writePlain(Vector values, ByteSink sink) {
        if (physicalType == Type.BOOLEAN) {
            IntegerEncodings.writePacked(((LongVector) values).values(), 0, values.size(), 1, sink);
            return;
        }
        for (int row = 0; row < values.size(); row++) {
            ByteBuffer buffer = sink.reserve(Long.BYTES);
            switch (physicalType) {
                case INT32 -> buffer.putInt((int) ((LongVector) values).values()[row]);
                case INT64 -> buffer.putLong(((LongVector) values).values()[row]);
                case FLOAT -> buffer.putFloat((float) ((DoubleVector) values).values()[row]);
                case DOUBLE -> buffer.putDouble(((DoubleVector) values).values()[row]);
                default -> {
                    BinaryVector strings = (BinaryVector) values;
                    int length = strings.getEnd(row) - strings.getStart(row);
                    if (physicalType == Type.BYTE_ARRAY) {
                        buffer.putInt(length);
                    }
                    sink.reserve(length).put(strings.data(), strings.getStart(row), length);
                }
            }
        }
    }

    /** Floating-point and wide numeric columns get no bounds: Parquet does not order them as SQL does. */
    private ColumnStatistics computeStatistics(Vector values, int nullCount) {
        if (values.size() > 0 && values instanceof LongVector longs) {
            LongSummary summary = LongSummary.of(new LongVector(longs.values(), null, longs.size()));
            long min = summary.min();
            long max = summary.max();
            checkArgument(
                    physicalType != Type.INT32 || (min == (int) min && max == (int) max),
                    "column %s has values from %s to %s, which exceed 32 bits",
                    column.name(),
                    min,
                    max);
            return new ColumnStatistics(nullCount, rowCount, min, max);
        }
        if (values.size() > 0 && column.type().getRepresentation() == Representation.BYTES) {
            BinaryVector strings = (BinaryVector) values;
            int minRow = 0;
            int maxRow = 0;
            for (int row = 1; row < strings.size(); row++) {
                if (compareRows(strings, row, minRow) < 0) {
                    minRow = row;
                } else if (compareRows(strings, row, maxRow) > 0) {
                    maxRow = row;
                }
            }
            if (IntStream.of(minRow, maxRow)
                    .allMatch(row -> strings.getEnd(row) - strings.getStart(row) <= MAX_BOUND_BYTES)) {
                return new ColumnStatistics(nullCount, rowCount, strings.getObject(minRow), strings.getObject(maxRow));
            }
        }
        return new ColumnStatistics(nullCount, rowCount, null, null);
    }

    private static int compareRows(BinaryVector strings, int left, int right) {
        byte[] data = strings.data();
        return Arrays.compareUnsigned(
                data,
                strings.getStart(left),
                strings.getEnd(left),
                data,
                strings.getStart(right),
                strings.getEnd(right));
    }
}
