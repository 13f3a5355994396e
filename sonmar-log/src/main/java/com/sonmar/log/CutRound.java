package com.sonmar.log;

import java.util.List;

/**
 * The result of a cut round: the commit shard's last committed record.
 *
 * @param positions each data shard's end
 * @param barrierVersion the version of the last barrier, or 0 if there is none
 * @param latestClientMicros the latest time since 1970 that a client has had at a commit or a round, as far as the leader knows
 */
public record CutRound(
        List<Long> positions, long barrierVersion, TableVersions tableVersions, long latestClientMicros) {}
