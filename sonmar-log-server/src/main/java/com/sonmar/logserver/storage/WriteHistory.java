package com.sonmar.logserver.storage;

import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.WriteId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deduplication state and the barriers of one epoch's entries. Entries may be added in any order, and every query
 * ignores those from a given end on. So each replica keeps it current, and a new leader has nothing to load or undo.
 */
public final class WriteHistory {
    private static final byte[] NO_REGISTRATION = new byte[0];

    private static final class Producer {
        final NavigableMap<Long, WriteRecord> recordsBySequence = new TreeMap<>();
        long firstPendingSequence;
    }

    private final KeyedRecordTable keyedRecords = new KeyedRecordTable();

    /** Each stream's two latest records, because the latest may lie beyond the sealed end. */
    private final Map<WriteId.Keyed, NavigableMap<Long, WriteRecord>> streams = new HashMap<>();

    private final Map<Long, Producer> producers = new HashMap<>();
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
            case WriteId.Sequenced id -> {
                Producer producer = producers.computeIfAbsent(id.producerId(), _ -> new Producer());
                producer.recordsBySequence.putIfAbsent(id.sequence(), record);
                producer.firstPendingSequence = Math.max(producer.firstPendingSequence, id.firstPendingSequence());
                producer.recordsBySequence
                        .headMap(producer.firstPendingSequence)
                        .clear();
            }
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
            case WriteId.Sequenced sequenced -> {
                Producer producer = producers.get(sequenced.producerId());
                yield producer == null ? null : producer.recordsBySequence.get(sequenced.sequence());
            }
        };
        return record != null && record.position() < endPosition ? record : null;
    }

    /** Returns whether the producer has stopped waiting for {@code id}, whose record may therefore be gone. */
    public boolean isAbandoned(WriteId.Sequenced id) {
        Producer producer = producers.get(id.producerId());
        return producer != null && id.sequence() < producer.firstPendingSequence;
    }

    /** Streams the records of producers and streams before {@code endPosition}. */
    public Stream<WriteRecord> streamSequenceRecords(long endPosition) {
        return Stream.concat(
                        producers.values().stream().map(producer -> producer.recordsBySequence),
                        streams.values().stream())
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

    /** A committed checkpoint at or after the trim position repeats the version of the barriers before it. */
    void discardBarriersBefore(long position) {
        barrierVersionsByPosition.headMap(position).clear();
    }

    void expireRecords(long cutoffNanos) {
        Predicate<WriteRecord> isExpired = record -> record.storedNanos() - cutoffNanos < 0;
        keyedRecords.expireRecords(cutoffNanos);
        producers
                .values()
                .removeIf(
                        producer -> producer.recordsBySequence.values().stream().allMatch(isExpired));
    }
}
