package com.sonmar.functions.scalar;

import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;

/** Arithmetic on double precision, in loops that the JIT compiler vectorizes. */
final class DoubleKernels {
    private DoubleKernels() {}

    /** Returns the kernel of the operator {@code symbol}. Only a batch that may have overflowed or underflowed is passed to {@code checked}, which may fail. */
    static Kernel createOperator(String symbol, Kernel checked) {
        Loop loop = switch (symbol) {
            case "+" -> DoubleKernels::addValues;
            case "-" -> DoubleKernels::subtractValues;
            case "*" -> DoubleKernels::multiplyValues;
            case "/" -> DoubleKernels::divideValues;
            default -> throw new IllegalArgumentException("unknown operator symbol " + symbol);
        };
        return (arguments, count) -> {
            double[] left = Kernels.getDoubles(arguments[0]);
            double[] right = Kernels.getDoubles(arguments[1]);
            double[] results = SharedArrays.getPool().takeDoubles(count);
            loop.run(left, right, results, count);
            return mayBeOutOfRange(left, right, results, count)
                    ? checked.apply(arguments, count)
                    : new DoubleVector(results, Kernels.combineNulls(arguments, count), count);
        };
    }

    /** The {@link Kernel} of {@code floor}. */
    static Vector floorValues(Vector[] arguments, int count) {
        double[] values = Kernels.getDoubles(arguments[0]);
        double[] results = SharedArrays.getPool().takeDoubles(count);
        for (int i = 0; i < count; i++) {
            results[i] = Math.floor(values[i]);
        }
        return new DoubleVector(results, arguments[0].nulls(), count);
    }

    @FunctionalInterface
    private interface Loop {
        void run(double[] left, double[] right, double[] results, int count);
    }

    /** Returns whether a result is not finite, or is zero although neither operand is. */
    private static boolean mayBeOutOfRange(double[] left, double[] right, double[] results, int count) {
        long signs = 0;
        for (int i = 0; i < count; i++) {
            long result = getMagnitudeBits(results[i]);
            signs |= ((result - 1) & -getMagnitudeBits(left[i]) & -getMagnitudeBits(right[i]))
                    | (getMagnitudeBits(Double.MAX_VALUE) - result);
        }
        return signs < 0;
    }

    private static long getMagnitudeBits(double value) {
        return Double.doubleToRawLongBits(value) & Long.MAX_VALUE;
    }

    private static void addValues(double[] left, double[] right, double[] results, int count) {
        for (int i = 0; i < count; i++) {
            results[i] = left[i] + right[i];
        }
    }

    private static void subtractValues(double[] left, double[] right, double[] results, int count) {
        for (int i = 0; i < count; i++) {
            results[i] = left[i] - right[i];
        }
    }

    private static void multiplyValues(double[] left, double[] right, double[] results, int count) {
        for (int i = 0; i < count; i++) {
            results[i] = left[i] * right[i];
        }
    }

    private static void divideValues(double[] left, double[] right, double[] results, int count) {
        for (int i = 0; i < count; i++) {
            results[i] = left[i] / right[i];
        }
    }
}
