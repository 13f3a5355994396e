package com.sonmar.logserver.storage;

import com.google.common.primitives.Bytes;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.log.protocol.CommitRecordCodec;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.logserver.wal.ReplayTarget;
import com.sonmar.logserver.wal.StateBuilder;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The stored {@link WriteHistory} of one epoch's entries in one segment, apart from the idempotency keys.
 *
 * @param sequenceRecords the records of streams, like a checkpoint's payload
 * @param keysEndPosition the end of the positions that have an idempotency key
 */
record HistorySummary(Map<Long, Long> barrierVersionsByPosition, byte[] sequenceRecords, long keysEndPosition) {
    /** Its clock stays at 0, so a record's age is what a scan of the segment would give it. */
    static final class Builder implements StateBuilder {
        private static final int MAX_DECODED_RECORD_COUNT = 1024;

        private final WriteHistory history = new WriteHistory();

        /** They are decoded only for the summary, off the event loop. */
        private final NavigableMap<Long, byte[]> keyedCommitRecords = new TreeMap<>();

        @Override
        public void addEntry(long position, byte[] entry) {
            if (EntryCodec.decodeHeader(entry).kind() != EntryHeader.Kind.COMMIT) {
                history.addEntry(position, entry, 0);
            } else if (CommitRecordCodec.hasOutcomes(entry)) {
                keyedCommitRecords.put(position, entry);
            }
        }

        @Override
        public byte[] encodeState() {
            decodeCommitRecords();
            return MessageCodec.encode(new HistorySummary(
                    history.getBarrierVersionsByPosition(),
                    encodeRecords(history.streamSequenceRecords(Long.MAX_VALUE)),
                    history.getKeyedRecords()
                                    .streamPositions(Long.MAX_VALUE)
                                    .max()
                                    .orElse(-1)
                            + 1));
        }

        @Override
        public byte[] encodeKeys() {
            decodeCommitRecords();
            return encodeRecords(history.getKeyedRecords().streamRecords(Long.MAX_VALUE));
        }

        private void decodeCommitRecords() {
            keyedCommitRecords.forEach((position, entry) -> history.addEntry(position, entry, 0));
            keyedCommitRecords.clear();
        }

        private static byte[] encodeRecords(Stream<WriteRecord> records) {
            return Bytes.concat(records.gather(Gatherers.windowFixed(MAX_DECODED_RECORD_COUNT))
                    .flatMap(window -> CheckpointCodec.encodePayloads(window, 0).stream())
                    .toArray(byte[][]::new));
        }
    }

    static void restoreState(WriteHistory history, byte[] state, ReplayTarget.KeyReader keyReader, long nowNanos)
            throws IOException {
        HistorySummary summary = MessageCodec.decode(state, HistorySummary.class);
        if (summary.keysEndPosition > history.getKeyedRecords().getFirstPosition()) {
            CheckpointCodec.decodePayload(keyReader.readKeys(), nowNanos).forEach(history::addRecord);
        }
        CheckpointCodec.decodePayload(summary.sequenceRecords, nowNanos).forEach(history::addRecord);
        history.getBarrierVersionsByPosition().putAll(summary.barrierVersionsByPosition);
    }
}
