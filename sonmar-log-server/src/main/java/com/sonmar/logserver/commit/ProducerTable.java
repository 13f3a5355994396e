package com.sonmar.logserver.commit;

import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.WriteId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The committed sequences of each client that it may still send again. */
final class ProducerTable {
    private final Map<Long, Producer> producers = new HashMap<>();

    private static final class Producer {
        long firstPendingSequence;

        /** Relative to {@link #firstPendingSequence}. */
        BitSet committedOffsets = new BitSet();

        long lastUseNanos;

        Producer(long firstPendingSequence, long lastUseNanos) {
            this.firstPendingSequence = firstPendingSequence;
            this.lastUseNanos = lastUseNanos;
        }

        void addSequence(long sequence) {
            if (sequence >= firstPendingSequence) {
                committedOffsets.set(Math.toIntExact(sequence - firstPendingSequence));
            }
        }
    }

    boolean isCommitted(WriteId.Sequenced id) {
        Producer producer = producers.get(id.producerId());
        return producer != null
                && id.sequence() >= producer.firstPendingSequence
                && producer.committedOffsets.get(Math.toIntExact(id.sequence() - producer.firstPendingSequence));
    }

    /** Returns whether the producer has stopped waiting for {@code id}, whose outcome is therefore unknown. */
    boolean isAbandoned(WriteId.Sequenced id) {
        Producer producer = producers.get(id.producerId());
        return producer != null && id.sequence() < producer.firstPendingSequence;
    }

    void addCommit(WriteId.Sequenced id, long nowNanos) {
        advanceProducer(id.producerId(), id.firstPendingSequence(), nowNanos).addSequence(id.sequence());
    }

    void abandonSequences(long producerId, long firstPendingSequence, long nowNanos) {
        advanceProducer(producerId, firstPendingSequence, nowNanos);
    }

    void addState(CommitRecord.ProducerState state, long nowNanos) {
        Producer producer =
                advanceProducer(state.producerId(), state.firstPendingSequence(), nowNanos - state.ageNanos());
        BitSet.valueOf(state.committedBits()).stream()
                .forEach(offset -> producer.addSequence(state.firstPendingSequence() + offset));
    }

    List<CommitRecord.ProducerState> listStates(long nowNanos) {
        List<CommitRecord.ProducerState> states = new ArrayList<>();
        producers.forEach((producerId, producer) -> states.add(new CommitRecord.ProducerState(
                producerId,
                producer.firstPendingSequence,
                producer.committedOffsets.toLongArray(),
                nowNanos - producer.lastUseNanos)));
        return states;
    }

    void expireProducers(long cutoffNanos) {
        producers.values().removeIf(producer -> producer.lastUseNanos - cutoffNanos < 0);
    }

    private Producer advanceProducer(long producerId, long firstPendingSequence, long useNanos) {
        Producer producer = producers.computeIfAbsent(producerId, _ -> new Producer(firstPendingSequence, useNanos));
        if (firstPendingSequence > producer.firstPendingSequence) {
            int length = producer.committedOffsets.length();
            int shift = (int) Math.min(length, firstPendingSequence - producer.firstPendingSequence);
            producer.committedOffsets = producer.committedOffsets.get(shift, length);
            producer.firstPendingSequence = firstPendingSequence;
        }
        if (useNanos - producer.lastUseNanos > 0) {
            producer.lastUseNanos = useNanos;
        }
        return producer;
    }
}
