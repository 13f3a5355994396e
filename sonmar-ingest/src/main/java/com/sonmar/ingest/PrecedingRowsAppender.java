package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.log.KeyReservation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Appends inserted rows that a later write with an idempotency key replaces. If another attempt had stored that write first, they
 * would revert it. So each append is conditional on a cut after which {@code checkLaterWrites} has found no part of that write.
 */
record PrecedingRowsAppender(
        WriteContext context, TableDefinition table, WriteOutcome outcome, Runnable checkLaterWrites) {
    void appendParts(List<Part> parts) {
        Map<Integer, Deque<Part>> partsByShard = new TreeMap<>();
        parts.forEach(part -> partsByShard
                .computeIfAbsent(part.shard(), _ -> new ArrayDeque<>())
                .add(part));
        long ownerId = ThreadLocalRandom.current().nextLong();
        long progressNanos = System.nanoTime();
        for (int round = 1; !partsByShard.isEmpty(); round++) {
            long startNanos = System.nanoTime();
            ReadVersion version = readFreshVersion();
            checkLaterWrites.run();
            KeyReservation reservation = ConditionalAppender.createReservation(ownerId, startNanos, round);
            // A round has one part for each shard, so that none overtakes a refused one.
            List<PartAppender.Append> appends = partsByShard.values().stream()
                    .map(queue -> new PartAppender.Append(queue.getFirst(), null, version, reservation))
                    .toList();
            Set<Integer> committedShards = new HashSet<>(partsByShard.keySet());
            PartAppender.appendAll(context, table, appends, false, outcome)
                    .conflicts()
                    .forEach(append -> committedShards.remove(append.part().shard()));
            if (committedShards.isEmpty()) {
                ConditionalAppender.checkConflictTimeout(context, table, progressNanos);
            } else {
                progressNanos = System.nanoTime();
            }
            committedShards.forEach(
                    shard -> requireNonNull(partsByShard.get(shard)).removeFirst());
            partsByShard.values().removeIf(Deque::isEmpty);
        }
    }

    private ReadVersion readFreshVersion() {
        try (PinnedCut cut = context.cuts().resolveFreshCut()) {
            return ReadVersion.of(cut, WriteContext.getCurrentDefinition(cut.getCatalog(), table));
        }
    }
}
