package com.sonmar.benchmark.chaos.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Outcome;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The writes and reads of one key of the orders table, which behaves as a register. */
final class KeyHistory {
    private final long key;
    private final List<Write> writes = new ArrayList<>();
    private final List<Write> emptyUpdates = new ArrayList<>();
    private final List<Observation> observations = new ArrayList<>();

    /** A time by which a write had certainly taken effect: its acknowledgement, or the end of a read that saw it. */
    private final Map<Long, Long> appliedMicrosByWriteId = new HashMap<>();

    /** The key's row in one read, or null if it had none. */
    record Observation(Read read, @Nullable StoredRow stored) {}

    private KeyHistory(long key) {
        this.key = key;
    }

    /** Builds each key's history in turn, since all of them together take keys times reads in memory. */
    static void forEachKey(History history, Consumer<KeyHistory> action) {
        Map<Long, List<Write>> writesByKey = new TreeMap<>();
        history.streamWrites(Table.ORDERS)
                .filter(write -> write.outcome() != Outcome.REFUSED)
                .forEach(write -> write.rows()
                        .forEach(row -> writesByKey
                                .computeIfAbsent(row.id(), _ -> new ArrayList<>())
                                .add(write)));
        List<Read> reads = history.streamReads(Table.ORDERS).toList();
        writesByKey.forEach((key, writes) -> {
            KeyHistory keyHistory = new KeyHistory(key);
            writes.forEach(keyHistory::addWrite);
            reads.forEach(keyHistory::addRead);
            action.accept(keyHistory);
        });
    }

    long getKey() {
        return key;
    }

    List<Observation> getObservations() {
        return observations;
    }

    /** Returns the updates that reported no row, each of which observed that the key was absent. */
    List<Write> getEmptyUpdates() {
        return emptyUpdates;
    }

    /** Returns the time by which a write had taken effect, or {@code Long.MAX_VALUE} if none is known. */
    long getAppliedMicros(long writeId) {
        return appliedMicrosByWriteId.getOrDefault(writeId, Long.MAX_VALUE);
    }

    /** Returns the last write to start among the deletes, or the other writes, that took effect before a read. */
    Optional<Write> findLastApplied(Interval read, Predicate<Write.Effect> isSelected) {
        return writes.stream()
                .filter(write -> isSelected.test(write.effect()) && getAppliedMicros(write.id()) < read.startMicros())
                .max(Comparator.comparingLong(write -> write.interval().startMicros()));
    }

    /** Returns whether some delete can have taken effect between {@code write} and {@code read}. */
    boolean isDeletePossible(Write write, Interval read) {
        return listDeletes().stream().anyMatch(delete -> isDeleteBetween(delete, write, read));
    }

    boolean isDeleteBetween(Write delete, Write write, Interval read) {
        return getAppliedMicros(delete.id()) >= write.interval().startMicros() && !read.precedes(delete.interval());
    }

    List<Write> listDeletes() {
        return writes.stream()
                .filter(write -> write.effect() == Write.Effect.DELETE)
                .toList();
    }

    private void addWrite(Write write) {
        if (!write.isPossiblyApplied()) {
            emptyUpdates.add(write);
            return;
        }
        writes.add(write);
        if (write.isAcknowledged()) {
            appliedMicrosByWriteId.put(write.id(), write.interval().endMicros());
        }
    }

    private void addRead(Read read) {
        List<StoredRow> orders = requireNonNull(read.cut().orders());
        int index = Collections.binarySearch(
                Lists.transform(orders, stored -> stored.row().id()), key);
        StoredRow stored = index < 0 ? null : orders.get(index);
        observations.add(new Observation(read, stored));
        if (stored != null) {
            appliedMicrosByWriteId.merge(stored.row().writeId(), read.interval().endMicros(), Math::min);
        }
    }
}
