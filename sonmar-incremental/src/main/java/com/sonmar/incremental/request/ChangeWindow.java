package com.sonmar.incremental.request;

import com.sonmar.incremental.time.TimeRanges;

/** Says that a state has the rows within {@code times} as they were at {@code positions}. */
public record ChangeWindow(TimeRanges times, Positions positions) {}
