package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.KeyReservation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends parts on condition that their keys are unchanged since they were read. The keys of a refused part, and no others, are
 * read again at a fresh cut.
 *
 * <p>With an idempotency key a part keeps its identity through all its evaluations, and is appended even when it has
 * become empty. The shard commits one evaluation of it, whichever attempts race, and reports that one's row count.
 * Without a key, a refused part is split, so that a hot key stops invalidating the others. A part
 * that is refused again, and cannot be split, gets a {@link KeyReservation} for its next evaluation.
 */
final class ConditionalAppender {
    static final int MAX_KEYS_PER_READ = 32_768;

    /** No further part is decoded for one read once the changes have this size. */
    static final long MAX_CHANGE_BYTES_PER_READ =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 48);

    private static final int SPLIT_FACTOR = 4;
    private static final Duration RESERVATION_MARGIN = Duration.ofMillis(50);

    private final long ownerId = ThreadLocalRandom.current().nextLong();
    private final WriteContext context;
    private final TableDefinition table;
    private final WriteOutcome outcome;
    private final KeyEvaluator evaluator;
    private final List<PartAppender.Append> pending = new ArrayList<>();
    private final Map<PartAppender.Append, KeyGroup> groupsByAppend = new IdentityHashMap<>();
    private final Deque<KeyGroup> refused = new ArrayDeque<>();

    interface KeyEvaluator {
        /** Sets the changes of {@code keys} to those for their rows at {@code freshCut}. {@code memory} lasts until they are sent. */
        void evaluateAgain(CutEvaluator freshCut, List<PendingKey> keys, WriteMemoryPool.Reservation memory);
    }

    /** {@code keys} is called at most once, and only after a refusal, so that a large write stays compressed. */
    private record KeyGroup(int shard, @Nullable IdempotentPart identity, Supplier<List<PendingKey>> keys) {}

    ConditionalAppender(WriteContext context, TableDefinition table, WriteOutcome outcome, KeyEvaluator evaluator) {
        this.context = context;
        this.table = table;
        this.outcome = outcome;
        this.evaluator = evaluator;
    }

    /** Adds a part to send as it is. {@code keys} returns its keys. */
    void addAppend(PartAppender.Append append, Supplier<List<PendingKey>> keys) {
        pending.add(append);
        groupsByAppend.put(append, new KeyGroup(append.part().shard(), append.identity(), keys));
    }

    /** Adds keys of one shard that must be read again before they are appended. */
    void addStaleKeys(int shard, Supplier<List<PendingKey>> keys) {
        refused.add(new KeyGroup(shard, null, keys));
    }

    /** Returns the number of committed changes. */
    long appendUntilCommitted() {
        try (WriteMemoryPool.Reservation memory = context.replayMemory().createReservation()) {
            return appendUntilCommitted(memory);
        }
    }

    private long appendUntilCommitted(WriteMemoryPool.Reservation memory) {
        long rowCount = 0;
        long progressNanos = System.nanoTime();
        for (int round = 1; ; round++) {
            PartAppender.Result result = PartAppender.appendAll(context, table, pending, outcome);
            rowCount += result.committedRowCount();
            // A group that is refused again is decoded, so it precedes those that are still compressed.
            result.conflicts()
                    .reversed()
                    .forEach(append -> refused.addFirst(requireNonNull(groupsByAppend.get(append))));
            if (refused.isEmpty()) {
                return rowCount;
            }
            if (result.conflicts().size() < pending.size() || pending.isEmpty()) {
                progressNanos = System.nanoTime();
            } else {
                checkConflictTimeout(context, table, progressNanos);
            }
            pending.clear();
            groupsByAppend.clear();
            memory.releaseAll();
            evaluateRefusedKeys(round, memory);
        }
    }

    /** Removes groups from {@code refused}, up to a bounded number of keys and bytes, and adds their new parts. */
    private void evaluateRefusedKeys(int round, WriteMemoryPool.Reservation memory) {
        long startNanos = System.nanoTime();
        List<KeyGroup> groups = new ArrayList<>();
        List<PendingKey> allKeys = new ArrayList<>();
        long changeBytes = 0;
        while (!refused.isEmpty() && allKeys.size() < MAX_KEYS_PER_READ && changeBytes < MAX_CHANGE_BYTES_PER_READ) {
            KeyGroup group = refused.remove();
            List<PendingKey> keys = group.keys().get();
            allKeys.addAll(keys);
            changeBytes += PendingKey.reserveChanges(keys, memory);
            for (List<PendingKey> subset : group.identity() != null || keys.isEmpty()
                    ? List.of(keys)
                    : Lists.partition(keys, Math.ceilDiv(keys.size(), SPLIT_FACTOR))) {
                groups.add(new KeyGroup(group.shard(), group.identity(), () -> subset));
            }
        }
        try (CutEvaluator cut = CutEvaluator.createRowReader(context, table)) {
            cut.checkTableLayout();
            evaluator.evaluateAgain(cut, allKeys, memory);
            KeyReservation reservation = createReservation(ownerId, startNanos, round);
            for (KeyGroup group : groups) {
                addEvaluatedGroup(group, cut.getReadVersion(), reservation);
            }
        }
    }

    private void addEvaluatedGroup(KeyGroup group, ReadVersion version, KeyReservation reservation) {
        List<PendingKey> changedKeys = group.keys().get().stream()
                .filter(key -> !key.getChanges().isEmpty())
                .toList();
        if (group.identity() != null) {
            addChangedKeys(group, changedKeys, version, reservation);
            return;
        }
        // The rows may have grown since the part was built.
        SizePartitioner.partitionElements(
                changedKeys,
                PartBuilder.CHUNK_BYTES,
                PendingKey::getChangeBytes,
                keys -> addChangedKeys(group, keys, version, reservation));
    }

    private void addChangedKeys(
            KeyGroup group, List<PendingKey> changedKeys, ReadVersion version, KeyReservation reservation) {
        addAppend(
                new PartAppender.Append(
                        createPart(table, group.shard(), changedKeys),
                        group.identity(),
                        version,
                        changedKeys.size() == 1 || group.identity() != null ? reservation : null),
                () -> changedKeys);
    }

    /** Throws 40001 if {@code ingest.conflict-timeout} has passed since {@code progressNanos}. */
    static void checkConflictTimeout(WriteContext context, TableDefinition table, long progressNanos) {
        if (System.nanoTime() - progressNanos > context.conflictTimeout().toNanos()) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "could not serialize access to table \"%s\": concurrent writes kept changing its rows for %d ms (%s)",
                    table.name(), context.conflictTimeout().toMillis(), IngestSettings.CONFLICT_TIMEOUT.key());
        }
    }

    /** Returns a reservation that outlasts a repetition of the work since {@code startNanos}. */
    static KeyReservation createReservation(long ownerId, long startNanos, int round) {
        return new KeyReservation(
                ownerId,
                RESERVATION_MARGIN
                        .plusNanos(2 * (System.nanoTime() - startNanos))
                        .multipliedBy(round));
    }

    static Part createPart(TableDefinition table, int shard, List<PendingKey> keys) {
        return KeyChange.createPart(
                table,
                shard,
                keys.stream().flatMap(key -> key.getChanges().stream()).toList());
    }
}
