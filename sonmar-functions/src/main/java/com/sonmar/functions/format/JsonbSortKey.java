package com.sonmar.functions.format;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.expression.Expression;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes a {@code jsonb} value as bytes that compare, and are equal, as PostgreSQL compares the values. */
public final class JsonbSortKey {
    /** The name of the function that returns the key of a value, or the keys of an array's elements. */
    public static final String FUNCTION = "jsonb sort key";

    /** In the order of PostgreSQL, in which a top-level empty array precedes even null. */
    private enum Tag {
        TOP_LEVEL_EMPTY_ARRAY,
        NULL,
        STRING,
        NEGATIVE_NUMBER,
        ZERO,
        POSITIVE_NUMBER,
        FALSE,
        TRUE,
        ARRAY,
        OBJECT
    }

    private final ByteArrayDataOutput output = ByteStreams.newDataOutput();

    private JsonbSortKey() {}

    public static ByteString encode(ByteString text) {
        return Jsonb.mapTree(text, JsonbSortKey::encodeTree);
    }

    private static ByteString encodeTree(Object tree) {
        JsonbSortKey key = new JsonbSortKey();
        if (tree.equals(List.of())) {
            key.writeTag(Tag.TOP_LEVEL_EMPTY_ARRAY);
        } else {
            key.writeValue(tree);
        }
        return new ByteString(key.output.toByteArray());
    }

    /** Returns an expression that can be hashed and sorted in the position of {@code value}, whatever its type. */
    public static Expression toKey(Expression value) {
        DataType type = findKeyType(value.type());
        return type == null ? value : new Expression.Call(FUNCTION, List.of(value), type);
    }

    /** Returns the type of the key of {@code type}, or null if its values are their own keys. */
    public static @Nullable DataType findKeyType(DataType type) {
        if (DataType.JSONB.equals(type.elementType())) {
            return DataType.ofArray(DataType.BYTEA);
        }
        return type.kind() == TypeKind.JSONB ? DataType.BYTEA : null;
    }

    private void writeValue(@Nullable Object tree) {
        switch (tree) {
            case Map<?, ?> members -> {
                writeTag(Tag.OBJECT);
                output.writeInt(members.size());
                members.forEach((name, value) -> {
                    writeValue(name);
                    writeValue(value);
                });
            }
            case List<?> elements -> {
                writeTag(Tag.ARRAY);
                output.writeInt(elements.size());
                elements.forEach(this::writeValue);
            }
            case String string -> {
                writeTag(Tag.STRING);
                output.write(string.getBytes(StandardCharsets.UTF_8));
                output.writeByte(0);
            }
            case BigDecimal number when number.signum() == 0 -> writeTag(Tag.ZERO);
            case BigDecimal number -> writeNumber(number.stripTrailingZeros());
            case Boolean flag -> writeTag(flag ? Tag.TRUE : Tag.FALSE);
            case null, default -> writeTag(Tag.NULL);
        }
    }

    /** Writes the exponent, the digits and a terminator, all inverted for a negative number. */
    private void writeNumber(BigDecimal number) {
        int inversion = number.signum() < 0 ? -1 : 0;
        writeTag(inversion == 0 ? Tag.POSITIVE_NUMBER : Tag.NEGATIVE_NUMBER);
        output.writeInt((number.precision() - number.scale()) ^ Integer.MIN_VALUE ^ inversion);
        number.unscaledValue().abs().toString().chars().forEach(digit -> output.writeByte(digit ^ inversion));
        output.writeByte(inversion);
    }

    private void writeTag(Tag tag) {
        output.writeByte(tag.ordinal());
    }
}
