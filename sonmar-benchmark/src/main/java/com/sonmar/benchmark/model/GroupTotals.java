package com.sonmar.benchmark.model;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.query.Measure;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The exact aggregates of one group. */
final class GroupTotals {
    private static final double DISTINCT_COUNT_TOLERANCE = 0.05;
    private static final double PERCENTILE_TOLERANCE = 0.02;
    private static final double PERCENTILE = 0.95;
    private static final long WEB_CHANNEL = Field.CHANNEL.getLabels().indexOf("web");

    private final @Nullable BitSet customers;
    private final long @Nullable [] amountCounts;
    private long rowCount;
    private long webCount;
    private long amountSum;
    private long maxAmount;
    private long quantitySum;

    /** The inclusive range that an approximate aggregate must be in. */
    record AllowedRange(double min, double max) {}

    GroupTotals(List<Measure> measures) {
        customers = measures.contains(Measure.CUSTOMERS) ? new BitSet() : null;
        amountCounts = measures.contains(Measure.P95_AMOUNT) ? new long[Retail.AMOUNT_BOUND] : null;
    }

    void addRow(Rows rows, int row) {
        long amount = rows.getColumn(rows.getTable().getMoneyField())[row];
        rowCount++;
        webCount += rows.getColumn(Field.CHANNEL)[row] == WEB_CHANNEL ? 1 : 0;
        amountSum += amount;
        maxAmount = Math.max(maxAmount, amount);
        quantitySum += rows.getColumn(Field.QUANTITY)[row];
        if (customers != null) {
            customers.set((int) rows.getColumn(Field.CUSTOMER_ID)[row]);
        }
        if (amountCounts != null) {
            amountCounts[(int) amount]++;
        }
    }

    /** Returns a cell of an {@link Answer}, or an {@link AllowedRange}. */
    Object getCell(Measure measure) {
        if (rowCount == 0) {
            return measure.isCount() ? BigDecimal.ZERO : Answer.NULL;
        }
        return switch (measure) {
            case ROW_COUNT -> BigDecimal.valueOf(rowCount);
            case WEB_COUNT -> BigDecimal.valueOf(webCount);
            case UNITS -> BigDecimal.valueOf(quantitySum);
            case REVENUE -> Field.AMOUNT.toCell(amountSum);
            case MAX_AMOUNT -> Field.AMOUNT.toCell(maxAmount);
            case AVERAGE_AMOUNT ->
                BigDecimal.valueOf(amountSum, Field.MONEY_SCALE)
                        .divide(BigDecimal.valueOf(rowCount), RoundingMode.HALF_UP);
            case CUSTOMERS -> {
                int count = requireNonNull(customers).cardinality();
                double error = Math.max(2, count * DISTINCT_COUNT_TOLERANCE);
                yield new AllowedRange(count - error, count + error);
            }
            case P95_AMOUNT -> {
                // Definitions of a percentile differ by up to one rank.
                long rank = (long) Math.ceil(PERCENTILE * rowCount);
                yield new AllowedRange(
                        findAmount(rank - 1) * (1 - PERCENTILE_TOLERANCE),
                        findAmount(rank + 1) * (1 + PERCENTILE_TOLERANCE));
            }
        };
    }

    /** Returns the amount at {@code rank}, counted from 1 in ascending order. */
    private double findAmount(long rank) {
        long[] counts = requireNonNull(amountCounts);
        long remaining = Math.clamp(rank, 1, rowCount);
        int cents = 0;
        while (remaining > counts[cents]) {
            remaining -= counts[cents++];
        }
        return cents / 100.0;
    }
}
