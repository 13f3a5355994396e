package com.sonmar.functions.scalar;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleToLongFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.LongToDoubleFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns functions of one row into kernels. A row with a null argument is skipped and gives null, unless stated. */
final class Kernels {
    /** Returns its first argument. */
    static final Kernel IDENTITY = (arguments, _) -> arguments[0];

    private Kernels() {}

    /** Returns a boxed value, or a String, Boolean or Integer that stands for one. */
    @FunctionalInterface
    interface RowFunction {
        @Nullable
        Object apply(Row row);
    }

    /** Appends the result for the bytes {@code data[start, end)} to {@code output}. */
    @FunctionalInterface
    interface BytesFunction {
        void apply(byte[] data, int start, int end, Row row, VectorBuilder output);
    }

    /** Maps the bytes {@code data[start, end)} to a long. */
    @FunctionalInterface
    interface BytesToLongFunction {
        long apply(byte[] data, int start, int end);
    }

    /** A kernel for common values, whose loops neither branch nor call. It may compute the slots of null rows too. */
    @FunctionalInterface
    interface PartialKernel {
        /** Returns null if a value of the batch is outside its domain. */
        @Nullable
        Vector apply(Vector[] arguments, int count);
    }

    /** Returns a kernel that applies {@code general} to the batches that {@code partial} declines. */
    static Kernel withFallback(PartialKernel partial, Kernel general) {
        return (arguments, count) ->
                partial.apply(arguments, count) instanceof Vector results ? results : general.apply(arguments, count);
    }

    /** Returns the flags of the rows in which any of {@code arguments} is null, or null if there is none. */
    static boolean @Nullable [] combineNulls(Vector[] arguments, int count) {
        boolean[] combined = null;
        for (Vector argument : arguments) {
            boolean[] nulls = argument.nulls();
            if (combined == null) {
                combined = nulls;
            } else if (nulls != null && nulls != combined) {
                boolean[] union = SharedArrays.getPool().takeFlags(count);
                for (int i = 0; i < count; i++) {
                    union[i] = combined[i];
                    union[i] |= nulls[i];
                }
                combined = union;
            }
        }
        return combined;
    }

    static long[] getLongs(Vector vector) {
        return ((LongVector) vector).values();
    }

    static double[] getDoubles(Vector vector) {
        return ((DoubleVector) vector).values();
    }

    /** Maps the first argument; further arguments only contribute their nulls. */
    static Kernel mapLongs(LongUnaryOperator operator) {
        return mapLongs(0, operator);
    }

    /** Maps the argument at {@code index}; the other arguments only contribute their nulls. */
    static Kernel mapLongs(int index, LongUnaryOperator operator) {
        return (arguments, count) -> {
            boolean[] nulls = combineNulls(arguments, count);
            long[] values = getLongs(arguments[index]);
            long[] results = SharedArrays.getPool().takeLongs(count);
            for (int i = 0; i < count; i++) {
                results[i] = nulls != null && nulls[i] ? 0 : operator.applyAsLong(values[i]);
            }
            return new LongVector(results, nulls, count);
        };
    }

    static Kernel combineLongs(LongBinaryOperator operator) {
        return (arguments, count) -> {
            boolean[] nulls = combineNulls(arguments, count);
            long[] left = getLongs(arguments[0]);
            long[] right = getLongs(arguments[1]);
            long[] results = SharedArrays.getPool().takeLongs(count);
            for (int i = 0; i < count; i++) {
                results[i] = nulls != null && nulls[i] ? 0 : operator.applyAsLong(left[i], right[i]);
            }
            return new LongVector(results, nulls, count);
        };
    }

    static Kernel mapDoubles(DoubleUnaryOperator operator) {
        Kernel kernel = combineDoubles((value, _) -> operator.applyAsDouble(value));
        return (arguments, count) -> kernel.apply(new Vector[] {arguments[0], arguments[0]}, count);
    }

    static Kernel combineDoubles(DoubleBinaryOperator operator) {
        return (arguments, count) -> {
            boolean[] nulls = combineNulls(arguments, count);
            double[] left = getDoubles(arguments[0]);
            double[] right = getDoubles(arguments[1]);
            double[] results = SharedArrays.getPool().takeDoubles(count);
            for (int i = 0; i < count; i++) {
                results[i] = nulls != null && nulls[i] ? 0 : operator.applyAsDouble(left[i], right[i]);
            }
            return new DoubleVector(results, nulls, count);
        };
    }

    /** Maps the last argument. */
    static Kernel mapLongsToDoubles(LongToDoubleFunction function) {
        return (arguments, count) -> {
            boolean[] nulls = combineNulls(arguments, count);
            long[] values = getLongs(arguments[arguments.length - 1]);
            double[] results = SharedArrays.getPool().takeDoubles(count);
            for (int i = 0; i < count; i++) {
                results[i] = nulls != null && nulls[i] ? 0 : function.applyAsDouble(values[i]);
            }
            return new DoubleVector(results, nulls, count);
        };
    }

    static Kernel mapDoublesToLongs(DoubleToLongFunction function) {
        return (arguments, count) -> {
            boolean[] nulls = arguments[0].nulls();
            double[] values = getDoubles(arguments[0]);
            long[] results = SharedArrays.getPool().takeLongs(count);
            for (int i = 0; i < count; i++) {
                results[i] = nulls != null && nulls[i] ? 0 : function.applyAsLong(values[i]);
            }
            return new LongVector(results, nulls, count);
        };
    }

