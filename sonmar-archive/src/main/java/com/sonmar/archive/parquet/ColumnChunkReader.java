package com.sonmar.archive.parquet;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import io.airlift.slice.Slice;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.reader.ColumnReader;
import io.trino.parquet.reader.ColumnReaderFactory;
import io.trino.spi.block.Block;
import io.trino.spi.block.ByteArrayBlock;
import io.trino.spi.block.DictionaryBlock;
import io.trino.spi.block.Fixed12Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarbinaryType;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Optional;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type.Repetition;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a column chunk into physical vectors (see {@link ParquetTypes}) with Trino's decoders, sharing their arrays.
 * Logical types are left to the caller. An INT96 column gives boxed {@link Instant} values.
 */
public final class ColumnChunkReader {
    private static final ColumnReaderFactory READER_FACTORY =
            new ColumnReaderFactory(DateTimeZone.UTC, ParquetReaderOptions.defaultOptions());
    private static final int PICOS_PER_NANO = 1000;

    private final String path;
    private final SchemaElement column;
    private final Type type;
    private final ColumnReader reader;

    /** Whether 32-bit integers are decoded as 64-bit ones. DuckDB writes differences of 33 bits, which only that decoder has. */
    private final boolean isWidened;

    private @Nullable BytesVector dictionary;

    public ColumnChunkReader(String path, SchemaElement column, ParquetFooter.ChunkMetadata chunk, byte[] bytes) {
        this.path = path;
        this.column = column;
        type = switch (requireNonNull(column.getType())) {
            case BOOLEAN -> BooleanType.BOOLEAN;
            case INT32, INT64 -> BigintType.BIGINT;
            case INT96 -> TimestampType.TIMESTAMP_NANOS;
            case FLOAT, DOUBLE -> DoubleType.DOUBLE;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> VarbinaryType.VARBINARY;
        };
        ChunkPages pages;
        try {
            pages = ChunkPages.read(chunk, bytes);
        } catch (IOException | RuntimeException e) {
            throw toDecodingError(e);
        }
        isWidened = column.getType() == org.apache.parquet.format.Type.INT32 && pages.hasOnlyDeltaIntegers();
        boolean isRequired = column.getRepetition_type() == FieldRepetitionType.REQUIRED;
        PrimitiveType primitiveType = new PrimitiveType(
                isRequired ? Repetition.REQUIRED : Repetition.OPTIONAL,
                column.getType() == org.apache.parquet.format.Type.BYTE_ARRAY
                        ? PrimitiveType.PrimitiveTypeName.BINARY
                        : isWidened
                                ? PrimitiveType.PrimitiveTypeName.INT64
                                : PrimitiveType.PrimitiveTypeName.valueOf(
                                        requireNonNull(column.getType()).name()),
                column.getType_length(),
                column.getName());
        ColumnDescriptor descriptor =
                new ColumnDescriptor(new String[] {column.getName()}, primitiveType, 0, isRequired ? 0 : 1);
        reader = READER_FACTORY.create(
                new PrimitiveField(type, isRequired, descriptor, 0),
                AggregatedMemoryContext.newSimpleAggregatedMemoryContext());
        try {
            reader.setPageReader(pages.createPageReader(), Optional.empty());
        } catch (RuntimeException e) {
            throw toDecodingError(e);
        }
    }

    /** Decodes the next {@code rowCount} rows, which the chunk must have. */
    public Vector readNext(int rowCount) {
        try {
            reader.prepareNextRead(rowCount);
            return toVector(reader.readPrimitive().getBlock());
        } catch (RuntimeException e) {
            throw toDecodingError(e);
        }
    }

    private SonmarException toDecodingError(Exception cause) {
        return new SonmarException(
                cause instanceof SonmarException error ? error.getState() : SqlState.DATA_CORRUPTED,
                "%s: could not decode column \"%s\": %s".formatted(path, column.getName(), cause.getMessage()),
                cause);
    }

    private Vector toVector(Block block) {
        int size = block.getPositionCount();
        if (block instanceof RunLengthEncodedBlock run) {
            return toVector(run.getValue()).select(new int[size], size);
        }
        boolean[] nulls = getNulls(block);
        return switch (block) {
            case LongArrayBlock numbers -> toNumbers(numbers, nulls);
            case VariableWidthBlock strings -> toStrings(strings, nulls);
            case DictionaryBlock encoded -> {
                if (dictionary == null) {
                    dictionary = toStrings((VariableWidthBlock) encoded.getDictionary(), null);
                }
                int start = encoded.getRawIdsOffset();
                int[] indexes =
                        start == 0 ? encoded.getRawIds() : Arrays.copyOfRange(encoded.getRawIds(), start, start + size);
                yield new DictionaryVector(dictionary, indexes, nulls, size);
            }
            case ByteArrayBlock flags -> {
                long[] values = new long[size];
                Arrays.setAll(values, flags::getByte);
                yield new LongVector(values, nulls, size);
            }
            case Fixed12Block timestamps -> {
                Object[] values = new Object[size];
                Arrays.setAll(
                        values,
                        row -> Instant.EPOCH
                                .plus(timestamps.getFixed12First(row), ChronoUnit.MICROS)
                                .plusNanos(timestamps.getFixed12Second(row) / PICOS_PER_NANO));
                yield new ObjectVector(values, nulls, size);
            }
            default -> throw new IllegalStateException("unexpected block " + block);
        };
    }

    private static boolean @Nullable [] getNulls(Block block) {
        if (!block.mayHaveNull() || !block.hasNull()) {
            return null;
        }
        boolean[] nulls = new boolean[block.getPositionCount()];
        for (int row = 0; row < nulls.length; row++) {
            nulls[row] = block.isNull(row);
        }
        return nulls;
    }

    private Vector toNumbers(LongArrayBlock block, boolean @Nullable [] nulls) {
        int size = block.getPositionCount();
        int start = block.getRawValuesOffset();
        long[] values =
                start == 0 ? block.getRawValues() : Arrays.copyOfRange(block.getRawValues(), start, start + size);
        if (!type.equals(DoubleType.DOUBLE)) {
            if (isWidened) {
                Arrays.setAll(values, row -> (int) values[row]);
            }
            return new LongVector(values, nulls, size);
        }
        double[] doubles = new double[size];
        for (int row = 0; row < size; row++) {
            doubles[row] = Double.longBitsToDouble(values[row]);
        }
        return new DoubleVector(doubles, nulls, size);
    }

    private static BytesVector toStrings(VariableWidthBlock block, boolean @Nullable [] nulls) {
        int size = block.getPositionCount();
        Slice data = block.getRawSlice();
        int[] offsets = block.getRawOffsets();
        int base = block.getRawArrayBase();
        if (base == 0 && offsets[0] == 0 && data.byteArrayOffset() == 0) {
            return new BytesVector(data.byteArray(), offsets, nulls, size);
        }
        int[] rebasedOffsets = new int[size + 1];
        Arrays.setAll(rebasedOffsets, row -> offsets[base + row] - offsets[base]);
        return new BytesVector(data.getBytes(offsets[base], rebasedOffsets[size]), rebasedOffsets, nulls, size);
    }
}
