package com.sonmar.log.client;

import com.sonmar.log.protocol.WriteId;
import java.util.TreeSet;

/** Numbers one client's appends to one shard, and tracks the lowest that may still be sent. It is thread-safe. */
final class ProducerSequences {
    private final long producerId;
    private final TreeSet<Long> pendingSequences = new TreeSet<>();
    private long nextSequence;

    ProducerSequences(long producerId) {
        this.producerId = producerId;
    }

    synchronized WriteId.Sequenced acquireId() {
        long sequence = nextSequence++;
        pendingSequences.add(sequence);
        return new WriteId.Sequenced(producerId, sequence, pendingSequences.first());
    }

    synchronized void releaseId(WriteId.Sequenced id) {
        pendingSequences.remove(id.sequence());
    }
}
