package com.sonmar.dispatch;

import java.util.List;

/**
 * What a worker can serve without loading it first.
 *
 * @param incarnation that of its process
 * @param shardSlots those whose tails and segments it holds, as in {@link ServingGroup#getSlot}
 * @param hasViews whether it has received the views that it owns in its group
 * @param homeOwnerNames the {@link ShardDivision} of its group
 */
public record WorkerStatus(long incarnation, List<Integer> shardSlots, boolean hasViews, List<String> homeOwnerNames) {
    boolean isEmpty() {
        return shardSlots.isEmpty() && !hasViews;
    }
}
