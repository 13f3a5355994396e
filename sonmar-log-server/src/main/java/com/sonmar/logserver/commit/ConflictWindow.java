package com.sonmar.logserver.commit;

import com.sonmar.log.TableKeys;
import com.sonmar.log.protocol.Proposal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys that a leader's latest commits have written, uncommitted ones included. A commit is identified by the sum of its positions.
 * A write only adds its array of hashes. Conditions move the arrays that they have to examine into hash tables, a few at a time,
 * and scan the rest.
 */
final class ConflictWindow {
    private static final int WRITE_OVERHEAD_HASHES = 1;

    /** Bounds the pause of a hash table's growth. */
    private static final int MAX_GENERATION_HASH_COUNT = 1 << 18;

    /** Bounds the pause of the first condition after many unconditional writes. */
    private static final int MAX_INDEXED_HASH_COUNT = 1 << 10;

    private final Map<Long, TableWrites> writesByTable = new HashMap<>();

    /** Those of all tables, oldest first. */
    private final Deque<Generation> generations = new ArrayDeque<>();

    private final long startPositionSum;
    private final long maxHashCount;
    private long hashCount;

    private record Write(long positionSum, long[] keyHashes) {}

    private static final class TableWrites {
        final Deque<Generation> generations = new ArrayDeque<>();
        long lastPositionSum;

        /** The last commit whose hashes were omitted or have been evicted. */
        long unknownKeysPositionSum;
    }

    /** Consecutive writes of one table, which are evicted together. */
    private static final class Generation {
        final TableWrites table;
        final Deque<Write> unindexedWrites = new ArrayDeque<>();
        final MaxValueTable positionSumsByHash = new MaxValueTable();
        long lastPositionSum;
        long hashCount;

        Generation(TableWrites table) {
            this.table = table;
        }

        boolean hasWrite(long[] keyHashes, long sincePositionSum) {
            for (int indexedCount = 0; indexedCount < MAX_INDEXED_HASH_COUNT && hasUnindexedWrite(sincePositionSum); ) {
                Write write = unindexedWrites.removeLast();
                indexedCount += write.keyHashes().length;
                positionSumsByHash.raiseValues(write.keyHashes(), write.positionSum());
            }
            return positionSumsByHash.hasHigherValue(keyHashes, sincePositionSum)
                    || (hasUnindexedWrite(sincePositionSum) && scanUnindexedWrites(keyHashes, sincePositionSum));
        }

        private boolean hasUnindexedWrite(long sincePositionSum) {
            return !unindexedWrites.isEmpty() && unindexedWrites.getLast().positionSum() > sincePositionSum;
        }

        private boolean scanUnindexedWrites(long[] keyHashes, long sincePositionSum) {
            MaxValueTable readHashes = new MaxValueTable();
            readHashes.raiseValues(keyHashes, 1);
            return unindexedWrites.reversed().stream()
                    .takeWhile(write -> write.positionSum() > sincePositionSum)
                    .anyMatch(write -> readHashes.hasHigherValue(write.keyHashes(), 0));
        }
    }

    /** Nothing is known of the commits up to {@code startPositionSum}. */
    ConflictWindow(long startPositionSum, long maxHashCount) {
        this.startPositionSum = startPositionSum;
        this.maxHashCount = maxHashCount;
    }

    void addWrite(TableKeys keys, long positionSum) {
        TableWrites table = writesByTable.computeIfAbsent(keys.tableId(), _ -> new TableWrites());
        table.lastPositionSum = positionSum;
        long[] keyHashes = keys.keyHashes();
        if (keyHashes == null) {
            table.unknownKeysPositionSum = positionSum;
            return;
        }
        if (table.generations.isEmpty()
                || table.generations.getLast().hashCount >= Math.min(MAX_GENERATION_HASH_COUNT, maxHashCount / 4)) {
            table.generations.add(new Generation(table));
            generations.add(table.generations.getLast());
        }
        Generation generation = table.generations.getLast();
        generation.unindexedWrites.add(new Write(positionSum, keyHashes));
        generation.lastPositionSum = positionSum;
        generation.hashCount += keyHashes.length + WRITE_OVERHEAD_HASHES;
        hashCount += keyHashes.length + WRITE_OVERHEAD_HASHES;
        while (hashCount > maxHashCount) {
            Generation oldest = generations.removeFirst();
            oldest.table.generations.removeFirst();
            oldest.table.unknownKeysPositionSum = Math.max(oldest.table.unknownKeysPositionSum, oldest.lastPositionSum);
            hashCount -= oldest.hashCount;
        }
    }

    /** Returns whether a commit after the condition's cut may have written one of its keys. */
    boolean hasConflict(Proposal.Condition condition) {
        long sincePositionSum = condition.sincePositionSum();
        if (precedesWindow(sincePositionSum)) {
            return true;
        }
        TableWrites table = writesByTable.get(condition.keys().tableId());
        if (table == null || table.lastPositionSum <= sincePositionSum) {
            return false;
        }
        long[] keyHashes = condition.keys().keyHashes();
        if (keyHashes == null || hasUnknownKeys(table, sincePositionSum)) {
            return true;
        }
        for (Generation generation : table.generations.reversed()) {
            if (generation.lastPositionSum <= sincePositionSum) {
                break;
            }
            if (generation.hasWrite(keyHashes, sincePositionSum)) {
                return true;
            }
        }
        return false;
    }

    private boolean precedesWindow(long sincePositionSum) {
        return sincePositionSum < startPositionSum;
    }

    private static boolean hasUnknownKeys(TableWrites table, long sincePositionSum) {
        return table.unknownKeysPositionSum > sincePositionSum;
    }
}
