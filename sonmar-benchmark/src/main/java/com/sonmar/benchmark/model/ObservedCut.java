package com.sonmar.benchmark.model;

import com.sonmar.benchmark.data.Table;
import java.util.Map;

/** What the system reports about the cut of an answer: {@code now()}, and each table's exclusive end offset per bucket. */
public record ObservedCut(String token, long nowMicros, Map<Table, long[]> endOffsets) {}
