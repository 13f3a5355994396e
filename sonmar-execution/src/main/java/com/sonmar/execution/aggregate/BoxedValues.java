package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoding of a boxed value within a {@link GroupState}. */
final class BoxedValues {
    private BoxedValues() {}

    static void writeValue(ByteArrayDataOutput output, Object value) {
        switch (value) {
            case Long number -> output.writeLong(number);
            case Double number -> output.writeDouble(number);
            case ByteString string -> writeBytes(output, string.bytes());
            case BigDecimal number -> {
                writeBytes(output, number.unscaledValue().toByteArray());
                output.writeInt(number.scale());
            }
            case Interval interval -> {
                output.writeInt(interval.months());
                output.writeInt(interval.days());
                output.writeLong(interval.micros());
            }
            case List<?> elements -> {
                output.writeInt(elements.size());
                for (Object element : elements) {
                    output.writeBoolean(element != null);
                    if (element != null) {
                        writeValue(output, element);
                    }
                }
            }
            default -> throw new IllegalArgumentException("not a boxed SQL value: " + value.getClass());
        }
    }

    static Object readValue(ByteBuffer input, DataType type) {
        if (type.elementType() instanceof DataType elementType) {
            List<@Nullable Object> elements = new ArrayList<>();
            for (int remaining = input.getInt(); remaining > 0; remaining--) {
                elements.add(input.get() == 0 ? null : readValue(input, elementType));
            }
            return elements;
        }
        return switch (type.getRepresentation()) {
            case LONG -> input.getLong();
            case DOUBLE -> input.getDouble();
            case BYTES -> new ByteString(readBytes(input));
            case OBJECT ->
                type.kind() == TypeKind.INTERVAL
                        ? new Interval(input.getInt(), input.getInt(), input.getLong())
                        : readDecimal(input);
        };
    }

    static BigDecimal readDecimal(ByteBuffer input) {
        return new BigDecimal(new BigInteger(readBytes(input)), input.getInt());
    }

    private static void writeBytes(ByteArrayDataOutput output, byte[] bytes) {
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    private static byte[] readBytes(ByteBuffer input) {
        byte[] bytes = new byte[input.getInt()];
        input.get(bytes);
        return bytes;
    }
}
