package com.sonmar.common.batch;

import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Appends values of one representation. {@link #build} returns the rows so far, without copying them. */
public final class VectorBuilder {
    /** A column with more distinct values than this is stored plain. */
    public static final int MAX_DICTIONARY_SIZE = 1024;

    private static final int[] NO_INTS = {};
    private static final long[] NO_LONGS = {};
    private static final double[] NO_DOUBLES = {};
    private static final Object[] NO_OBJECTS = {};
    private static final byte[] NO_BYTES = {};

    private final Representation representation;

    /** While it is not null, rows are in {@code indexes}, and not in {@code data} and {@code offsets}. */
    private @Nullable DictionaryBuilder dictionary;

    private int[] indexes = NO_INTS;
    private long[] longs = NO_LONGS;
    private double[] doubles = NO_DOUBLES;
    private Object[] objects = NO_OBJECTS;
    private byte[] data = NO_BYTES;
    private int[] offsets = {0};
    private boolean @Nullable [] nulls;
    private int capacity;
    private int size;

    private @Nullable LongConsumer sizeCheck;
    private long objectBytes;
    private long checkedObjectBytes;

    public VectorBuilder(DataType type, int expectedSize) {
        representation = type.getRepresentation();
        reserve(expectedSize);
    }

    /** Returns a builder that keeps variable-length values as a dictionary for as long as few are distinct. */
    public static VectorBuilder createWithDictionary(DataType type, int expectedSize) {
        return createWithDictionary(type, expectedSize, MAX_DICTIONARY_SIZE);
    }

    /** Like {@link #createWithDictionary(DataType, int)}, for up to {@code maxDictionarySize} distinct values. */
    public static VectorBuilder createWithDictionary(DataType type, int expectedSize, int maxDictionarySize) {
        VectorBuilder builder = new VectorBuilder(type, 0);
        if (builder.representation == Representation.BYTES) {
            builder.dictionary = new DictionaryBuilder(maxDictionarySize);
        }
        builder.reserve(expectedSize);
        return builder;
    }

    /** Returns a builder of values that are computed from {@code inputs}, which may throw {@link VectorTooLargeException}. */
    public static VectorBuilder createBounded(DataType type, int expectedSize, List<Vector> inputs) {
        GrowthLimit limit = new GrowthLimit(expectedSize, inputs);
        VectorBuilder builder = new VectorBuilder(type, expectedSize);
        builder.sizeCheck = valueBytes -> {
            limit.checkSize(valueBytes);
            WideValues.reportGrowth(valueBytes, builder.size + 1, inputs);
        };
        return builder;
    }

    /** Returns a builder that passes the size of its strings or boxed values to {@code sizeCheck} before it grows. */
    public static VectorBuilder createChecked(DataType type, int expectedSize, LongConsumer sizeCheck) {
        VectorBuilder builder = new VectorBuilder(type, expectedSize);
        builder.sizeCheck = sizeCheck;
        return builder;
    }

    /** Returns {@code count} copies of a value. */
    public static Vector repeat(Value value, int count) {
        if (value.object() == null) {
            boolean[] nulls = new boolean[count];
            Arrays.fill(nulls, true);
            return switch (value.type().getRepresentation()) {
                case LONG -> new LongVector(new long[count], nulls, count);
                case DOUBLE -> new DoubleVector(new double[count], nulls, count);
                case BYTES -> new BytesVector(new byte[0], new int[count + 1], nulls, count);
                case OBJECT ->
                    value.type().kind() == TypeKind.NUMERIC
                            ? new LongVector(new long[count], nulls, count)
                                    .toWideNumeric(value.type().scale())
                            : new ObjectVector(new Object[count], nulls, count);
            };
        }
        if (value.object() instanceof Long number) {
            long[] values = new long[count];
            Arrays.fill(values, number);
            return LongVector.of(values);
        }
        if (value.object() instanceof BigDecimal number
                && number.scale() >= 0
                && number.precision() <= DataType.MAX_LONG_PRECISION) {
            return ((LongVector) repeat(Value.ofBigint(number.unscaledValue().longValueExact()), count))
                    .toWideNumeric(number.scale());
        }
        VectorBuilder builder = new VectorBuilder(value.type(), 1);
        builder.appendObject(value.object());
        Vector single = builder.build();
        return single instanceof BytesVector dictionary
                ? new DictionaryVector(dictionary, new int[count], null, count)
                : single.select(new int[count], count);
    }

    public int size() {
        return size;
    }

    /** Returns the size of the dictionary's lookup table, which can be many times that of the values. */
    public long getDictionaryTableBytes() {
        return dictionary == null ? 0 : dictionary.getTableBytes();
    }

    public void appendLong(long value) {
        reserve(1);
        longs[size++] = value;
    }

    public void appendDouble(double value) {
        reserve(1);
        doubles[size++] = value;
    }

    public void appendBytes(byte[] source, int start, int end) {
        reserve(1);
        if (dictionary != null) {
            int entry = dictionary.findOrAddEntry(source, start, end);
            if (entry != DictionaryBuilder.FULL) {
                indexes[size++] = entry;
                return;
            }
            removeDictionary();
        }
        int dataEnd = Math.addExact(offsets[size], end - start);
        if (dataEnd > data.length) {
            if (sizeCheck != null) {
                sizeCheck.accept(dataEnd);
            }
            data = Arrays.copyOf(data, Math.max(dataEnd, data.length * 2));
        }
        System.arraycopy(source, start, data, offsets[size], end - start);
        offsets[++size] = dataEnd;
    }

    public void appendNull() {
        reserve(1);
        if (nulls == null) {
            nulls = new boolean[capacity];
        }
        if (representation == Representation.BYTES && dictionary == null) {
            offsets[size + 1] = offsets[size];
        }
        nulls[size++] = true;
    }

    /** Appends a boxed value. */
    public void appendObject(@Nullable Object value) {
        switch (value) {
            case null -> appendNull();
            case Long number -> appendLong(number);
            case Double number -> appendDouble(number);
            case ByteString string -> appendBytes(string.bytes(), 0, string.bytes().length);
            default -> {
                reserve(1);
                objects[size++] = value;
                if (sizeCheck != null) {
                    objectBytes += ObjectVector.estimateSize(value);
                    if (objectBytes > checkedObjectBytes) {
                        sizeCheck.accept(objectBytes);
                        checkedObjectBytes = objectBytes + objectBytes / 2;
                    }
                }
            }
        }
    }

    public void appendRow(Vector source, int row) {
        if (source.isNull(row)) {
            appendNull();
        } else if (source instanceof LongVector vector) {
            appendLong(vector.values()[row]);
        } else if (source instanceof DoubleVector vector) {
            appendDouble(vector.values()[row]);
        } else if (source instanceof BinaryVector vector) {
            appendBytes(vector.data(), vector.getStart(row), vector.getEnd(row));
        } else {
            appendObject(source.getObject(row));
        }
    }

    public void appendAll(Vector source) {
        reserve(source.size());
        if (source instanceof LongVector vector) {
            System.arraycopy(vector.values(), 0, longs, size, vector.size());
            finishRows(source);
        } else if (source instanceof DictionaryVector vector && copyIndexes(vector)) {
            finishRows(source);
        } else if (source instanceof BytesVector vector && vector.nulls() == null) {
            int encodedCount = dictionary == null ? 0 : dictionary.findOrAddEntries(vector, indexes, size);
            size += encodedCount;
            int[] sourceOffsets = vector.offsets();
            for (int row = encodedCount; row < vector.size(); row++) {
                appendBytes(vector.data(), sourceOffsets[row], sourceOffsets[row + 1]);
            }
        } else {
            for (int row = 0; row < source.size(); row++) {
                appendRow(source, row);
            }
        }
    }

    /**
     * Appends each element of {@code values} whose element of {@code indexes} is the next index of this builder of longs,
     * until it has {@code newSize} rows.
     */
    public void appendFirstLongs(long[] values, int[] indexes, int newSize) {
        reserve(newSize - size);
        long[] target = longs;
        int next = size;
        for (int row = 0; next < newSize; row++) {
            target[next] = values[row];
            // No index exceeds the next one, and a branch would be unpredictable.
            next += (next - 1 - indexes[row]) >>> (Integer.SIZE - 1);
        }
        size = next;
    }

    public Vector build() {
        return switch (representation) {
            case LONG -> new LongVector(longs, nulls, size);
            case DOUBLE -> new DoubleVector(doubles, nulls, size);
            case BYTES -> buildBinary();
            case OBJECT -> new ObjectVector(objects, nulls, size);
        };
    }

    private BinaryVector buildBinary() {
        if (dictionary == null) {
            return new BytesVector(data, offsets, nulls, size);
        }
        // A null row needs a valid index, which an empty dictionary does not have.
        return dictionary.size() == 0
                ? new BytesVector(data, new int[size + 1], nulls, size)
                : new DictionaryVector(dictionary.build(), indexes, nulls, size);
    }

    /** Writes the indexes of {@code source} after the last row, unless its entries do not fit into the dictionary. */
    private boolean copyIndexes(DictionaryVector source) {
        BytesVector entries = source.dictionary();
        if (dictionary == null || entries.size() > source.size()) {
            return false;
        }
        int[] newIndexes = new int[entries.size()];
        for (int entry = 0; entry < newIndexes.length; entry++) {
            newIndexes[entry] =
                    dictionary.findOrAddEntry(entries.data(), entries.getStart(entry), entries.getEnd(entry));
            if (newIndexes[entry] == DictionaryBuilder.FULL) {
                return false;
            }
        }
        int[] sourceIndexes = source.indexes();
        for (int row = 0; row < source.size(); row++) {
            indexes[size + row] = newIndexes[sourceIndexes[row]];
        }
        return true;
    }

    /** Adds the rows of {@code source}, whose values have been copied. */
    private void finishRows(Vector source) {
        boolean[] sourceNulls = source.nulls();
        if (sourceNulls != null) {
            nulls = nulls == null ? new boolean[capacity] : nulls;
            System.arraycopy(sourceNulls, 0, nulls, size, source.size());
        }
        size += source.size();
    }

    /** Switches to new arrays, so that the vectors that were built stay valid. */
    private void removeDictionary() {
        Vector rows = build();
        dictionary = null;
        indexes = new int[0];
        offsets = new int[capacity + 1];
        nulls = null;
        size = 0;
        appendAll(rows);
    }

    private void reserve(int count) {
        if (size + count > capacity) {
            grow(Math.max(size + count, capacity * 2));
        }
    }

    private void grow(int newCapacity) {
        capacity = newCapacity;
        switch (representation) {
            case LONG -> longs = Arrays.copyOf(longs, capacity);
            case DOUBLE -> doubles = Arrays.copyOf(doubles, capacity);
            case BYTES -> {
                if (dictionary == null) {
                    offsets = Arrays.copyOf(offsets, capacity + 1);
                } else {
                    indexes = Arrays.copyOf(indexes, capacity);
                }
            }
            case OBJECT -> objects = Arrays.copyOf(objects, capacity);
        }
        if (nulls != null) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
    }
}
