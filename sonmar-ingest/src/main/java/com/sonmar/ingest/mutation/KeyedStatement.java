package com.sonmar.ingest.mutation;

import com.sonmar.ingest.format.InputRows;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A write whose rows depend on the current rows of their keys: UPDATE, DELETE, MERGE or ON CONFLICT. Its changes may end with columns for {@link ReturnedRows}. */
public interface KeyedStatement {
    /** The row of each key before a statement, or null if the key has none. */
    interface InputLookup extends Function<RowKey, @Nullable RowReference> {
        /** In a table with a version column, returns the version of the key's row or of its last delete, if it has either. */
        default @Nullable Long findVersion(RowKey key) {
            return null;
        }

        /** Returns the stored entry of {@code key}, without the transaction's changes. */
        default @Nullable DeletedKeyEntry findEntry(RowKey key) {
            return null;
        }

        /** Notes that the change of {@code key} gets a later version than its statement computed. */
        default void recordAdvancedVersion(RowKey key) {}
    }

    record VersionedInput(Function<RowKey, @Nullable RowReference> rows, Map<RowKey, Long> versions)
            implements InputLookup {
        @Override
        public @Nullable RowReference apply(RowKey key) {
            return rows.apply(key);
        }

        @Override
        public @Nullable Long findVersion(RowKey key) {
            return versions.get(key);
        }
    }

    /** Outputs at most one change for each key. {@code buffered} hides the rows that its keys have at the cut. */
    void evaluateAll(CutEvaluator cut, BufferedRows buffered, Consumer<InputRows> output);

    /**
     * Outputs at most one change for each of {@code keys}, which are {@linkplain #findCandidateKeys candidates}, from the rows
     * of {@code input}. Everything else is read at {@code cut}, which is the one of {@link #evaluateAll}.
     */
    void evaluateKeys(CutEvaluator cut, List<RowKey> keys, InputLookup input, Consumer<InputRows> output);

    /** Like {@link #evaluateKeys}, for a {@code laterCut} that differs from that of {@link #evaluateAll} in its time. */
    default void evaluateKeysAtLaterTime(
            CutEvaluator laterCut, List<RowKey> keys, InputLookup input, Consumer<InputRows> output) {
        evaluateKeys(laterCut, keys, input, output);
    }

    /** Returns, after {@link #evaluateAll}, the only keys that the statement can change, or null if it can change any. */
    @Nullable
    Set<RowKey> findCandidateKeys();

    /** Returns whether {@link #evaluateKeys} is a function of the visible columns of its input rows, and needs no pinned cut. */
    boolean readsOnlyOwnRows();

    /** Returns whether the input rows of {@link #evaluateKeys} must end with {@link CutEvaluator#HIDDEN_COLUMNS}. */
    boolean readsHiddenColumns();

    /** Returns how it computes the versions of changes that depend on their keys' rows. The table has a version column. */
    VersionLineage traceVersion();

    /** Returns false if its changes are the same for any rows of its table. */
    default boolean dependsOnStoredRows() {
        return true;
    }

    /** Returns whether {@link #evaluateAll} leaves out the changes whose version is below that of their key. */
    default boolean comparesVersions() {
        return false;
    }
}
