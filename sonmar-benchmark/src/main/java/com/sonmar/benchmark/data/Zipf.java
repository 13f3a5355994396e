package com.sonmar.benchmark.data;

import java.util.Arrays;

/** Identifiers from 1, of which the one of rank k has a probability proportional to log(1 + 1/k), about 1/k. */
final class Zipf {
    private static final int QUANTILE_BITS = 12;

    /** A prime that scatters ranks, so that popular identifiers are not adjacent. */
    private static final long SCATTER_MULTIPLIER = 2_654_435_761L;

    private final int idCount;
    private final double[] quantiles = new double[(1 << QUANTILE_BITS) + 1];

    Zipf(int idCount) {
        this.idCount = idCount;
        Arrays.setAll(quantiles, index -> StrictMath.pow(idCount + 1, (double) index / (1 << QUANTILE_BITS)));
    }

    long getId(long randomBits) {
        int index = (int) (randomBits >>> (Long.SIZE - QUANTILE_BITS));
        double fraction = (randomBits & 0xffff_ffffL) * 0x1p-32;
        long rank = (long) (quantiles[index] + fraction * (quantiles[index + 1] - quantiles[index]));
        return rank * SCATTER_MULTIPLIER % idCount + 1;
    }
}
