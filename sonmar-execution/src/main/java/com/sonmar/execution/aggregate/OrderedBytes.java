package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.plan.SortKey;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A buffer for values in an encoding whose unsigned byte order is their SQL order. No value's encoding is a prefix of another's. */
final class OrderedBytes {
    private static final int NULL_FIRST = 0;
    private static final int NOT_NULL = 1;
    private static final int NULL_LAST = 2;

    /** Follows a zero byte of a string. A string ends with two zero bytes. */
    private static final int ESCAPE = 1;

    private ByteBuffer buffer = ByteBuffer.allocate(128);

    static boolean isSupported(DataType type) {
        return type.elementType() == null;
    }

    void clear() {
        buffer.clear();
    }

    int getLength() {
        return buffer.position();
    }

    byte[] toByteArray() {
        return Arrays.copyOf(buffer.array(), getLength());
    }

    /** Compares the content with as many bytes from the start of {@code other}. */
    int compareWithPrefix(byte[] other) {
        return Arrays.compareUnsigned(buffer.array(), 0, getLength(), other, 0, Math.min(other.length, getLength()));
    }

    void writeRawBytes(byte[] bytes) {
        reserveBytes(bytes.length).put(bytes);
    }

    void writeRawInt(int value) {
        reserveBytes(Integer.BYTES).putInt(value);
    }

    void writeValue(Vector values, int row, SortKey key) {
        if (values.isNull(row)) {
            writeByte(key.nullsFirst() ? NULL_FIRST : NULL_LAST, 0);
            return;
        }
        writeByte(NOT_NULL, 0);
        int mask = key.descending() ? -1 : 0;
        switch (values) {
            case LongVector longs -> writeLong(longs.values()[row], mask);
            case DoubleVector doubles -> writeLong(DoubleVector.toSortableBits(doubles.values()[row] + 0.0), mask);
            case BinaryVector strings -> writeString(strings.data(), strings.getStart(row), strings.getEnd(row), mask);
            case ObjectVector _ -> writeObject(requireNonNull(values.getObject(row)), mask);
        }
    }

    /**
     * Moves {@code input} past one value, and appends it to {@code output} if it is NULL, an integer or a string. Returns false for
     * another value, whose encoding does not distinguish 0 from -0, or 1.0 from 1.00.
     */
    static boolean tryReadValue(ByteBuffer input, DataType type, SortKey key, VectorBuilder output) {
        if (input.get() != NOT_NULL) {
            output.appendNull();
            return true;
        }
        int mask = key.descending() ? -1 : 0;
        switch (type.getRepresentation()) {
            case LONG -> output.appendLong(input.getLong() ^ Long.MIN_VALUE ^ mask);
            case BYTES -> output.appendObject(new ByteString(readString(input, mask)));
            case DOUBLE -> input.position(input.position() + Long.BYTES);
            case OBJECT -> {
                input.position(input.position() + 2 * Long.BYTES);
                if (type.kind() != TypeKind.INTERVAL) {
                    boolean isNegative =
                            input.getLong(input.position() - 2 * Long.BYTES) == (-1 ^ Long.MIN_VALUE ^ mask);
                    var _ = readString(input, isNegative ? ~mask : mask);
                }
            }
        }
        return isDecodable(type);
    }

    static boolean isDecodable(DataType type) {
        return type.getRepresentation() == Representation.LONG || type.getRepresentation() == Representation.BYTES;
    }

    /** A decimal is its sign, its exponent and its significant digits. */
    private void writeObject(Object value, int mask) {
        if (value instanceof Interval interval) {
            writeLong(interval.getTotalDays(), mask);
            writeLong(interval.getMicrosOfDay(), mask);
            return;
        }
        BigDecimal number = ((BigDecimal) value).stripTrailingZeros();
        int magnitudeMask = number.signum() < 0 ? ~mask : mask;
        byte[] digits = number.unscaledValue().abs().toString().getBytes(StandardCharsets.US_ASCII);
        writeLong(number.signum(), mask);
        writeLong((long) digits.length - number.scale(), magnitudeMask);
        writeString(digits, 0, digits.length, magnitudeMask);
    }

    private void writeString(byte[] data, int start, int end, int mask) {
        for (int index = start; index < end; index++) {
            writeByte(data[index], mask);
            if (data[index] == 0) {
                writeByte(ESCAPE, mask);
            }
        }
        writeByte(0, mask);
        writeByte(0, mask);
    }

    private static byte[] readString(ByteBuffer input, int mask) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int next = input.get() ^ mask; next != 0 || (input.get() ^ mask) == ESCAPE; next = input.get() ^ mask) {
            bytes.write(next);
        }
        return bytes.toByteArray();
    }

    private void writeLong(long value, int mask) {
        reserveBytes(Long.BYTES).putLong(value ^ Long.MIN_VALUE ^ mask);
    }

    private void writeByte(int value, int mask) {
        reserveBytes(1).put((byte) (value ^ mask));
    }

    private ByteBuffer reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            buffer = ByteBuffer.allocate(Accumulator.growLength(buffer.capacity(), getLength() + byteCount))
                    .put(buffer.flip());
        }
        return buffer;
    }
}
