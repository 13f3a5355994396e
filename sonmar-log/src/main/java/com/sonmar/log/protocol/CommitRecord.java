package com.sonmar.log.protocol;

import com.sonmar.log.Barrier;
import com.sonmar.log.CutPositions;
import com.sonmar.log.LogRegister;
import com.sonmar.log.StagedPart;
import java.util.List;
import java.util.Map;

/**
 * One entry of the commit shard: a batch of whole commits. Its positions are a cut.
 *
 * @param positions each data shard's end after this record
 * @param lastBarrier the last barrier up to and including this record, without its payload
 * @param parts get their shards' next positions in this order
 * @param writeIds the identities of the commits, by which a leader detects a client's own retry
 * @param registers new values in order; a checkpoint also repeats current ones
 * @param barriers the barriers of this record in order, with their payloads
 */
public record CommitRecord(
        List<Long> positions,
        Barrier lastBarrier,
        List<Part> parts,
        List<KeyOutcome> outcomes,
        List<WriteId.Sequenced> writeIds,
        List<LogRegister> registers,
        List<Barrier> barriers,
        Retention retention) {
    /** A committed part, and the catalog version that readers get with it. */
    public record Part(StagedPart staged, long catalogVersion) {}

    /** An idempotency key, and what a duplicate receives. */
    public record KeyOutcome(WriteId.Keyed key, byte[] outcome) {}

    /**
     * What a record changes about trimming. Most have {@link #NONE}.
     *
     * @param isFirst the record has no predecessor and no parts, and each earlier position equals its staging index
     * @param trimPositions the first readable position of each data shard, or an empty list for no change
     * @param floorsByShard later records list no part below these staging indexes
     * @param producers repeats the write IDs of records that are about to be trimmed
     */
    public record Retention(
            boolean isFirst,
            List<Long> trimPositions,
            Map<Integer, Long> floorsByShard,
            List<ProducerState> producers) {
        public static final Retention NONE = new Retention(false, List.of(), Map.of(), List.of());
    }

    /**
     * The commits of one client that it may still send again.
     *
     * @param committedBits bit {@code n} is set if the sequence {@code firstPendingSequence + n} has committed
     * @param ageNanos the time since its last commit
     */
    public record ProducerState(long producerId, long firstPendingSequence, long[] committedBits, long ageNanos) {}

    /** Returns the number of the commit shard, which follows those of the data shards. */
    public static int getCommitShard(int dataShardCount) {
        return dataShardCount;
    }

    public CutPositions getCut() {
        return new CutPositions(positions, lastBarrier.version());
    }
}
