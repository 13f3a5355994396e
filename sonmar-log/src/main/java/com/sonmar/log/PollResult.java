package com.sonmar.log;

import java.util.List;

/**
 * The reply to {@link LogReader#pollShard}.
 *
 * @param cutPositions a committed cut that includes the entries of {@code read}, but need not be fresh; empty if none is known
 */
public record PollResult(ReadResult read, List<Long> cutPositions) {}
