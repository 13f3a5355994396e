package com.sonmar.common.batch;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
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

    /** Returns the streams one after another. Each is opened when the previous one has been read and closed. */
    static BatchStream concatenate(List<Supplier<BatchStream>> streams) {
        Iterator<Supplier<BatchStream>> remaining = streams.iterator();
        return chainStreams(() -> remaining.hasNext() ? remaining.next().get() : null);
    }

    /** Returns the stream that {@code mapper} makes of each batch, one after another. */
    default BatchStream flatMap(Function<Batch, BatchStream> mapper) {
        return chainStreams(() -> {
                    Batch batch = readNext();
                    return batch == null ? null : mapper.apply(batch);
                })
                .onClose(this::close);
    }

    private static BatchStream chainStreams(Supplier<@Nullable BatchStream> streams) {
        return new BatchStream() {
            private BatchStream current = () -> null;

            @Override
            public @Nullable Batch readNext() {
                Batch batch = current.readNext();
                while (batch == null) {
                    close();
                    BatchStream next = streams.get();
                    if (next == null) {
                        return null;
                    }
                    current = next;
                    batch = current.readNext();
                }
                return batch;
            }

            @Override
            public void close() {
                current.close();
                current = () -> null;
            }
        };
    }

    /** Returns this stream with an action that runs after it is closed. */
    default BatchStream onClose(Runnable action) {
        BatchStream source = this;
        return new BatchStream() {
            @Override
            public @Nullable Batch readNext() {
                return source.readNext();
            }

            @Override
            public void close() {
                try {
                    source.close();
                } finally {
                    action.run();
                }
            }
        };
    }

    /** Passes the remaining batches to {@code consumer} and closes the stream. */
    default void forEach(Consumer<Batch> consumer) {
        try (BatchStream stream = this) {
            for (Batch batch = stream.readNext(); batch != null; batch = stream.readNext()) {
                consumer.accept(batch);
            }
        }
    }

    /** Returns the remaining batches and closes the stream. */
    default List<Batch> readAll() {
        List<Batch> batches = new ArrayList<>();
        forEach(batches::add);
        return batches;
    }
}
