package com.sonmar.kafka.debezium.order;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.RangeReader;
import com.sonmar.kafka.client.SourceStoppedException;
import com.sonmar.kafka.client.TopicInspector;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import com.sonmar.kafka.debezium.decode.RowChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.jspecify.annotations.Nullable;

/**
 * Removes the changes that would replace a later change of their key. {@link PartitionMerger} only makes them rare: timestamps tie
 * or step back, and a change can reach its broker after a later one was read.
 */
public final class LateChangeFilter {
    private static final int MAX_RECENT_CHANGE_COUNT = 8192;

    private final TopicInspector inspector;
    private final RangeReader ranges;
    private final BooleanSupplier isCompacted;
    private final boolean mayHaveDuplicateKeys;
    private final Map<Integer, PartitionHistory> historiesByPartition = new HashMap<>();

    /** @param mayHaveDuplicateKeys whether the source table is not known to have a key that is NOT DEFERRABLE */
    public LateChangeFilter(
            TopicInspector inspector, RangeReader ranges, BooleanSupplier isCompacted, boolean mayHaveDuplicateKeys) {
        this.mayHaveDuplicateKeys = mayHaveDuplicateKeys;
        this.inspector = inspector;
        this.ranges = ranges;
        this.isCompacted = isCompacted;
    }

    /**
     * Returns the records to apply. Takes consecutive batches, unless {@link #clearHistory} is called between them. Throws if the order
     * of a key's changes is unknown.
     *
     * @param changes one for each of {@code records}
     */
    public List<ConsumerRecord<byte[], byte[]>> filterRecords(
            List<ConsumerRecord<byte[], byte[]>> records,
            List<RowChange> changes,
            Map<Integer, Long> startOffsets,
            TableDefinition table) {
        Set<Integer> partitions = new HashSet<>(startOffsets.keySet());
        records.forEach(record -> partitions.add(record.partition()));
        // A tombstone has no position, and its delete event may have been omitted.
        boolean needsHistory = partitions.size() > 1
                || changes.stream().anyMatch(change -> change.position() != null)
                || changes.stream().allMatch(change -> change.kind() == RowChange.Kind.TOMBSTONE);
        if (records.isEmpty() || !needsHistory) {
            clearHistory();
            return records;
        }
        DebeziumEvents events = new DebeziumEvents(table);
        var bound = PartitionHistory.Bound.ofChanges(changes);
        KeyHistories keys = new KeyHistories(changes, startOffsets, partitions, bound, events);
        if (partitions.size() > 1) {
            checkPartitions(records, changes, partitions.size());
            var lowerBound = keys.findTombstoneBound(bound);
            keys = lowerBound.equals(bound)
                    ? keys
                    : new KeyHistories(changes, startOffsets, partitions, lowerBound, events);
        }
        keys.checkDuplicateKeys(records);
        var output = keys.selectRecords(records);
        int maxRecentCount = Math.ceilDiv(MAX_RECENT_CHANGE_COUNT, partitions.size());
        changes.forEach(change -> getHistory(change.partition()).addChange(change, maxRecentCount));
        return output;
    }

    public void clearHistory() {
        historiesByPartition.clear();
    }

    /** Only offsets order the events that have no position, so their key must never be in another partition. */
    private static void checkPartitions(
            List<ConsumerRecord<byte[], byte[]>> records, List<RowChange> changes, int partitionCount) {
        for (int index = 0; index < records.size(); index++) {
            RowChange change = changes.get(index);
            byte[] key = records.get(index).key();
            if (change.position() == null
                    && change.keyHash() != null
                    && change.kind() != RowChange.Kind.TOMBSTONE
                    && (key == null || BuiltInPartitioner.partitionForKey(key, partitionCount) != change.partition())) {
                throw SourceStoppedException.requireReload(
                        "the order of the event at offset %s is unknown: it has no position in the database's log, and is not in the default partition of its key",
                        change.formatOffset());
            }
        }
    }

    private PartitionHistory getHistory(int partition) {
        return historiesByPartition.computeIfAbsent(partition, _ -> new PartitionHistory(partition, ranges));
    }

    /** The changes of one batch, and the earlier ones of the same keys. */
    private final class KeyHistories {
        private final List<RowChange> changes;
        private final Map<Integer, Long> startOffsets;
        private final DebeziumEvents events;
        private final DuplicateKeyCheck duplicates;
        private final Map<HashCode, LatestChangeFinder> findersByKey = new HashMap<>();
        private final Map<RowChange, LatestChangeFinder.Neighbors> neighborsByTombstone = new HashMap<>();

        /** A delete event directly precedes its tombstone, so compaction has not removed that of any of these. */
        private final Set<RowChange> tombstonesWithoutGap = new HashSet<>();

        /** The tombstones that were visited since {@link #visitedEvent}. */
        private final List<RowChange> adjacentTombstones = new ArrayList<>();

        private @Nullable RowChange visitedTombstone;

        /** The last visited change of the current partition that has a position. */
        private @Nullable RowChange visitedEvent;

        private boolean hasPositions;

