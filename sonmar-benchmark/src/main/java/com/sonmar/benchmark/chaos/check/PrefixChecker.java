package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Each bucket is one sequence, of which every cut holds a prefix. Events have dense offsets, in the order of their write.
 * A version of an order is visible in every cut from its offset up to the last cut that shows it.
 */
final class PrefixChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        Map<Long, Write> writes = history.indexWrites();
        for (int bucket = 0; bucket < Table.BUCKET_COUNT; bucket++) {
            checkEvents(history, bucket, writes, violations);
        }
        KeyHistory.forEachKey(history, key -> checkOrder(key, violations));
    }

    private static void checkEvents(History history, int bucket, Map<Long, Write> writes, Consumer<String> violations) {
        List<StoredRow> rows = history.finalEvents().stream()
                .filter(stored -> stored.bucket() == bucket)
                .sorted(Comparator.comparingLong(StoredRow::offset))
                .toList();
        Map<Long, Long> lastIdByWriteId = new HashMap<>();
        for (int offset = 0; offset < rows.size(); offset++) {
            StoredRow stored = rows.get(offset);
            if (stored.offset() != offset) {
                violations.accept("offset %d was expected, but the next event is %s".formatted(offset, stored));
                return;
            }
            Long lastId =
                    lastIdByWriteId.put(stored.row().writeId(), stored.row().id());
            if (lastId != null && lastId > stored.row().id()) {
                violations.accept("%s follows event %d of the same write".formatted(stored, lastId));
            }
        }
        for (Read read : history.reads()) {
            long endOffset = read.cut().getEndOffset(Table.EVENTS, bucket);
            if (endOffset > rows.size()) {
                violations.accept("bucket %d has %d events at the end, but had %d in %s"
                        .formatted(bucket, rows.size(), endOffset, read));
            } else if (endOffset > 0) {
                Write write = writes.get(rows.get((int) endOffset - 1).row().writeId());
                if (write != null && read.interval().precedes(write.interval())) {
                    violations.accept("offset %d of bucket %d is from %s, but was in the earlier %s"
                            .formatted(endOffset - 1, bucket, write, read));
                }
            }
        }
    }

    private static void checkOrder(KeyHistory key, Consumer<String> violations) {
        StoredRow anyVersion = key.getObservations().stream()
                .map(KeyHistory.Observation::stored)
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null);
        if (anyVersion == null) {
            return;
        }
        ToLongFunction<KeyHistory.Observation> getEndOffset =
                observation -> observation.read().cut().getEndOffset(Table.ORDERS, anyVersion.bucket());
        KeyHistory.Observation previous = null;
        for (KeyHistory.Observation current : key.getObservations().stream()
                .sorted(Comparator.comparingLong(getEndOffset))
                .toList()) {
            StoredRow stored = current.stored();
            long endOffset = getEndOffset.applyAsLong(current);
            if (stored != null && (stored.bucket() != anyVersion.bucket() || stored.offset() >= endOffset)) {
                violations.accept("%s is not below offset %d of bucket %d in %s"
                        .formatted(stored, endOffset, anyVersion.bucket(), current.read()));
            }
            long changeOffset = stored == null ? endOffset - 1 : stored.offset();
            if (previous != null
                    && changeOffset < getEndOffset.applyAsLong(previous)
                    && !Objects.equals(stored, previous.stored())) {
                violations.accept("order %d is %s at end offset %d in %s, but %s at end offset %d in %s"
                        .formatted(
                                key.getKey(),
                                previous.stored(),
                                getEndOffset.applyAsLong(previous),
                                previous.read(),
                                stored,
                                endOffset,
                                current.read()));
            }
            previous = current;
        }
    }
}
