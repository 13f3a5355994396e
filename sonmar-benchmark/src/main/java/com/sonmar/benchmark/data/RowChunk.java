package com.sonmar.benchmark.data;

import java.util.function.Supplier;

/** Consecutive rows of a table's history, which are generated on demand. The times are inclusive bounds. */
public record RowChunk(int rowCount, long minTimeMicros, long maxTimeMicros, Supplier<Rows> generator) {
    public static final int MAX_ROW_COUNT = 1 << 17;
}
