package com.sonmar.common.batch;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The {@link SimdKernels} of exact floating-point sums. */
public final class SimdDoubles {
    private static final VectorSpecies<Long> LONGS = SimdKernels.LONGS;
    private static final VectorSpecies<Double> DOUBLES = LONGS.withLanes(double.class);

    private SimdDoubles() {}

    /** Returns the largest absolute value from {@code start} to {@code end}, or NaN if there is one. */
    public static double findMaxMagnitude(double[] values, int start, int end) {
        int prefixEnd = start + SimdKernels.getVectorizedEnd(end - start);
        long maxBits = prefixEnd == start ? 0 : findMaxBits(values, start, prefixEnd);
        for (int i = prefixEnd; i < end; i++) {
            maxBits = Math.max(maxBits, Double.doubleToRawLongBits(values[i]) & Long.MAX_VALUE);
        }
        return Double.longBitsToDouble(maxBits);
    }

    /**
     * Subtracts the nearest multiple of {@code 2^exponent} from each value, which is below {@code 2^(exponent + 51)}, and returns the
     * sum of the multipliers. No step has a rounding error.
     */
    public static long extractMultiples(double[] values, int start, int end, int exponent) {
        // Adding the bias rounds a value, and leaves its multiplier in the low bits.
        double bias = Math.scalb(0x1.8p52, exponent);
        int prefixEnd = start + SimdKernels.getVectorizedEnd(end - start);
        long sum = prefixEnd == start ? 0 : extractPrefix(values, start, prefixEnd, bias);
        for (int i = prefixEnd; i < end; i++) {
            double biased = values[i] + bias;
            sum += Double.doubleToRawLongBits(biased);
            values[i] -= biased - bias;
        }
        return sum - (end - start) * Double.doubleToRawLongBits(bias);
    }

    private static long findMaxBits(double[] values, int start, int end) {
        LongVector maximums = LongVector.zero(LONGS);
        for (int i = start; i < end; i += LONGS.length()) {
            maximums = maximums.max(DoubleVector.fromArray(DOUBLES, values, i)
                    .reinterpretAsLongs()
                    .and(Long.MAX_VALUE));
        }
        return maximums.reduceLanes(VectorOperators.MAX);
    }

    private static long extractPrefix(double[] values, int start, int end, double bias) {
        DoubleVector biases = DoubleVector.broadcast(DOUBLES, bias);
        LongVector sums = LongVector.zero(LONGS);
        for (int i = start; i < end; i += LONGS.length()) {
            DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, i);
            DoubleVector biased = vector.add(biases);
            sums = sums.add(biased.reinterpretAsLongs());
            vector.sub(biased.sub(biases)).intoArray(values, i);
        }
        return sums.reduceLanes(VectorOperators.ADD);
    }
}
