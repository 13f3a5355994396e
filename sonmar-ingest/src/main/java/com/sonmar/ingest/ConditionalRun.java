package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.BucketRouter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Consecutive conditional writes to one table, which commit one net change for each key, on condition that the key is unchanged
 * since the first one's cut. After a conflict they are all evaluated again on that key, also those that did not match it.
 *
 * <p>They may have read a key from the rows of an earlier write of the transaction. If that write was stored as evaluated, its
 * entry is a conflict for any change of the key, and a statement that did not match takes effect right after it. Otherwise the
 * key has {@linkplain BufferedRows#getDivergedKeys diverged}, and is read again whether or not a statement matched it.
 */
final class ConditionalRun implements BufferedWrite {
    private static final int MAX_WRITE_COUNT = 1024;
    private static final long MAX_BYTES = 4 << 20;

    private final List<ConditionalWrite> writes;
    private final ConditionalWrite first;
    private final WriteContext context;
    private final TableDefinition table;
    private final BufferedRows buffered;

    ConditionalRun(List<ConditionalWrite> writes) {
        this.writes = writes;
        first = writes.getFirst();
        context = first.cut().getContext();
        table = first.getTable();
        buffered = first.buffered();
    }

    /** Returns {@code writes} with runs in place of the conditional writes that have no idempotency key. */
    static List<BufferedWrite> mergeWrites(List<BufferedWrite> writes) {
        List<BufferedWrite> merged = new ArrayList<>();
        List<ConditionalWrite> run = new ArrayList<>();
        long runBytes = 0;
        for (BufferedWrite write : writes) {
            long bytes = write instanceof ConditionalWrite conditional ? Part.sumSizes(conditional.parts()) : 0;
            if (!run.isEmpty()
                    && !(write instanceof ConditionalWrite next
                            && canMerge(run.getFirst(), next)
                            && run.size() < MAX_WRITE_COUNT
                            && runBytes + bytes <= MAX_BYTES)) {
                merged.add(new ConditionalRun(run));
                run = new ArrayList<>();
                runBytes = 0;
            }
            if (write instanceof ConditionalWrite conditional) {
                run.add(conditional);
                runBytes += bytes;
            } else {
                merged.add(write);
            }
        }
        if (!run.isEmpty()) {
            merged.add(new ConditionalRun(run));
        }
        return merged;
    }

    /** A run detects changes since its first write's cut. The transaction's cut may be older than a statement's own. */
    private static boolean canMerge(ConditionalWrite first, ConditionalWrite next) {
        return first.getTable().equals(next.getTable())
                && isMergeable(first)
                && isMergeable(next)
                && (first.cut().isTransactionCut() || !next.cut().isTransactionCut());
    }

    /** The size of a compressed part does not bound that of its rows. */
    private static boolean isMergeable(ConditionalWrite write) {
        return write.request() == null
                && !write.statement().readsHiddenColumns()
                && write.parts().stream().allMatch(Part.Unencoded.class::isInstance);
    }

    List<ConditionalWrite> getWrites() {
        return writes;
    }

    @Override
    public List<Part> getParts() {
        return writes.stream().flatMap(write -> write.parts().stream()).toList();
    }

    @Override
    public List<Long> append(CountChange countChange) {
        List<Part> parts = getParts();
        if (countChange == CountChange.ACCEPT
                && writes.size() == 1
                && first.request() == null
                && first.getRowCount() == 1
                && buffered.listIdempotentWritesAfter(first.writeIndex()).isEmpty()
                && buffered.getDeferredKeys().isEmpty()
                && first.statement().readsOnlyOwnRows()
                && findExaminedKeys(buffered.getDivergedKeys()).isEmpty()) {
            PendingKey key = collectKeys(first, parts.getFirst()).getFirst();
            return List.of(context.combiner()
                    .runStatement(
                            key, first, () -> appendLocked(countChange, parts).getFirst()));
        }
        return appendLocked(countChange, parts);
    }

    /** Returns the written keys, and those of {@code divergedKeys} that a statement has examined, in lists of bounded size. */
    List<Supplier<List<PendingKey>>> listKeyBatches(Set<RowKey> divergedKeys) {
        List<Supplier<List<PendingKey>>> batches = new ArrayList<>();
        Set<RowKey> unwrittenKeys = findExaminedKeys(divergedKeys);
        if (writes.size() == 1) {
            first.parts().forEach(part -> batches.add(() -> collectKeys(first, part)));
            first.parts().forEach(part -> removeWrittenKeys(part, unwrittenKeys));
        } else {
            List<PendingKey> keys = collectNetChanges();
            keys.forEach(key -> unwrittenKeys.remove(key.getKey()));
            batches.add(() -> keys);
        }
        for (List<PendingKey> keys :
                Lists.partition(createUnwrittenKeys(unwrittenKeys), ConditionalAppender.MAX_KEYS_PER_READ)) {
            batches.add(() -> keys);
        }
        return batches;
    }

    private List<Long> appendLocked(CountChange countChange, List<Part> parts) {
        RunReplay replay = new RunReplay(writes, countChange);
        ConditionalAppender appender =
                new ConditionalAppender(context, table, first.outcome(), (freshCut, keys, memory) -> {
                    checkLaterWritesNotStored(keys);
                    replay.replayKeys(
                            freshCut,
                            keys,
                            keys,
                            (_, storedRow) -> storedRow,
                            memory,
                            key -> buffered.markKeyDiverged(key.getKey()));
                });
        addKeys(appender);
        try {
            long committedCount = context.keyLocks().runLocked(table.id(), parts, appender::appendUntilCommitted);
            // The shards may have committed the evaluation of another attempt.
            return first.request() != null ? List.of(committedCount) : replay.getRowCounts();
        } finally {
            writes.forEach(write -> write.cut().close());
        }
    }

    /** The conflict may be with a row that another attempt has stored for a later write, which this attempt would then skip. */
    private void checkLaterWritesNotStored(List<PendingKey> keys) {
        buffered.getDeferredKeys().forEach(DeferredKey::checkNotStored);
        Collection<RegisteredWrite> laterWrites = buffered.listIdempotentWritesAfter(first.writeIndex());
        if (!laterWrites.isEmpty()) {
            Set<RowKey> rowKeys = keys.stream().map(PendingKey::getKey).collect(Collectors.toSet());
            laterWrites.forEach(write -> write.checkNotStored(rowKeys));
        }
    }

    private void addKeys(ConditionalAppender appender) {
        Set<RowKey> staleKeys = findExaminedKeys(buffered.getDivergedKeys());
        if (writes.size() == 1) {
            for (PartAppender.Append append :
                    PartAppender.Append.createAll(first.parts(), first.request(), first.readVersion())) {
                Supplier<List<PendingKey>> keys = () -> collectKeys(first, append.part());
                if (removeWrittenKeys(append.part(), staleKeys)) {
                    appender.addStaleKeys(append.part().shard(), keys);
                } else {
                    appender.addAppend(append, keys);
                }
            }
        } else {
            groupByShard(collectNetChanges()).forEach((shard, keys) -> {
                Part part = ConditionalAppender.createPart(table, shard, keys);
                if (removeWrittenKeys(part, staleKeys)) {
                    appender.addStaleKeys(shard, () -> keys);
                } else {
                    appender.addAppend(new PartAppender.Append(part, null, first.readVersion(), null), () -> keys);
                }
            });
        }
        groupByShard(createUnwrittenKeys(staleKeys))
                .forEach((shard, keys) -> Lists.partition(keys, ConditionalAppender.MAX_KEYS_PER_READ)
                        .forEach(batch -> appender.addStaleKeys(shard, () -> batch)));
    }

    /** Returns a new set of those of {@code keys} that a statement may have read from an earlier write's rows. */
    private Set<RowKey> findExaminedKeys(Set<RowKey> keys) {
        Set<RowKey> examinedKeys = new HashSet<>();
        for (ConditionalWrite write : writes) {
            Set<RowKey> candidates = write.statement().findCandidateKeys();
            examinedKeys.addAll(RunReplay.intersectKeys(keys, candidates));
            if (candidates == null) {
                break;
            }
        }
        examinedKeys.removeIf(key -> buffered.findVersionBefore(key, first.writeIndex()) == null);
        return examinedKeys;
    }

    /** Removes the keys of {@code part} from {@code keys}, and returns whether there were any. */
    private boolean removeWrittenKeys(Part part, Set<RowKey> keys) {
        int previousCount = keys.size();
        if (previousCount > 0) {
            KeyChange.forEachChange(table, part.getChanges(), (key, _) -> keys.remove(key));
        }
        return keys.size() < previousCount;
    }

    private List<PendingKey> collectKeys(ConditionalWrite write, Part part) {
        List<PendingKey> keys = new ArrayList<>();
        KeyChange.forEachChange(table, part.getChanges(), (key, change) -> {
            keys.add(createKey(key, part.shard(), write.writeIndex()));
            keys.getLast().addChange(write.writeIndex(), change);
        });
        return keys;
    }

    /** Returns the written keys in the order of their last changes. */
    private List<PendingKey> collectNetChanges() {
        Map<RowKey, PendingKey> keys = new LinkedHashMap<>();
        for (ConditionalWrite write : writes) {
            for (Part part : write.parts()) {
                KeyChange.forEachChange(table, part.getChanges(), (key, change) -> {
                    PendingKey earlier = keys.remove(key);
                    PendingKey pending = earlier != null ? earlier : createKey(key, part.shard(), write.writeIndex());
                    pending.addChange(write.writeIndex(), change);
                    keys.put(key, pending);
                });
            }
        }
        return List.copyOf(keys.values());
    }

    private List<PendingKey> createUnwrittenKeys(Collection<RowKey> keys) {
        List<PendingKey> pendingKeys = new ArrayList<>();
        for (RowKey key : keys) {
            KeyChange read = requireNonNull(buffered.findVersionBefore(key, first.writeIndex()))
                    .change();
            int bucket = BucketRouter.getBuckets(table, read.batch().slice(read.row(), read.row() + 1))[0];
            pendingKeys.add(
                    createKey(key, BucketRouter.getShard(bucket, context.log().getShardCount()), first.writeIndex()));
        }
        return pendingKeys;
    }

    private PendingKey createKey(RowKey key, int shard, int firstChangeIndex) {
        BufferedRows.Version read = buffered.findVersionBefore(key, first.writeIndex());
        if (read == null) {
            return new PendingKey(key, shard, firstChangeIndex);
        }
        PendingKey pending = new PendingKey(key, shard, first.writeIndex());
        pending.setInput(read.change().findNewRow());
        return pending;
    }

    private static Map<Integer, List<PendingKey>> groupByShard(List<PendingKey> keys) {
        return keys.stream().collect(Collectors.groupingBy(PendingKey::getShard, TreeMap::new, Collectors.toList()));
    }
}
