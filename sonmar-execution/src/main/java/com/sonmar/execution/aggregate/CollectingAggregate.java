package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.functions.format.Jsonb;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    private static final long BOXED_VALUE_BYTES = 32;
    private static final long MAX_RESULT_BYTES = Integer.MAX_VALUE - 8;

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

    /** Returns the boxed result over {@code rows} of {@code arguments}. Adds its size to {@code memory} before allocating it. */
    public @Nullable Object computeResult(Batch arguments, int[] rows, MemoryBudget.Reservation memory) {
        Vector values = arguments.getColumn(0);
        boolean keepsNulls = this == ARRAY_AGG || this == JSONB_AGG || this == JSONB_OBJECT_AGG;
        int[] used = keepsNulls
                ? rows
                : Arrays.stream(rows).filter(row -> !values.isNull(row)).toArray();
        if (used.length == 0) {
            return null;
        }
        return switch (this) {
            case STRING_AGG ->
                buildText(
                        memory,
                        output -> writeStrings(
                                (BinaryVector) values, (BinaryVector) arguments.getColumn(1), used, output));
            case ARRAY_AGG -> createArray(values, used, memory);
            case JSONB_AGG -> buildText(memory, output -> writeJsonArray(values, used, output));
            case JSONB_OBJECT_AGG -> createObject((BinaryVector) values, arguments.getColumn(1), used, memory);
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

    private static List<@Nullable Object> createArray(Vector values, int[] rows, MemoryBudget.Reservation memory) {
        long sizeInBytes = BOXED_VALUE_BYTES * rows.length;
        if (values instanceof BinaryVector strings) {
            for (int row : rows) {
                sizeInBytes += strings.isNull(row) ? 0 : strings.getEnd(row) - strings.getStart(row);
            }
        }
        memory.grow(sizeInBytes);
        return Arrays.stream(rows).<@Nullable Object>mapToObj(values::getObject).toList();
    }

    /** Runs {@code writer} twice: to measure the text, and to fill an array of exactly that size. */
    private static ByteString buildText(MemoryBudget.Reservation memory, Consumer<TextOutput> writer) {
        long[] length = {0};
        writer.accept((_, _, count) -> length[0] += count);
        if (length[0] > MAX_RESULT_BYTES) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the result of an aggregate has %d bytes, but the limit is %d bytes", length[0], MAX_RESULT_BYTES);
        }
        memory.grow(length[0]);
        ByteBuffer text = ByteBuffer.allocate((int) length[0]);
        writer.accept(text::put);
        return new ByteString(text.array());
    }

    private static void writeStrings(BinaryVector values, BinaryVector delimiters, int[] rows, TextOutput output) {
        for (int row : rows) {
            if (row != rows[0] && !delimiters.isNull(row)) {
                output.writeValue(delimiters, row);
            }
            output.writeValue(values, row);
        }
    }

    private static void writeJsonArray(Vector values, int[] rows, TextOutput output) {
        for (int index = 0; index < rows.length; index++) {
            output.writeText(index == 0 ? "[" : ", ");
            output.writeJson(values, rows[index]);
        }
        output.writeText("]");
    }

    private static ByteString createObject(
            BinaryVector keys, Vector values, int[] rows, MemoryBudget.Reservation memory) {
        for (int row : rows) {
            if (keys.isNull(row)) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException("field name must not be null");
            }
            // Enforces jsonb's limits on key length and nesting depth.
            Jsonb.checkText("{" + formatKey(keys, row) + values.getObject(row) + "}");
        }
        memory.grow(BOXED_VALUE_BYTES * rows.length);
        int[] memberRows = sortMembers(keys, rows);
        memory.grow(-BOXED_VALUE_BYTES * rows.length);
        return buildText(memory, output -> {
            for (int index = 0; index < memberRows.length; index++) {
                output.writeText((index == 0 ? "{" : ", ") + formatKey(keys, memberRows[index]));
                output.writeJson(values, memberRows[index]);
            }
            output.writeText("}");
        });
    }

    private static String formatKey(BinaryVector keys, int row) {
        return Jsonb.format(String.valueOf(keys.getObject(row))) + ": ";
    }

    /** Returns the last row of each key, in jsonb's key order. */
    private static int[] sortMembers(BinaryVector keys, int[] rows) {
        Comparator<Integer> keyOrder = Comparator.<Integer>comparingInt(row -> keys.getEnd(row) - keys.getStart(row))
                .thenComparing((left, right) -> Arrays.compareUnsigned(
                        keys.data(),
                        keys.getStart(left),
                        keys.getEnd(left),
                        keys.data(),
                        keys.getStart(right),
                        keys.getEnd(right)));
        int[] sorted = Arrays.stream(rows)
                .boxed()
                .sorted(keyOrder)
                .mapToInt(Integer::intValue)
                .toArray();
        return IntStream.range(0, sorted.length)
                .filter(index -> index == sorted.length - 1 || keyOrder.compare(sorted[index], sorted[index + 1]) != 0)
                .map(index -> sorted[index])
                .toArray();
    }

    @FunctionalInterface
    private interface TextOutput {
        void writeBytes(byte[] bytes, int offset, int count);

        default void writeText(String text) {
            byte[] bytes = ByteString.ofUtf8(text).bytes();
            writeBytes(bytes, 0, bytes.length);
        }

        default void writeValue(BinaryVector values, int row) {
            writeBytes(values.data(), values.getStart(row), values.getEnd(row) - values.getStart(row));
        }

        default void writeJson(Vector values, int row) {
            if (values.isNull(row)) {
                writeText("null");
            } else {
                writeValue((BinaryVector) values, row);
            }
        }
    }

    private static long combineBits(Vector values, int[] rows, LongBinaryOperator operator) {
        return Arrays.stream(rows)
                .mapToLong(row -> ((LongVector) values).values()[row])
                .reduce(operator)
                .orElseThrow();
    }
}
