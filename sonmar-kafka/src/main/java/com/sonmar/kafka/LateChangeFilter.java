package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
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
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Removes the changes that would replace a later change of their key. {@link PartitionMerger} only makes them rare: timestamps tie
 * or step back, and a change can reach its broker after a later one was read.
 */
final class LateChangeFilter {
    private static final int MAX_RECENT_CHANGE_COUNT = 8192;
    static final String RELOAD_HINT = " truncate the table, and create the source on a new topic with a new snapshot";
    private static final Pattern QUOTED_KEY = Pattern.compile(
            "(?s)(?<=^the order of the changes of key |^the source table had two rows of key ).*(?= at offsets )");

    private final TopicInspector inspector;
    private final RangeReader ranges;
    private final BooleanSupplier isCompacted;
    private final Map<Integer, PartitionHistory> historiesByPartition = new HashMap<>();
    private @Nullable String duplicateKeyError;
    private List<RowChange> lastChanges = List.of();

    LateChangeFilter(TopicInspector inspector, RangeReader ranges, BooleanSupplier isCompacted) {
        this.inspector = inspector;
        this.ranges = ranges;
        this.isCompacted = isCompacted;
    }

    /**
     * Takes consecutive batches, unless {@link #clearHistory} is called between them. Throws if the order of a key's changes is
     * unknown.
     */
    List<ConsumerRecord<byte[], byte[]>> filterRecords(
            List<ConsumerRecord<byte[], byte[]>> records, Map<Integer, Long> startOffsets, TableDefinition table) {
        Set<Integer> partitions = new HashSet<>(startOffsets.keySet());
        records.forEach(record -> partitions.add(record.partition()));
        BatchChanges batch = new BatchChanges(records, startOffsets, table);
        lastChanges = batch.changes;
        // A tombstone has no position, and its delete event may have been omitted.
        boolean needsHistory = partitions.size() > 1
                || batch.changes.stream().anyMatch(change -> change.position() != null)
                || batch.changes.stream().allMatch(change -> change.kind() == RowChange.Kind.TOMBSTONE);
        if (records.isEmpty() || !needsHistory) {
            clearHistory();
            return records;
        }
        batch.addEarlierChanges(partitions, startOffsets);
        List<ConsumerRecord<byte[], byte[]>> output = batch.selectRecords(startOffsets);
        int maxRecentCount = Math.ceilDiv(MAX_RECENT_CHANGE_COUNT, partitions.size());
        batch.changes.forEach(change -> getHistory(change.partition()).addChange(change, maxRecentCount));
        return output;
    }

    /** Removes the value of the key from an error of {@link #filterRecords}. */
    static String omitKey(String message) {
        return QUOTED_KEY.matcher(message).replaceFirst("(shown with the table's READ privilege)");
    }

    /** Returns null unless {@link #filterRecords} has found a key with two rows. */
    @Nullable
    String getDuplicateKeyError() {
        return duplicateKeyError;
    }

    /** Returns a change for each record that the last call of {@link #filterRecords} took. */
    List<RowChange> getLastChanges() {
        return lastChanges;
    }

    void clearHistory() {
        historiesByPartition.clear();
    }

    private PartitionHistory getHistory(int partition) {
        return historiesByPartition.computeIfAbsent(partition, _ -> new PartitionHistory(partition, ranges));
    }

    /** The changes of one batch, and the earlier ones of the same keys. */
    private final class BatchChanges {
        private final List<ConsumerRecord<byte[], byte[]>> records;
        private final DebeziumEvents events;
        private final List<RowChange> changes;
        private final DuplicateKeyCheck duplicates;
        private final Map<HashCode, LatestChangeFinder> findersByKey = new HashMap<>();
        /** A delete event directly precedes its tombstone, so compaction has not removed that of any of these. */
        private final Set<RowChange> tombstonesWithoutGap = new HashSet<>();

        /** The tombstones that were visited since {@link #visitedEvent}. */
        private final List<RowChange> adjacentTombstones = new ArrayList<>();

        private @Nullable RowChange visitedChange;

        /** The last visited change of the current partition that has a position. */
        private @Nullable RowChange visitedEvent;

        BatchChanges(
                List<ConsumerRecord<byte[], byte[]>> records, Map<Integer, Long> startOffsets, TableDefinition table) {
            this.records = records;
            events = new DebeziumEvents(table);
            changes = DecodedBatch.splitRecords(records).parallelStream()
                    .flatMap(slice -> slice.stream().map(new DebeziumEvents(table)::describeChange))
                    .toList();
            duplicates = new DuplicateKeyCheck(changes, startOffsets);
            changes.stream()
                    .map(RowChange::keyHash)
                    .filter(Objects::nonNull)
                    .forEach(key -> findersByKey.computeIfAbsent(key, _ -> new LatestChangeFinder()));
        }

