package com.sonmar.incremental.segment;

import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.union.ChangeReader;
import com.sonmar.union.SplitReader;

/** What the segment stores of one worker share. */
public record StoreContext(
        TableSnapshots snapshots,
        SplitReader splits,
        ChangeReader changes,
        SpillableMemory memory,
        RowScheduler scheduler,
        PartitionPeers peers,
        long maxPreloadedRowCount,
        long maxDiskBytes) {

    /** See {@link SpillableMemory#withLossListener}. */
    public StoreContext withLossListener(Runnable listener) {
        return new StoreContext(
                snapshots,
                splits,
                changes,
                memory.withLossListener(listener),
                scheduler,
                peers,
                maxPreloadedRowCount,
                maxDiskBytes);
    }
}
