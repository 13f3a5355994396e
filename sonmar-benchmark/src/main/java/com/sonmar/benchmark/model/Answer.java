package com.sonmar.benchmark.model;

import java.math.BigDecimal;
import java.util.List;

/** A query's rows. A cell is a {@link BigDecimal} or a string: text, an ISO 8601 instant, or {@link #NULL}. */
public record Answer(List<List<Object>> rows) {
    public static final String NULL = "NULL";
}