        void addEarlierChanges(Set<Integer> partitions, Map<Integer, Long> startOffsets) {
            var bound = new PartitionHistory.Bound(
                    changes.stream().mapToLong(RowChange::timestamp).min().orElseThrow(),
                    changes.stream()
                            .map(RowChange::position)
                            .filter(Objects::nonNull)
                            .min(SourcePosition::comparePosition)
                            .orElse(null));
            Supplier<Map<Integer, Long>> logStartOffsets = Suppliers.memoize(
                    () -> inspector.readOffsets(Collections.max(partitions) + 1, OffsetSpec.earliest()));
            Map<Integer, List<RowChange>> changesByPartition =
                    changes.stream().collect(Collectors.groupingBy(RowChange::partition));
            for (int partition : partitions) {
                visitedChange = null;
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

        private Set<RowChange> findDeletesOfOtherRows() {
            Supplier<Map<RowChange, Integer>> indexesByChange = Suppliers.memoize(() ->
                    IntStream.range(0, changes.size()).boxed().collect(Collectors.toMap(changes::get, index -> index)));
            Function<RowChange, Optional<ConsumerRecord<byte[], byte[]>>> findRecord =
                    change -> Optional.ofNullable(indexesByChange.get().get(change))
                            .map(records::get)
                            .or(() -> ranges.findLastRecord(change.partition(), change.offset(), change.offset() + 1));
            Set<RowChange> deletes = duplicates.findDeletes(events, findRecord);
            // Another partition, even one that the task does not read yet, may still receive earlier events of the key.
            if (deletes.isEmpty() || inspector.describeTopic().partitionCount() > 1) {
                return Set.of();
            }
            deletes.stream()
                    .findAny()
                    .flatMap(findRecord)
                    .ifPresent(delete -> duplicateKeyError =
                            "the source table had two rows of key %.100s at offsets up to %d:%d, as a DEFERRABLE primary key allows, so rows may be missing or stale;"
                                            .formatted(
                                                    events.findPrimaryKey(delete.key(), delete.value())
                                                            .orElseThrow(),
                                                    delete.partition(),
                                                    delete.offset())
                                    + RELOAD_HINT);
            return deletes;
        }

        /** Omits the records that follow their key's latest change, such as a delete's tombstone, and the deletes of other rows. */
        List<ConsumerRecord<byte[], byte[]>> selectRecords(Map<Integer, Long> startOffsets) {
            Map<HashCode, RowChange> latestByKey = new HashMap<>();
            Set<RowChange> deletesOfOtherRows = findDeletesOfOtherRows();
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
                boolean isLatestApplied = latest.offset() < startOffsets.getOrDefault(latest.partition(), 0L)
                        || settledKeys.contains(key);
                if (!isLatestApplied
                        && (deletesOfOtherRows.isEmpty() || !deletesOfOtherRows.contains(changes.get(index)))) {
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
            if (visitedChange != null && visitedChange.offset() == change.offset() + 1) {
                tombstonesWithoutGap.add(visitedChange);
            }
            LatestChangeFinder finder = findersByKey.get(change.keyHash());
            visitedChange = finder != null && change.kind() == RowChange.Kind.TOMBSTONE ? change : null;
            if (finder != null) {
                finder.addChange(change);
            }
            if (visitedChange != null) {
                adjacentTombstones.add(change);
            } else if (change.position() != null) {
                visitEvent(change);
            }
        }

        /** {@code event} is null at the end of a partition's scan. */
        private void visitEvent(@Nullable RowChange event) {
            for (RowChange tombstone : adjacentTombstones) {
                requireNonNull(findersByKey.get(tombstone.keyHash())).setNeighbors(tombstone, event, visitedEvent);
            }
            adjacentTombstones.clear();
            visitedEvent = event;
        }

        private RowChange findLatest(HashCode key, ConsumerRecord<byte[], byte[]> record) {
            return requireNonNull(findersByKey.get(key))
                    .findLatest(
                            tombstone -> tombstone.offset() > 0
                                    && !tombstonesWithoutGap.contains(tombstone)
                                    && isCompacted.getAsBoolean(),
                            (left, right) -> createOrderError(record, left, right));
        }

        /** Compaction removes an upsert only for a later change, which settles the order. A delete expires without one. */
        private RuntimeException createOrderError(
                ConsumerRecord<byte[], byte[]> record, RowChange left, RowChange right) {
            String message = "the order of the changes of key %.100s at offsets %d:%d and %d:%d is unknown;"
                            .formatted(
                                    events.findPrimaryKey(record.key(), record.value())
                                            .orElseThrow(),
                                    left.partition(),
                                    left.offset(),
                                    right.partition(),
                                    right.offset())
                    + RELOAD_HINT;
            return left.removesRow() || right.removesRow()
                    ? new SourceStoppedException(message)
                    : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("%s", message);
        }
    }
}
