package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.functions.format.Jsonb;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The aggregates that have no partial state: the gateway computes them from the rows of each group, in order. */
public enum CollectingAggregate {
    STRING_AGG,
    ARRAY_AGG,
    JSONB_AGG,
    JSONB_OBJECT_AGG,
    BIT_AND,
    BIT_OR,
    BIT_XOR,
    /** Its rows are the distinct values, whose counts are the last column. */
    MODE;

    private static final Map<String, CollectingAggregate> AGGREGATES_BY_NAME = Stream.of(values())
            .collect(Collectors.toMap(aggregate -> aggregate.name().toLowerCase(Locale.ROOT), aggregate -> aggregate));

    public static @Nullable CollectingAggregate find(String name) {
        return AGGREGATES_BY_NAME.get(name);
    }

    /** The other aggregates need only the distinct values and their counts, which a view can maintain. */
    public boolean dependsOnRowOrder() {
        return switch (this) {
            case STRING_AGG, ARRAY_AGG, JSONB_AGG, JSONB_OBJECT_AGG -> true;
            case BIT_AND, BIT_OR, BIT_XOR, MODE -> false;
        };
    }

    /** Returns the boxed result over {@code rows} of {@code arguments}. */
    public @Nullable Object computeResult(Batch arguments, int[] rows) {
        Vector values = arguments.getColumn(0);
        boolean keepsNulls = this == ARRAY_AGG || this == JSONB_AGG || this == JSONB_OBJECT_AGG;
        int[] used = keepsNulls
                ? rows
                : Arrays.stream(rows).filter(row -> !values.isNull(row)).toArray();
        if (used.length == 0) {
            return null;
        }
        return switch (this) {
            case STRING_AGG -> joinStrings((BinaryVector) values, (BinaryVector) arguments.getColumn(1), used);
            case ARRAY_AGG -> Arrays.stream(used).mapToObj(values::getObject).toList();
            case JSONB_AGG ->
                ByteString.ofUtf8(Arrays.stream(used)
                        .mapToObj(row -> String.valueOf(values.getObject(row)))
                        .collect(Collectors.joining(", ", "[", "]")));
            case JSONB_OBJECT_AGG -> createObject(values, arguments.getColumn(1), used);
            case BIT_AND -> combineBits(values, used, (left, right) -> left & right);
            case BIT_OR -> combineBits(values, used, (left, right) -> left | right);
            case BIT_XOR -> combineBits(values, used, (left, right) -> left ^ right);
            case MODE -> {
                long[] counts = ((LongVector) arguments.columns().getLast()).values();
                yield values.getObject(Arrays.stream(used)
                        .reduce((best, row) -> counts[row] > counts[best] ? row : best)
                        .orElseThrow());
            }
        };
    }

    private static ByteString joinStrings(BinaryVector values, BinaryVector delimiters, int[] rows) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (int row : rows) {
            if (row != rows[0] && !delimiters.isNull(row)) {
                output.write(
                        delimiters.data(), delimiters.getStart(row), delimiters.getEnd(row) - delimiters.getStart(row));
            }
            output.write(values.data(), values.getStart(row), values.getEnd(row) - values.getStart(row));
        }
        return new ByteString(output.toByteArray());
    }

    private static ByteString createObject(Vector keys, Vector values, int[] rows) {
        StringJoiner members = new StringJoiner(",", "{", "}");
        for (int row : rows) {
            if (!(keys.getObject(row) instanceof ByteString key)) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException("field name must not be null");
            }
            members.add(Jsonb.format(key.toString()) + ":" + values.getObject(row));
        }
        return ByteString.ofUtf8(Jsonb.format(Jsonb.parse(members.toString())));
    }

    private static long combineBits(Vector values, int[] rows, LongBinaryOperator operator) {
        return Arrays.stream(rows)
                .mapToLong(row -> ((LongVector) values).values()[row])
                .reduce(operator)
                .orElseThrow();
    }
}
