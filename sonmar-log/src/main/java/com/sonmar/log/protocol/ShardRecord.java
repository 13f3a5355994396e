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
 * A shard's state in the {@link EpochStore}. Its positions are physical: staging indexes, or indexes of commit records.
 * Every change is a compare-and-set that adds one to {@code version}.
 *
 * @param sealedEpochs the past epochs that have untrimmed entries, oldest first; every replica copies all of them
 * @param claimant the node that is sealing {@code epoch}; a replica that has seen a claim is fenced for good
 * @param formerReplicas other nodes that keep their copies until the replicas of {@code epoch} have all entries
 * @param origin null in the commit shard, and in a data shard that has yet to be migrated from a release before 0.4.0
 */
public record ShardRecord(
        int shard,
        int version,
        long trimPosition,
        List<SealedEpoch> sealedEpochs,
        Epoch epoch,
        @Nullable Replica claimant,
        List<Replica> formerReplicas,
        KeyManifest keys,
        @Nullable Origin origin) {
    /**
     * What the first commit record takes from a data shard. No part is staged before it is set.
     *
     * @param position the end of the entries whose position equals their staging index; key runs hold all their idempotency keys
     * @param barrierVersion that of the last barrier among those entries, or 0
     */
    public record Origin(long position, long barrierVersion) {}

    /** Creates a record with no origin. */
    public ShardRecord(
            int shard,
            int version,
            long trimPosition,
            List<SealedEpoch> sealedEpochs,
            Epoch epoch,
            @Nullable Replica claimant,
            List<Replica> formerReplicas,
            KeyManifest keys) {
        this(shard, version, trimPosition, sealedEpochs, epoch, claimant, formerReplicas, keys, null);
    }

    /** Orders the records of one shard. A restore starts the versions over, in a higher epoch. */
    public static final Comparator<ShardRecord> OLDEST_FIRST = Comparator.comparingLong(
                    (ShardRecord record) -> record.epoch().number())
            .thenComparingInt(ShardRecord::version);

    private static final byte FORMAT_VERSION = 3;

    /** Format version 1, whose idempotency keys are all in entries. Version 2 only lacks the origin. */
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

    public ShardRecord withOrigin(Origin newOrigin) {
        return new ShardRecord(
                shard, version + 1, trimPosition, sealedEpochs, epoch, claimant, formerReplicas, keys, newOrigin);
    }

    public ShardRecord withClaimant(Replica newClaimant) {
        return new ShardRecord(
                shard, version + 1, trimPosition, sealedEpochs, epoch, newClaimant, formerReplicas, keys, origin);
    }

    public ShardRecord withoutFormerReplicas() {
        return new ShardRecord(
                shard, version + 1, trimPosition, sealedEpochs, epoch, claimant, List.of(), keys, origin);
    }

    public ShardRecord withTrimPosition(long position) {
        List<SealedEpoch> retainedEpochs = sealedEpochs.stream()
                .filter(past -> past.endPosition() > position)
                .toList();
        return new ShardRecord(
                shard, version + 1, position, retainedEpochs, epoch, claimant, formerReplicas, keys, origin);
    }

    public ShardRecord withKeys(KeyManifest newKeys) {
        return new ShardRecord(
                shard, version + 1, trimPosition, sealedEpochs, epoch, claimant, formerReplicas, newKeys, origin);
    }

    /** Returns this version with {@code nodes} among its holders, as a disk stores it before a seal may add them. */
    public ShardRecord withPossibleHolders(List<Replica> nodes) {
        List<Replica> others = Stream.concat(
                        formerReplicas.stream(), nodes.stream().filter(node -> !hasHolder(node.name())))
                .toList();
        return new ShardRecord(shard, version, trimPosition, sealedEpochs, epoch, claimant, others, keys, origin);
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
                shard,
                version + 1,
                trimPosition,
                chain,
                nextEpoch,
                null,
                List.copyOf(formerByName.values()),
                keys,
                origin);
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
            case 2, FORMAT_VERSION -> MessageCodec.decode(bytes, 1, bytes.length - 1, ShardRecord.class);
            default ->
                throw SqlState.DATA_CORRUPTED.toException(
                        "shard record has format version %d, expected 1 to %d", bytes[0], FORMAT_VERSION);
        };
    }
}
