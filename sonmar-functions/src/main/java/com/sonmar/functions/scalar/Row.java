package com.sonmar.functions.scalar;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Interval;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The arguments of a call in the current row. The typed accessors require a non-null value. */
final class Row {
    private final Vector[] arguments;
    private int index;

    Row(Vector[] arguments) {
        this.arguments = arguments;
    }

    void moveTo(int newIndex) {
        index = newIndex;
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
    List<String> getNonNullTexts(int argument) {
        return getList(argument).stream()
                .filter(Objects::nonNull)
                .map(Object::toString)
                .toList();
    }
}