        KeyHistories(
                List<RowChange> changes,
                Map<Integer, Long> startOffsets,
                Set<Integer> partitions,
                PartitionHistory.Bound bound,
                DebeziumEvents events) {
            this.changes = changes;
            this.startOffsets = startOffsets;
            this.events = events;
            duplicates = new DuplicateKeyCheck(
                    mayHaveDuplicateKeys && partitions.size() == 1 ? changes : List.of(), startOffsets);
            changes.stream()
                    .map(RowChange::keyHash)
                    .filter(Objects::nonNull)
                    .forEach(key -> findersByKey.computeIfAbsent(key, _ -> new LatestChangeFinder()));
            Supplier<Map<Integer, Long>> logStartOffsets = Suppliers.memoize(
                    () -> inspector.readOffsets(Collections.max(partitions) + 1, OffsetSpec.earliest()));
            Map<Integer, List<RowChange>> changesByPartition =
                    changes.stream().collect(Collectors.groupingBy(RowChange::partition));
            for (int partition : partitions) {
                visitedTombstone = null;
                changesByPartition.getOrDefault(partition, List.of()).reversed().forEach(this::visitChange);
                getHistory(partition)
                        .scanChanges(
                                startOffsets.getOrDefault(partition, 0L),
                                bound,
                                events,
                                () -> requireNonNull(logStartOffsets.get().get(partition)),
                                this::visitChange);
                visitEvent(null);
            }
        }

        /** Lowers {@code bound} for each tombstone without its delete event, which may be as early as the event before it. */
        PartitionHistory.Bound findTombstoneBound(PartitionHistory.Bound bound) {
            List<RowChange> previousEvents = new ArrayList<>();
            for (RowChange change : changes) {
                if (hasPositions
                        && change.kind() == RowChange.Kind.TOMBSTONE
                        && findersByKey.get(change.keyHash()) instanceof LatestChangeFinder finder
                        && !finder.hasDeleteEvent()) {
                    RowChange previous =
                            requireNonNull(neighborsByTombstone.get(change)).previous();
                    if (previous == null) {
                        return PartitionHistory.Bound.WHOLE_TOPIC;
                    }
                    previousEvents.add(previous);
                }
            }
            return previousEvents.isEmpty()
                    ? bound
                    : PartitionHistory.Bound.ofChanges(Stream.concat(changes.stream(), previousEvents.stream())
                            .toList());
        }

        /** Throws if a delete event would remove another row than its own. */
        void checkDuplicateKeys(List<ConsumerRecord<byte[], byte[]>> records) {
            Supplier<Map<Long, ConsumerRecord<byte[], byte[]>>> recordsByOffset =
                    Suppliers.memoize(() -> Maps.uniqueIndex(records, ConsumerRecord::offset));
            Optional<RowChange> delete = duplicates.findDelete(
                    events,
                    change -> Optional.ofNullable(recordsByOffset.get().get(change.offset()))
                            .or(() -> ranges.findLastRecord(change.partition(), change.offset(), change.offset() + 1)));
            // Another partition, even one that the task does not read yet, may still receive earlier events of the key.
            if (delete.isPresent() && inspector.describeTopic().partitionCount() == 1) {
                throw SourceStoppedException.requireReload(
                        "the source table had two rows with the key of the delete at offset %s, as a DEFERRABLE primary key allows",
                        delete.get().formatOffset());
            }
        }

        /** Omits the records that follow their key's latest change, such as a delete's tombstone. */
        List<ConsumerRecord<byte[], byte[]>> selectRecords(List<ConsumerRecord<byte[], byte[]>> records) {
            Map<HashCode, RowChange> latestByKey = new HashMap<>();
            Set<HashCode> settledKeys = new HashSet<>();
            List<ConsumerRecord<byte[], byte[]>> output = new ArrayList<>();
            for (int index = 0; index < records.size(); index++) {
                var record = records.get(index);
                HashCode key = changes.get(index).keyHash();
                if (key == null) {
                    output.add(record);
                    continue;
                }
                RowChange latest = latestByKey.computeIfAbsent(key, _ -> findLatest(key, record));
                if (latest.offset() >= startOffsets.getOrDefault(latest.partition(), 0L)
                        && !settledKeys.contains(key)) {
                    output.add(record);
                }
                if (record.partition() == latest.partition() && record.offset() == latest.offset()) {
                    settledKeys.add(key);
                }
            }
            return output;
        }

        /** Takes a partition's changes in descending order. */
        private void visitChange(RowChange change) {
            duplicates.addChange(change);
            if (visitedTombstone != null && visitedTombstone.offset() == change.offset() + 1) {
                tombstonesWithoutGap.add(visitedTombstone);
            }
            LatestChangeFinder finder = findersByKey.get(change.keyHash());
            visitedTombstone = finder != null && change.kind() == RowChange.Kind.TOMBSTONE ? change : null;
            if (finder != null) {
                finder.addChange(change);
            }
            if (visitedTombstone != null) {
                adjacentTombstones.add(change);
            } else if (change.position() != null) {
                hasPositions = true;
                visitEvent(change);
            }
        }

        /** {@code event} is null at the end of a partition's scan. */
        private void visitEvent(@Nullable RowChange event) {
            for (RowChange tombstone : adjacentTombstones) {
                neighborsByTombstone.put(tombstone, new LatestChangeFinder.Neighbors(event, visitedEvent));
            }
            adjacentTombstones.clear();
            visitedEvent = event;
        }

        private RowChange findLatest(HashCode key, ConsumerRecord<byte[], byte[]> record) {
            return requireNonNull(findersByKey.get(key))
                    .findLatest(
                            tombstone -> Optional.ofNullable(neighborsByTombstone.get(tombstone))
                                    .filter(_ -> tombstone.offset() > 0
                                            && !tombstonesWithoutGap.contains(tombstone)
                                            && isCompacted.getAsBoolean()),
                            (left, right) -> SourceStoppedException.requireReload(
                                    "the order of the changes of key %.100s at offsets %s and %s is unknown",
                                    events.findPrimaryKey(record.key(), record.value())
                                            .orElseThrow(),
                                    left.formatOffset(),
                                    right.formatOffset()));
        }
    }
}
