package com.sonmar.logserver.replication;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The key hashes of a leader's latest entries, uncommitted ones included. An unconditional append only adds its array,
 * and a conditional one pays for the changes since its position.
 */
final class ConflictWindow {
    private static final int CHANGE_OVERHEAD_HASHES = 8;

    private record Change(long position, long tableId, long[] keyHashes) {}

    private final Deque<Change> changes = new ArrayDeque<>();
    private final long maxHashCount;
    private long hashCount;
    private long firstKnownPosition;

    ConflictWindow(long startPosition, long maxHashCount) {
        firstKnownPosition = startPosition;
        this.maxHashCount = maxHashCount;
    }

    void addChange(long position, long tableId, long[] keyHashes) {
        if (keyHashes.length == 0) {
            return;
        }
        changes.add(new Change(position, tableId, keyHashes));
        hashCount += keyHashes.length + CHANGE_OVERHEAD_HASHES;
        while (hashCount > maxHashCount) {
            Change oldest = changes.removeFirst();
            hashCount -= oldest.keyHashes().length + CHANGE_OVERHEAD_HASHES;
            firstKnownPosition = oldest.position() + 1;
        }
    }

    /** Returns whether one of the keys may have changed at or after {@code sincePosition}. */
    boolean hasConflict(long tableId, long[] keyHashes, long sincePosition) {
        if (sincePosition < firstKnownPosition) {
            return true;
        }
        long[] sortedHashes = keyHashes.clone();
        Arrays.sort(sortedHashes);
        for (Change change : changes.reversed()) {
            if (change.position() < sincePosition) {
                break;
            }
            if (change.tableId() == tableId && containsAny(sortedHashes, change.keyHashes())) {
                return true;
            }
        }
        return false;
    }

    static boolean containsAny(long[] sortedHashes, long[] hashes) {
        for (long hash : hashes) {
            if (Arrays.binarySearch(sortedHashes, hash) >= 0) {
                return true;
            }
        }
        return false;
    }
}
