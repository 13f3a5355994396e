package com.sonmar.logserver.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.IdempotentPart;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.WriteId;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamHistoryTest {
    private final WriteHistory history = new WriteHistory();

    @Test
    void everySequenceUpToTheHighestIsADuplicateAfterExpiryAndACheckpoint() {
        List.of(9, 3, 7, 5).forEach(this::addBatch);
        history.getKeyedRecords().expireRecords(Long.MAX_VALUE / 2);
        WriteHistory restored = new WriteHistory();
        byte[] checkpoint = CheckpointCodec.encodePayloads(
                        history.streamSequenceRecords(10).toList(), 0)
                .getFirst();
        restored.addEntry(
                10, EntryCodec.encode(new EntryHeader(EntryHeader.Kind.CHECKPOINT, 0, 0, 0, null), checkpoint), 0);
        for (int sequence = 1; sequence <= 9; sequence++) {
            assertThat(restored.findRecord(createId("a", sequence), 11)).isNotNull();
        }
        assertThat(restored.findRecord(createId("a", 10), 11)).isNull();
        assertThat(restored.findRecord(createId("b", 1), 11)).isNull();
    }

    @Test
    void aBatchBeyondTheSealedEndDoesNotHideItsPredecessor() {
        List.of(1, 2, 3).forEach(this::addBatch);
        assertThat(history.findRecord(createId("a", 3), 3)).isNull();
        assertThat(history.findRecord(createId("a", 2), 3)).isNotNull();
        assertThat(history.findRecord(createId("a", 1), 3)).isNotNull();
    }

    /** Adds an entry whose position equals its sequence. */
    private void addBatch(int sequence) {
        history.addEntry(
                sequence,
                EntryCodec.encode(
                        new EntryHeader(EntryHeader.Kind.DATA, 1, 1, 1, createId("a", sequence)), new byte[1]),
                0);
    }

    private static WriteId createId(String streamName, long sequence) {
        return WriteId.ofPart(IdempotentPart.ofStream(streamName, sequence));
    }
}
