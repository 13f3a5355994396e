package com.sonmar.ingest.format;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.format.Utf8;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Builds the arrays of one column from their elements, and appends them to a {@link RowAssembler}. */
final class ArrayAssembler {

    /** The elements that are parsed from text have no time zone. */
    private static final TextFormat TEXT_FORMAT = new TextFormat("UTC");

    private final RowAssembler assembler;
    private final int column;
    private final DataType elementType;
    private VectorBuilder builder;

    ArrayAssembler(RowAssembler assembler, int column) {
        this.assembler = assembler;
        this.column = column;
        elementType = requireNonNull(assembler.getType(column).elementType());
        builder = new VectorBuilder(elementType, 0);
    }

    DataType getElementType() {
        return elementType;
    }

    /** Returns the builder of the current array's elements. */
    VectorBuilder getBuilder() {
        return builder;
    }

    void appendText(byte[] data, int length) {
        assembler.refuseAmbiguousText(column, elementType, data, 0, length);
        try {
            TEXT_FORMAT.parse(elementType, data, 0, length, builder);
        } catch (SonmarException e) {
            throw assembler.toValueError(e.getState(), column, Utf8.decode(data, 0, length), e.getMessage());
        }
    }

    /** Appends one array. {@code elementConverter} appends the element at each index in {@code [start, end)}, or nothing if that is NULL. */
    void appendArray(int start, int end, IntConsumer elementConverter) {
        assembler.reserveElements(column, end - start);
        builder = VectorBuilder.createChecked(elementType, end - start, byteCount -> {
            if (byteCount > 2L * InputRows.MAX_ROW_BYTES) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "an array of column \"%s\" is longer than %d bytes",
                        assembler.getFieldName(column), InputRows.MAX_ROW_BYTES);
            }
        });
        for (int index = start; index < end; index++) {
            elementConverter.accept(index);
            if (builder.size() == index - start) {
                builder.appendNull();
            }
        }
        Vector elements = builder.build();
        builder = new VectorBuilder(elementType, 0);
        assembler
                .getBuilder(column)
                .appendObject(IntStream.range(0, elements.size())
                        .mapToObj(elements::getObject)
                        .toList());
    }
}
