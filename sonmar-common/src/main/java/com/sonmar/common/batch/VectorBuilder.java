package com.sonmar.common.batch;

import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Appends values of one representation. {@link #build} returns the rows so far, without copying them. */
public final class VectorBuilder {
    private final Representation representation;
    private long[] longs = {};
    private double[] doubles = {};
    private Object[] objects = {};
    private byte[] data = {};
    private int[] offsets = {0};
    private boolean @Nullable [] nulls;
    private int capacity;
    private int size;

    public VectorBuilder(DataType type, int expectedSize) {
        representation = type.getRepresentation();
        reserve(expectedSize);
    }

    /** Returns {@code count} copies of a value. */
    public static Vector repeat(Value value, int count) {
        VectorBuilder builder = new VectorBuilder(value.type(), 1);
        builder.appendObject(value.object());
        Vector single = builder.build();
        if (single instanceof BytesVector dictionary && value.object() != null) {
            return new DictionaryVector(dictionary, new int[count], null, count);
        }
        return single.select(new int[count], count);
    }

    public int size() {
        return size;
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
        int dataEnd = Math.addExact(offsets[size], end - start);
        if (dataEnd > data.length) {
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
        if (representation == Representation.BYTES) {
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
        if (source instanceof LongVector vector && vector.nulls() == null) {
            System.arraycopy(vector.values(), 0, longs, size, vector.size());
            size += vector.size();
            return;
        }
        for (int row = 0; row < source.size(); row++) {
            appendRow(source, row);
        }
    }

    public Vector build() {
        return switch (representation) {
            case LONG -> new LongVector(longs, nulls, size);
            case DOUBLE -> new DoubleVector(doubles, nulls, size);
            case BYTES -> new BytesVector(data, offsets, nulls, size);
            case OBJECT -> new ObjectVector(objects, nulls, size);
        };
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
            case BYTES -> offsets = Arrays.copyOf(offsets, capacity + 1);
            case OBJECT -> objects = Arrays.copyOf(objects, capacity);
        }
        if (nulls != null) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
    }
}
