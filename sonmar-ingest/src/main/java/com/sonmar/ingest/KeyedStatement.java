package com.sonmar.ingest;

import com.sonmar.ingest.format.InputRows;
import java.util.Set;
import java.util.function.Consumer;

/** A write whose rows depend on the current rows of their keys: UPDATE, DELETE or ON CONFLICT. */
interface KeyedStatement {
    /** Outputs at most one change for each key. {@code buffered} hides the rows that its keys have at the cut. */
    void evaluateAll(CutEvaluator cut, BufferedRows buffered, Consumer<InputRows> output);

    /** Outputs the changes of {@code keys}, and of no other key, at a later cut. They apply in order. */
    void evaluateKeys(CutEvaluator cut, Set<RowKey> keys, BufferedRows buffered, Consumer<InputRows> output);

    /** Returns whether {@link #evaluateKeys} reads nothing of the table but the visible columns of its keys' rows. */
    boolean readsOnlyOwnRows();
}
