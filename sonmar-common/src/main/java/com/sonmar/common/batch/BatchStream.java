package com.sonmar.common.batch;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Batches pulled by one thread at a time. Closing the stream early cancels the work behind it. */
public interface BatchStream extends AutoCloseable {
    /** Blocks for the next batch, which may be empty. Returns null at the end, and only if no row is missing. */
    @Nullable
    Batch readNext();

    @Override
    default void close() {}

    static BatchStream of(List<Batch> batches) {
        Iterator<Batch> iterator = batches.iterator();
        return () -> iterator.hasNext() ? iterator.next() : null;
    }

    /** Returns the remaining batches and closes the stream. */
    default List<Batch> readAll() {
        try (BatchStream stream = this) {
            List<Batch> batches = new ArrayList<>();
            for (Batch batch = stream.readNext(); batch != null; batch = stream.readNext()) {
                batches.add(batch);
            }
            return batches;
        }
    }
}
