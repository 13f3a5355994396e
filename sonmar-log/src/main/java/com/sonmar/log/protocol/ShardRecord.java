package com.sonmar.log.protocol;

import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.EpochStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's state in the {@link EpochStore}. Every change is a compare-and-set that adds one to {@code version}.
 *
 * @param sealedEpochs the past epochs that have untrimmed entries, oldest first; every replica copies all of them
 * @param claimant the node that is sealing {@code epoch}; a replica that has seen a claim is fenced for good
 * @param formerReplicas other nodes that keep their copies until the replicas of {@code epoch} have all entries
 */
public record ShardRecord(
        int shard,
        int version,
        long trimPosition,
        List<SealedEpoch> sealedEpochs,
        Epoch epoch,
        @Nullable Replica claimant,
        List<Replica> formerReplicas,
        KeyManifest keys) {
    /** Orders the records of one shard. A restore starts the versions over, in a higher epoch. */
    public static final Comparator<ShardRecord> OLDEST_FIRST = Comparator.comparingLong(
                    (ShardRecord record) -> record.epoch().number())
            .thenComparingInt(ShardRecord::version);

    private static final byte FORMAT_VERSION = 2;

    /** Format version 1, whose idempotency keys are all in entries. */
    private record Version1(
            int shard,
            int version,
            long trimPosition,
            List<SealedEpoch> sealedEpochs,
            Epoch epoch,
            @Nullable Replica claimant,
            List<Replica> formerReplicas) {
        ShardRecord toCurrentVersion() {
            return new ShardRecord(
                    shard, version, trimPosition, sealedEpochs, epoch, claimant, formerReplicas, KeyManifest.EMPTY);
        }
    }

    public static ShardRecord createFirst(int shard, long startPosition, List<Replica> replicas) {
        return new ShardRecord(
                shard,
                1,
                startPosition,
                List.of(),
                new Epoch(1, startPosition, replicas),
                null,
                List.of(),
                KeyManifest.EMPTY);
    }

    public ShardRecord withClaimant(Replica newClaimant) {
        return new ShardRecord(
                shard, version + 1, trimPosition, sealedEpochs, epoch, newClaimant, formerReplicas, keys);
    }

    public ShardRecord withoutFormerReplicas() {
        return new ShardRecord(shard, version + 1, trimPosition, sealedEpochs, epoch, claimant, List.of(), keys);
    }

    public ShardRecord withTrimPosition(long position) {
        List<SealedEpoch> retainedEpochs = sealedEpochs.stream()
                .filter(past -> past.endPosition() > position)
                .toList();
        return new ShardRecord(shard, version + 1, position, retainedEpochs, epoch, claimant, formerReplicas, keys);
    }

    public ShardRecord withKeys(KeyManifest newKeys) {
        return new ShardRecord(
                shard, version + 1, trimPosition, sealedEpochs, epoch, claimant, formerReplicas, newKeys);
    }

    /** Returns this version with {@code nodes} among its holders, as a disk stores it before a seal may add them. */
    public ShardRecord withPossibleHolders(List<Replica> nodes) {
        List<Replica> others = Stream.concat(
                        formerReplicas.stream(), nodes.stream().filter(node -> !hasHolder(node.name())))
                .toList();
        return new ShardRecord(shard, version, trimPosition, sealedEpochs, epoch, claimant, others, keys);
    }

    public boolean isSameVersion(ShardRecord other) {
        return OLDEST_FIRST.compare(this, other) == 0;
    }

    /** Seals the open epoch at {@code endPosition}, which {@code holders} have fsynced, and opens the next. */
    public ShardRecord withNextEpoch(long endPosition, List<Replica> holders, List<Replica> replicas) {
        List<SealedEpoch> chain = new ArrayList<>(sealedEpochs);
        if (endPosition > getFirstPosition(epoch.startPosition())) {
            chain.add(new SealedEpoch(epoch.number(), epoch.startPosition(), endPosition));
        }
        Map<String, Replica> formerByName = new TreeMap<>();
        Stream.of(formerReplicas, epoch.replicas(), holders)
                .flatMap(List::stream)
                .forEach(replica -> formerByName.put(replica.name(), replica));
        replicas.forEach(replica -> formerByName.remove(replica.name()));
        Epoch nextEpoch = new Epoch(epoch.number() + 1, endPosition, replicas);
        return new ShardRecord(
                shard, version + 1, trimPosition, chain, nextEpoch, null, List.copyOf(formerByName.values()), keys);
    }

    /** Returns the first untrimmed position of an epoch that starts at {@code startPosition}. */
    public long getFirstPosition(long startPosition) {
        return Math.max(startPosition, trimPosition);
    }

    public Optional<SealedEpoch> findSealedEpoch(long position) {
        return sealedEpochs.stream()
                .filter(past -> past.startPosition() <= position && position < past.endPosition())
                .findFirst();
    }

    /** Returns the nodes that may have this shard's entries, the leader first. */
    public List<Replica> getHolders() {
        return Stream.concat(epoch.replicas().stream(), formerReplicas.stream()).toList();
    }

    /** Returns whether a node is a holder under any incarnation. */
    public boolean hasHolder(String name) {
        return getHolders().stream().anyMatch(holder -> holder.name().equals(name));
    }

    public byte[] encode() {
        byte[] body = MessageCodec.encode(this);
        return ByteBuffer.allocate(1 + body.length)
                .put(FORMAT_VERSION)
                .put(body)
                .array();
    }

    public static ShardRecord decode(byte[] bytes) {
        return switch (bytes[0]) {
            case 1 ->
                MessageCodec.decode(bytes, 1, bytes.length - 1, Version1.class).toCurrentVersion();
            case FORMAT_VERSION -> MessageCodec.decode(bytes, 1, bytes.length - 1, ShardRecord.class);
            default ->
                throw SqlState.DATA_CORRUPTED.toException(
                        "shard record has format version %d, expected 1 to %d", bytes[0], FORMAT_VERSION);
        };
    }
}
