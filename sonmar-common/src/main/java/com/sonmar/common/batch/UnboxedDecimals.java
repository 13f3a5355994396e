package com.sonmar.common.batch;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The numbers {@code (unscaled + fraction / 10^16) / 10^scale}. Their display scales may differ, as those of a quotient or of
 * {@code coalesce(amount, 0)} do.
 *
 * @param displayScales null if each is {@code scale}; a number has only zeros beyond its display scale
 * @param fractions null if each is 0; otherwise each has its number's sign and at most {@link #FRACTION_DIGIT_COUNT} digits
 */
public record UnboxedDecimals(
        LongVector unscaled, int scale, long @Nullable [] displayScales, long @Nullable [] fractions) {
    public static final int FRACTION_DIGIT_COUNT = 16;
    public static final long FRACTION_BASE = 10_000_000_000_000_000L;

    public UnboxedDecimals(LongVector unscaled, int scale) {
        this(unscaled, scale, null, null);
    }

    /** Returns the display scale of each row. */
    public long[] expandDisplayScales(ArrayPool pool) {
        return displayScales == null ? repeatValue(scale, pool) : displayScales;
    }

    /** Returns the fraction of each row. */
    public long[] expandFractions(ArrayPool pool) {
        return fractions == null ? repeatValue(0, pool) : fractions;
    }

    public ObjectVector toVector() {
        return new ObjectVector(this);
    }

    /** Returns whether two rows have the same number and display scale. */
    public boolean areIdentical(int row, int otherRow) {
        return unscaled.values()[row] == unscaled.values()[otherRow]
                && (displayScales == null || displayScales[row] == displayScales[otherRow])
                && (fractions == null || fractions[row] == fractions[otherRow]);
    }

    boolean isUniform() {
        return displayScales == null && fractions == null;
    }

    public static BigDecimal toDecimal(long unscaled, long fraction, int scale, int displayScale) {
        BigDecimal number = BigDecimal.valueOf(unscaled, scale);
        return (fraction == 0 ? number : number.add(BigDecimal.valueOf(fraction, scale + FRACTION_DIGIT_COUNT)))
                .setScale(displayScale, RoundingMode.DOWN);
    }

    BigDecimal getDecimal(int row) {
        return toDecimal(
                unscaled.values()[row],
                fractions == null ? 0 : fractions[row],
                scale,
                displayScales == null ? scale : (int) displayScales[row]);
    }

    UnboxedDecimals selectRows(int[] rows, int count, ArrayPool pool) {
        return new UnboxedDecimals(
                unscaled.select(rows, count, pool),
                scale,
                displayScales == null
                        ? null
                        : LongVector.of(displayScales).select(rows, count, pool).values(),
                fractions == null
                        ? null
                        : LongVector.of(fractions).select(rows, count, pool).values());
    }

    /** Returns these numbers with other unscaled values or null flags. */
    public UnboxedDecimals withUnscaled(LongVector values) {
        return new UnboxedDecimals(values, scale, displayScales, fractions);
    }

    private long[] repeatValue(long value, ArrayPool pool) {
        long[] values = pool.takeLongs(unscaled.size());
        Arrays.fill(values, 0, unscaled.size(), value);
        return values;
    }
}
