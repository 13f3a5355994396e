package com.sonmar.log;

import java.util.Collections;
import java.util.List;

/**
 * The result of a cut round, indexed by shard.
 *
 * @param positions each shard's committed end
 * @param barrierVersions the highest barrier version before each of those ends, or 0 if there is none
 */
public record CutRound(List<Long> positions, List<Long> barrierVersions, TableVersions tableVersions) {
    public long getMaxBarrierVersion() {
        return Collections.max(barrierVersions);
    }

    public long getMinBarrierVersion() {
        return Collections.min(barrierVersions);
    }
}
