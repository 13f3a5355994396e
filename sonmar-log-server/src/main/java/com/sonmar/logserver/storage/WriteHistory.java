package com.sonmar.logserver.storage;

import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.CommitRecordCodec;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.WriteId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of one epoch's entries, and the streams and barriers of releases before 0.4.0. Entries may be added in any order, and every query
 * ignores those from a given end on. So each replica keeps it current, and a new leader has nothing to load or undo.
 */
public final class WriteHistory {
    private static final byte[] NO_REGISTRATION = new byte[0];

    private final KeyedRecordTable keyedRecords = new KeyedRecordTable();

    /** Each stream's two latest records, because the latest may lie beyond the sealed end. */
    private final Map<WriteId.Keyed, NavigableMap<Long, WriteRecord>> streams = new HashMap<>();

    private final NavigableMap<Long, Long> barrierVersionsByPosition = new TreeMap<>();

    void addEntry(long position, byte[] entry, long nowNanos) {
        EntryHeader header = EntryCodec.decodeHeader(entry);
        EntryHeader.Kind kind = header.kind();
        if (kind == EntryHeader.Kind.BARRIER || kind == EntryHeader.Kind.CHECKPOINT) {
            barrierVersionsByPosition.put(position, header.catalogVersion());
        }
        if (kind == EntryHeader.Kind.CHECKPOINT) {
            CheckpointCodec.decodePayload(EntryCodec.copyPayload(entry), nowNanos)
                    .forEach(this::addRecord);
        }
        if (kind == EntryHeader.Kind.COMMIT) {
            for (CommitRecord.KeyOutcome outcome : CommitRecordCodec.decodeOutcomes(entry)) {
                addRecord(new WriteRecord(outcome.key(), position, 0, nowNanos, outcome.outcome()));
            }
        }
        if (header.writeId() != null) {
            byte[] registration =
                    kind == EntryHeader.Kind.REGISTRATION ? EntryCodec.copyPayload(entry) : NO_REGISTRATION;
            addRecord(new WriteRecord(header.writeId(), position, header.rowCount(), nowNanos, registration));
        }
    }

    void addRecord(WriteRecord record) {
        switch (record.id()) {
            case WriteId.Keyed id -> keyedRecords.putRecord(id, record);
            case WriteId.Streamed id -> {
                NavigableMap<Long, WriteRecord> records = streams.computeIfAbsent(id.stream(), _ -> new TreeMap<>());
                records.putIfAbsent(id.sequence(), record);
                if (records.size() > 2) {
                    records.pollFirstEntry();
                }
            }
            // The clients of earlier releases have stopped.
            case WriteId.Sequenced _ -> {}
        }
    }

    public @Nullable WriteRecord findRecord(WriteId id, long endPosition) {
        WriteRecord record = switch (id) {
            case WriteId.Keyed keyed -> keyedRecords.findRecord(keyed);
            case WriteId.Streamed streamed -> {
                Map.Entry<Long, WriteRecord> next = streams.getOrDefault(
                                streamed.stream(), Collections.emptyNavigableMap())
                        .ceilingEntry(streamed.sequence());
                yield next == null ? null : next.getValue();
            }
            case WriteId.Sequenced _ -> null;
        };
        return record != null && record.position() < endPosition ? record : null;
    }

    /** Streams the records of streams before {@code endPosition}. */
    public Stream<WriteRecord> streamSequenceRecords(long endPosition) {
        return streams.values().stream()
                .flatMap(records -> records.values().stream())
                .filter(record -> record.position() < endPosition);
    }

    /** Returns the highest barrier version before {@code endPosition}, or 0. */
    public long getBarrierVersion(long endPosition) {
        Map.Entry<Long, Long> barrier = barrierVersionsByPosition.lowerEntry(endPosition);
        return barrier == null ? 0 : barrier.getValue();
    }

    Map<Long, Long> getBarrierVersionsByPosition() {
        return barrierVersionsByPosition;
    }

    public KeyedRecordTable getKeyedRecords() {
        return keyedRecords;
    }

    void discardBarriersBefore(long position) {
        barrierVersionsByPosition.headMap(position).clear();
    }
}
