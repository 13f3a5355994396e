package com.sonmar.ingest.mutation;

import com.google.common.hash.HashCode;
import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latest evaluation of a transaction's conditional writes on one key. */
final class PendingKey {
    static final int NO_END_INDEX = Integer.MAX_VALUE;

    private final RowKey key;
    private final RowReference keyColumns;
    /** The index of the first write that is evaluated again. The earlier ones have left the key's stored row unchanged. */
    private final int firstWriteIndex;
    /** The index of the first later write that replaces the row unconditionally, or {@link #NO_END_INDEX}. */
    private final int endIndex;
    /** The indexes of the writes whose row counts include the key, in ascending order. */
    private List<Integer> writeIndexes;

    private @Nullable KeyChange lastChange;
    private boolean hasKnownInput;
    private @Nullable RowReference inputRow;
    /** Replaces {@code inputRow} after {@link #releaseRows}. */
    private @Nullable HashCode inputDigest;

    /** What a table with a version column has for the key beside {@code inputRow}. */
    private @Nullable DeletedKeyEntry inputEntry;

    /** {@code writeIndexes} is not empty. */
    PendingKey(RowKey key, RowReference keyColumns, List<Integer> writeIndexes, int endIndex) {
        this.key = key;
        this.keyColumns = keyColumns;
        this.writeIndexes = writeIndexes;
        this.endIndex = endIndex;
        firstWriteIndex = writeIndexes.getFirst();
    }

    RowKey getKey() {
        return key;
    }

    int getFirstWriteIndex() {
        return firstWriteIndex;
    }

    int getEndIndex() {
        return endIndex;
    }

    boolean isReplayedBy(int writeIndex) {
        return writeIndex >= firstWriteIndex && writeIndex < endIndex;
    }

    List<Integer> getWriteIndexes() {
        return writeIndexes;
    }

    boolean hasKnownInput() {
        return hasKnownInput;
    }

    /** Records the row that the evaluation started from; null if the key had none. */
    void setInput(@Nullable RowReference row, @Nullable DeletedKeyEntry newEntry) {
        inputEntry = newEntry;
        hasKnownInput = true;
        inputRow = row;
        inputDigest = null;
    }

    /** Keeps only what {@link #hasInput} needs, so that the batches of the rows can be garbage-collected. */
    void releaseRows() {
        lastChange = null;
        if (inputRow != null) {
            inputDigest = inputRow.computeDigest();
            inputRow = null;
        }
    }

    /** Returns whether the evaluation is known to have started from a row with the values of {@code row}. Requires released rows. */
    boolean hasInput(@Nullable RowReference row, @Nullable DeletedKeyEntry otherEntry) {
        return hasKnownInput
                && Objects.equals(inputEntry, otherEntry)
                && Objects.equals(inputDigest, row == null ? null : row.computeDigest());
    }

    /** Discards the evaluation, and starts another one from {@code row}. */
    void restartFrom(@Nullable RowReference row, @Nullable DeletedKeyEntry newEntry) {
        setInput(row, newEntry);
        writeIndexes = new ArrayList<>(1);
        lastChange = null;
    }

    /** Records a write's change, which supersedes those of the earlier writes. */
    void addChange(int writeIndex, KeyChange change) {
        writeIndexes.add(writeIndex);
        lastChange = change;
    }

    /** Returns the row after the changes since {@link #restartFrom}. */
    @Nullable
    RowReference findOutputRow() {
        return lastChange == null ? inputRow : lastChange.findNewRow();
    }

    /** Returns the version after the changes since {@link #restartFrom}. {@code table} has a version column. */
    @Nullable
    Long findOutputVersion(TableDefinition table) {
        RowReference row = lastChange == null ? inputRow : lastChange.toReference();
        if (row != null) {
            return KeyVersions.findVersion(table, row);
        }
        return inputEntry == null ? null : inputEntry.version();
    }

    @Nullable
    DeletedKeyEntry findInputEntry() {
        return inputEntry;
    }

    /** Returns the net change since {@link #restartFrom}. If no write has matched, it writes the stored row or its absence again. */
    KeyChange getNetChange(TableDefinition table) {
        if (lastChange != null) {
            return lastChange;
        }
        return inputRow != null
                ? new KeyChange(inputRow.batch(), inputRow.row(), false)
                : new KeyChange(UpdateOrDelete.expandKeys(table, keyColumns.batch()), keyColumns.row(), true);
    }
}
