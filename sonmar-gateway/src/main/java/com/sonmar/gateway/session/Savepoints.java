package com.sonmar.gateway.session;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The savepoints of one transaction, oldest first, and their memory. */
final class Savepoints {
    private static final MemoryAccount ACCOUNT = MemoryTree.PROCESS.getAccount(MemoryUse.SAVEPOINTS);
    /** Are never refused, so that a session with millions of savepoints does not deny the others their few. */
    private static final int GUARANTEED_BYTES = 2 << 10;

    private static final int SAVEPOINT_BYTES = 192;
    private static final int VARIABLE_BYTES = 16;

    private final List<Entry> entries = new ArrayList<>();

    record Savepoint(
            long id,
            String name,
            int writeMarker,
            int changeCount,
            int schemaStepCount,
            long cursorCount,
            SessionVariables.Changes variableChanges) {}

    /** {@code totalBytes} includes the earlier savepoints. */
    private record Entry(Savepoint savepoint, long totalBytes) {}

    @Nullable
    Savepoint findLast() {
        return entries.isEmpty() ? null : entries.getLast().savepoint();
    }

    /** Throws SQLSTATE 53200 if the gateway's savepoints have no room. */
    void addSavepoint(Savepoint savepoint) {
        long sizeInBytes = estimateBytes(savepoint, findLast());
        long totalBytes = getTotalBytes() + sizeInBytes;
        if (totalBytes <= GUARANTEED_BYTES) {
            ACCOUNT.addBytes(sizeInBytes);
        } else if (!ACCOUNT.tryAddBytes(sizeInBytes)) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "no room for another savepoint: this transaction has %d, and those of all sessions hold %d bytes of the gateway's heap; use RELEASE SAVEPOINT",
                    entries.size(), ACCOUNT.getUsedBytes());
        }
        entries.add(new Entry(savepoint, totalBytes));
    }

    /** Removes the last savepoint called {@code name} and all later ones. */
    void releaseSavepoint(String name) {
        removeFrom(getIndex(name));
    }

    /** Removes the savepoints after the last one called {@code name}, and returns that one. */
    Savepoint removeAfter(String name) {
        removeFrom(getIndex(name) + 1);
        return entries.getLast().savepoint();
    }

    void clear() {
        removeFrom(0);
    }

    private void removeFrom(int index) {
        long previousBytes = getTotalBytes();
        entries.subList(index, entries.size()).clear();
        ACCOUNT.addBytes(getTotalBytes() - previousBytes);
    }

    private int getIndex(String name) {
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (entries.get(index).savepoint().name().equals(name)) {
                return index;
            }
        }
        throw SqlState.INVALID_SAVEPOINT_SPECIFICATION.toException("savepoint \"%s\" does not exist", name);
    }

    private long getTotalBytes() {
        return entries.isEmpty() ? 0 : entries.getLast().totalBytes();
    }

    private static long estimateBytes(Savepoint savepoint, @Nullable Savepoint previous) {
        SessionVariables.Changes changes = savepoint.variableChanges();
        return SAVEPOINT_BYTES
                + (long) Character.BYTES * savepoint.name().length()
                + estimateBytes(
                        changes.uncommittedValues(),
                        previous == null ? Map.of() : previous.variableChanges().uncommittedValues())
                + estimateBytes(
                        changes.localValues(),
                        previous == null ? Map.of() : previous.variableChanges().localValues());
    }

    /** A value is counted by the first savepoint that refers to its string. */
    @SuppressWarnings("ReferenceEquality")
    private static long estimateBytes(
            Map<SessionVariable, String> values, Map<SessionVariable, String> previousValues) {
        long sizeInBytes = (long) VARIABLE_BYTES * values.size();
        for (Map.Entry<SessionVariable, String> entry : values.entrySet()) {
            if (entry.getValue() != previousValues.get(entry.getKey())) {
                sizeInBytes += (long) Character.BYTES * entry.getValue().length();
            }
        }
        return sizeInBytes;
    }
}
