package com.sonmar.functions.scalar;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Interval;
import com.sonmar.functions.format.JsonbMemory;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The arguments of a call in the current row. The typed accessors require a non-null value. */
final class Row implements AutoCloseable {
    private final Vector[] arguments;
    private int index;
    private @Nullable JsonbMemory jsonbMemory;
    private @Nullable ResultLimit resultLimit;

    Row(Vector[] arguments) {
        this.arguments = arguments;
    }

    void moveTo(int newIndex) {
        close();
        index = newIndex;
    }

    /** Releases the memory of this row's trees. */
    @Override
    public void close() {
        if (jsonbMemory != null) {
            jsonbMemory.close();
        }
    }

    /** Returns the memory of this row's trees, after reserving for the text of the given arguments. */
    JsonbMemory reserveJsonText(int startArgument, int endArgument) {
        if (jsonbMemory == null) {
            jsonbMemory = new JsonbMemory();
        }
        long length = 0;
        for (int argument = startArgument; argument < endArgument; argument++) {
            if (arguments[argument] instanceof BinaryVector vector && !vector.isNull(index)) {
                length += vector.getEnd(index) - vector.getStart(index);
            }
        }
        jsonbMemory.expectText(length);
        return jsonbMemory;
    }

    ResultLimit getResultLimit() {
        if (resultLimit == null) {
            resultLimit = new ResultLimit(List.of(arguments));
        }
        return resultLimit;
    }

    int getArgumentCount() {
        return arguments.length;
    }

    @Nullable
    Object findObject(int argument) {
        return arguments[argument].getObject(index);
    }

    Object getObject(int argument) {
        return requireNonNull(findObject(argument));
    }

    long getLong(int argument) {
        return ((LongVector) arguments[argument]).values()[index];
    }

    int getInt(int argument) {
        return (int) getLong(argument);
    }

    double getDouble(int argument) {
        return ((DoubleVector) arguments[argument]).values()[index];
    }

    BigDecimal getDecimal(int argument) {
        return (BigDecimal) getObject(argument);
    }

    Interval getInterval(int argument) {
        return (Interval) getObject(argument);
    }

    List<?> getList(int argument) {
        return (List<?>) getObject(argument);
    }

    byte[] getBytes(int argument) {
        return ((ByteString) getObject(argument)).bytes();
    }

    String getText(int argument) {
        BinaryVector vector = (BinaryVector) arguments[argument];
        int start = vector.getStart(index);
        return new String(vector.data(), start, vector.getEnd(index) - start, StandardCharsets.UTF_8);
    }

    /** Returns the elements of a text array that are not null. */
    Set<String> getNonNullTexts(int argument) {
        return getList(argument).stream()
                .filter(Objects::nonNull)
                .map(Object::toString)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
