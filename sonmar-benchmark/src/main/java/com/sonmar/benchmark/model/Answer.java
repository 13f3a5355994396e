package com.sonmar.benchmark.model;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

/** A query's rows. A cell is a {@link BigDecimal} or a string: text, an ISO 8601 instant, or {@link #NULL}. */
public record Answer(List<List<Object>> rows) {
    public static final String NULL = "NULL";

    /** Describes the first difference from {@code expected}, if there is one. {@code matcher} takes the expected row first. */
    public Optional<String> findDifference(
            List<List<Object>> expected, BiPredicate<List<Object>, List<Object>> matcher) {
        for (int row = 0; row < Math.min(expected.size(), rows.size()); row++) {
            if (!matcher.test(expected.get(row), rows.get(row))) {
                return Optional.of("row %d is %s; expected %s".formatted(row + 1, rows.get(row), expected.get(row)));
            }
        }
        return expected.size() == rows.size()
                ? Optional.empty()
                : Optional.of("the answer has %d rows; expected %d".formatted(rows.size(), expected.size()));
    }
}