    /** Maps the first argument; further arguments only contribute their nulls. */
    static Kernel mapBytesToLongs(BytesToLongFunction function) {
        return (arguments, count) -> {
            boolean[] nulls = combineNulls(arguments, count);
            BinaryVector values = (BinaryVector) arguments[0];
            long[] results = SharedArrays.getPool().takeLongs(count);
            for (int i = 0; i < count; i++) {
                results[i] = nulls != null && nulls[i]
                        ? 0
                        : function.apply(values.data(), values.getStart(i), values.getEnd(i));
            }
            return new LongVector(results, nulls, count);
        };
    }

    /** Maps the first argument; {@code function} appends one result, and reads further arguments from its row. */
    static Kernel mapBytes(DataType resultType, BytesFunction function) {
        return (arguments, count) -> {
            boolean[] nulls = combineNulls(arguments, count);
            BinaryVector values = (BinaryVector) arguments[0];
            VectorBuilder results = VectorBuilder.createBounded(resultType, count, List.of(arguments));
            Row row = new Row(arguments);
            for (int i = 0; i < count; i++) {
                row.moveTo(i);
                if (nulls != null && nulls[i]) {
                    results.appendNull();
                } else {
                    function.apply(values.data(), values.getStart(i), values.getEnd(i), row, results);
                }
            }
            return results.build();
        };
    }

    static Kernel mapRows(DataType resultType, RowFunction function) {
        return (arguments, count) ->
                applyToRows(resultType, function, arguments, combineNulls(arguments, count), count);
    }

    /** Calls {@code function} for the rows with null arguments too. */
    static Kernel mapNullableRows(DataType resultType, RowFunction function) {
        return (arguments, count) -> applyToRows(resultType, function, arguments, null, count);
    }

    /**
     * Creates the kernel of a call whose argument at {@code index} (a unit, a pattern, a zone) selects the code to
     * run. {@code specializer} is called once for a constant, and otherwise for each distinct value in a batch.
     */
    static Kernel specializeOn(CallSite site, int index, Function<Object, Kernel> specializer) {
        return specialize(site, index, specializer, UnaryOperator.identity());
    }

    /** Like {@link #specializeOn}, but only a null at {@code index} gives null without a call of the kernel. */
    static Kernel specializeNullableOn(CallSite site, int index, Function<Object, Kernel> specializer) {
        return specialize(site, index, specializer, arguments -> new Vector[] {arguments[index]});
    }

    private static Kernel specialize(
            CallSite site, int index, Function<Object, Kernel> specializer, UnaryOperator<Vector[]> strictArguments) {
        Object constant = site.findConstant(index);
        if (constant != null) {
            return specializer.apply(constant);
        }
        return (arguments, count) -> {
            boolean[] nulls = combineNulls(strictArguments.apply(arguments), count);
            Map<Object, IntStream.Builder> rowsByValue = new LinkedHashMap<>();
            IntStream.Builder valueRows = null;
            for (int i = 0; i < count; i++) {
                if (nulls != null && nulls[i]) {
                    valueRows = null;
                    continue;
                }
                if (valueRows == null
                        || !(arguments[index] instanceof DictionaryVector encoded
                                && encoded.indexes()[i] == encoded.indexes()[i - 1])) {
                    valueRows = rowsByValue.computeIfAbsent(
                            requireNonNull(arguments[index].getObject(i)), _ -> IntStream.builder());
                }
                valueRows.add(i);
            }
            VectorBuilder results = VectorBuilder.createBounded(site.resultType(), count + 1, List.of(arguments));
            if (nulls != null) {
                results.appendNull();
            }
            int[] resultIndexes = new int[count];
            rowsByValue.forEach((value, builder) -> {
                int[] rows = builder.build().toArray();
                for (int i = 0; i < rows.length; i++) {
                    resultIndexes[rows[i]] = results.size() + i;
                }
                Vector[] selected = Stream.of(arguments)
                        .map(argument -> argument.select(rows, rows.length))
                        .toArray(Vector[]::new);
                results.appendAll(specializer.apply(value).apply(selected, rows.length));
            });
            return results.build().select(resultIndexes, count);
        };
    }

    /** Returns a kernel that applies {@code second} to the result of {@code first}. */
    static Kernel chain(Kernel first, Kernel second) {
        return (arguments, count) -> second.apply(new Vector[] {first.apply(arguments, count)}, count);
    }

    /** Returns a kernel that passes its two arguments to {@code kernel} in reverse order. */
    static Kernel swapArguments(Kernel kernel) {
        return (arguments, count) -> kernel.apply(new Vector[] {arguments[1], arguments[0]}, count);
    }

    private static Vector applyToRows(
            DataType resultType, RowFunction function, Vector[] arguments, boolean @Nullable [] skipped, int count) {
        VectorBuilder results = VectorBuilder.createBounded(resultType, count, List.of(arguments));
        try (Row row = new Row(arguments)) {
            for (int i = 0; i < count; i++) {
                row.moveTo(i);
                switch (skipped != null && skipped[i] ? null : function.apply(row)) {
                    case null -> results.appendNull();
                    case String text -> results.appendObject(ByteString.ofUtf8(text));
                    case Boolean flag -> results.appendLong(flag ? 1 : 0);
                    case Integer number -> results.appendLong(number);
                    case Object value -> results.appendObject(value);
                }
            }
        }
        return results.build();
    }
}
