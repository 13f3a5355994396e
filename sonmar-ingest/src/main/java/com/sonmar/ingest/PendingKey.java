package com.sonmar.ingest;

import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest evaluation of some conditional writes on one key, until it is appended. */
final class PendingKey {
    private final RowKey key;
    private final int shard;

    /** The index of the first write that is evaluated again. The earlier ones have left the key's stored row unchanged. */
    private final int firstWriteIndex;

    /** The indexes of the writes whose row counts include the key, in ascending order. */
    private List<Integer> writeIndexes = new ArrayList<>(1);

    private List<KeyChange> changes = List.of();
    private boolean hasKnownInput;
    private @Nullable RowReference inputRow;

    /** Replaces {@code inputRow} after {@link #releaseInput}. */
    private @Nullable HashCode inputDigest;

    PendingKey(RowKey key, int shard, int firstWriteIndex) {
        this.key = key;
        this.shard = shard;
        this.firstWriteIndex = firstWriteIndex;
    }

    /** Reserves the decoded size of the changes of {@code keys}, and returns it. */
    static long reserveChanges(List<PendingKey> keys, WriteMemoryPool.Reservation memory) {
        long byteCount = keys.stream().mapToLong(PendingKey::getChangeBytes).sum();
        memory.reserve(byteCount);
        return byteCount;
    }

    long getChangeBytes() {
        return changes.stream()
                .mapToLong(change -> change.toReference().getSizeInBytes())
                .sum();
    }

    RowKey getKey() {
        return key;
    }

    int getShard() {
        return shard;
    }

    int getFirstWriteIndex() {
        return firstWriteIndex;
    }

    List<Integer> getWriteIndexes() {
        return writeIndexes;
    }

    /** Returns the changes to append, in order. */
    List<KeyChange> getChanges() {
        return changes;
    }

    void setChanges(List<KeyChange> newChanges) {
        changes = newChanges;
    }

    /** Records a write's change, which supersedes those of the earlier writes. */
    void addChange(int writeIndex, KeyChange change) {
        writeIndexes.add(writeIndex);
        changes = List.of(change);
    }

    boolean hasKnownInput() {
        return hasKnownInput;
    }

    /** Records the row that the evaluation started from; null if the key had none. */
    void setInput(@Nullable RowReference row) {
        hasKnownInput = true;
        inputRow = row;
        inputDigest = null;
    }

    /** Keeps only what {@link #hasInput} needs of the input row, so that its batch can be garbage-collected. */
    void releaseInput() {
        if (inputRow != null) {
            inputDigest = inputRow.computeDigest();
            inputRow = null;
        }
    }

    /** Returns whether the evaluation is known to have started from a row with the values of {@code row}. */
    boolean hasInput(@Nullable RowReference row) {
        if (inputDigest != null) {
            return row != null && inputDigest.equals(row.computeDigest());
        }
        return hasKnownInput && RowReference.haveEqualValues(inputRow, row);
    }

    /** Discards the evaluation, and starts another one from {@code row}. */
    void restartFrom(@Nullable RowReference row) {
        setInput(row);
        writeIndexes = new ArrayList<>(1);
        changes = List.of();
    }

    /** Returns the row after the changes. Requires a change or a known input that is not released. */
    @Nullable
    RowReference findOutputRow() {
        return changes.isEmpty() ? inputRow : changes.getLast().findNewRow();
    }
}
