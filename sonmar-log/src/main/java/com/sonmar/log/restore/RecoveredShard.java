package com.sonmar.log.restore;

import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.KeyManifest;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a shard that the log nodes' disks hold together, without a gap. Its positions are physical: staging indexes, or record indexes.
 *
 * @param epochs the chain from {@code trimPosition} to {@code endPosition}
 * @param nextEpoch is above every epoch on the disks
 * @param hasLostKeys whether {@code keys} lacks unexpired idempotency keys
 * @param lossReason why acknowledged entries may be missing; null if none can be
 */
public record RecoveredShard(
        int shard,
        long trimPosition,
        long endPosition,
        List<SealedEpoch> epochs,
        KeyManifest keys,
        long nextEpoch,
        boolean hasLostKeys,
        @Nullable String lossReason) {
    boolean hasPart(StagedPart part) {
        return epochs.stream()
                .anyMatch(epoch -> epoch.number() == part.epoch()
                        && epoch.startPosition() <= part.index()
                        && part.index() < epoch.endPosition());
    }

    /** Returns this shard with no entries, starting at {@code position}. */
    public RecoveredShard withoutEntries(long position, String reason) {
        return new RecoveredShard(
                shard,
                position,
                position,
                List.of(),
                KeyManifest.EMPTY,
                nextEpoch,
                hasLostKeys || keys.hasBlocks(),
                reason);
    }

    /**
     * Returns the shard's first record. Its open epoch is empty and names an incarnation that does not exist, so the nodes
     * seal it as after a restart, and the next epoch's replicas copy what they lack from {@code holders}.
     */
    public ShardRecord toRecord(List<Replica> holders) {
        List<Replica> others = new ArrayList<>(holders);
        Replica node = others.remove(shard % holders.size());
        Replica leader = new Replica(node.name(), 0, node.diskId(), node.zone(), node.address());
        return new ShardRecord(
                shard, 1, trimPosition, epochs, new Epoch(nextEpoch, endPosition, List.of(leader)), null, others, keys);
    }
}
