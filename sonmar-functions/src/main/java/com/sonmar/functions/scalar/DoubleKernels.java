package com.sonmar.functions.scalar;

import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import java.util.function.DoubleBinaryOperator;

/** Arithmetic on double precision, in loops that the JIT compiler vectorizes. */
final class DoubleKernels {
    private DoubleKernels() {}

    /** Returns the kernel of the operator {@code symbol}. Only a row that may have overflowed or underflowed is passed to {@code checkedOperator}, which may fail. */
    static Kernel createOperator(String symbol, DoubleBinaryOperator checkedOperator) {
        Loop loop = switch (symbol) {
            case "+" -> DoubleKernels::addValues;
            case "-" -> DoubleKernels::subtractValues;
            case "*" -> DoubleKernels::multiplyValues;
            case "/" -> DoubleKernels::divideValues;
            default -> throw new IllegalArgumentException("unknown operator symbol " + symbol);
        };
        return (arguments, count) -> {
            boolean[] nulls = Kernels.combineNulls(arguments, count);
            double[] left = Kernels.getDoubles(arguments[0]);
            double[] right = Kernels.getDoubles(arguments[1]);
            double[] results = SharedArrays.getPool().takeDoubles(count);
            loop.run(left, right, results, count);
            for (int i = findDoubtfulResult(left, right, results, 0, count);
                    i < count;
                    i = findDoubtfulResult(left, right, results, i + 1, count)) {
                if (nulls == null || !nulls[i]) {
                    results[i] = checkedOperator.applyAsDouble(left[i], right[i]);
                }
            }
            return new DoubleVector(results, nulls, count);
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

    private static int findDoubtfulResult(double[] left, double[] right, double[] results, int start, int end) {
        for (int i = start; i < end; i++) {
            long result = getMagnitudeBits(results[i]);
            // Sign bits avoid a branch on zeros, which are common and unpredictable.
            long underflow = (result - 1) & -getMagnitudeBits(left[i]) & -getMagnitudeBits(right[i]);
            if ((underflow | (getMagnitudeBits(Double.MAX_VALUE) - result)) < 0) {
                return i;
            }
        }
        return end;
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
