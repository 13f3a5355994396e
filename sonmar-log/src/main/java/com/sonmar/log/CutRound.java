package com.sonmar.log;

import java.util.List;

/**
 * The result of a cut round: the commit shard's last committed record.
 *
 * @param positions each data shard's end
 * @param barrierVersion the version of the last barrier, or 0 if there is none
 */
public record CutRound(List<Long> positions, long barrierVersion, TableVersions tableVersions) {}
