package com.sonmar.incremental.cube;

import com.sonmar.incremental.feed.OutdatedCuts;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.time.Slice;
import java.util.concurrent.CompletableFuture;

/** The base of a node, which a scan at {@code version} has to compute. */
record SliceRequest(CubeAggregator cube, SliceNode<StateRun> node, Version version, CompletableFuture<StateRun> base) {
    Slice getSlice() {
        return node.getSlice();
    }

    /** The queries that wait for the base at the earlier version start again, at a new cut, once the node is ready. */
    SliceRequest moveTo(Version later) {
        if (later.getNumber() == version.getNumber()) {
            return this;
        }
        SliceRequest moved = new SliceRequest(cube, node, later, new CompletableFuture<>());
        node.restartAt(later, moved.base);
        moved.base.whenComplete((_, failure) -> base.completeExceptionally(
                failure != null ? failure : OutdatedCuts.createError(getSlice() + " was scanned at a later cut")));
        return moved;
    }
}
