package com.sonmar.common.codec;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Interval;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes one boxed SQL value behind a tag. */
final class BoxedValueCodec {
    private static final int NULL = 0;
    private static final int LONG = 1;
    private static final int DOUBLE = 2;
    private static final int BYTES = 3;
    private static final int DECIMAL = 4;
    private static final int INTERVAL = 5;
    private static final int LIST = 6;
    private static final int MAX_FIXED_SIZE = 17;

    private BoxedValueCodec() {}

    static void write(@Nullable Object value, ByteSink sink) {
        ByteBuffer buffer = sink.reserve(MAX_FIXED_SIZE);
        switch (value) {
            case null -> buffer.put((byte) NULL);
            case Long number -> buffer.put((byte) LONG).putLong(number);
            case Double number -> buffer.put((byte) DOUBLE).putDouble(number);
            case ByteString string -> {
                buffer.put((byte) BYTES);
                sink.putBytes(string.bytes());
            }
            case BigDecimal number -> {
                buffer.put((byte) DECIMAL).putInt(number.scale());
                sink.putBytes(number.unscaledValue().toByteArray());
            }
            case Interval interval ->
                buffer.put((byte) INTERVAL)
                        .putInt(interval.months())
                        .putInt(interval.days())
                        .putLong(interval.micros());
            case List<?> elements -> {
                buffer.put((byte) LIST).putInt(elements.size());
                for (Object element : elements) {
                    write(element, sink);
                }
            }
            default -> throw new IllegalArgumentException("not a boxed SQL value: " + value.getClass());
        }
    }

    static @Nullable Object read(ByteBuffer buffer) {
        int tag = buffer.get();
        return switch (tag) {
            case NULL -> null;
            case LONG -> Long.valueOf(buffer.getLong());
            case DOUBLE -> Double.valueOf(buffer.getDouble());
            case BYTES -> new ByteString(ByteSink.readBytes(buffer));
            case DECIMAL -> {
                int scale = buffer.getInt();
                yield new BigDecimal(new BigInteger(ByteSink.readBytes(buffer)), scale);
            }
            case INTERVAL -> new Interval(buffer.getInt(), buffer.getInt(), buffer.getLong());
            case LIST -> {
                List<@Nullable Object> elements = new ArrayList<>();
                for (int count = buffer.getInt(); count > 0; count--) {
                    elements.add(read(buffer));
                }
                yield Collections.unmodifiableList(elements);
            }
            default -> throw SqlState.DATA_CORRUPTED.toException("unknown value tag %d", tag);
        };
    }
}
