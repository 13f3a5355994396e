package com.sonmar.log;

import java.util.List;

/**
 * Holds if no commit after the cut with {@code sincePositions} has written one of {@code keys}. It also fails if the leader no
 * longer remembers that far back.
 */
public record CommitCondition(TableKeys keys, List<Long> sincePositions) {}
