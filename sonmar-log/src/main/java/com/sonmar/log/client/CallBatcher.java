package com.sonmar.log.client;

import com.sonmar.log.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Combines the items that wait for one destination into one call. An item waits for the end of the loop's current tasks or, while
 * several calls are in flight, briefly for one of them. It is confined to the event loop.
 *
 * @param <D> a destination
 * @param <Q> an item
 * @param <R> the reply to an item
 */
final class CallBatcher<D, Q, R> {
    private static final int MAX_IN_FLIGHT_COUNT = 4;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** Bounds the time for which slow calls delay further items. */
    private static final Duration MAX_DELAY = Duration.ofMillis(2);

    private final EventLoop loop;
    private final BiFunction<D, List<Q>, CompletableFuture<List<R>>> sender;
    private final Map<D, Lane> lanes = new HashMap<>();

    private final class Batch {
        final List<Q> items = new ArrayList<>();
        final CompletableFuture<List<R>> replies = new CompletableFuture<>();
        long byteCount;
        EventLoop.Timer timer = () -> {};
    }

    /** {@code sender} makes one call, which returns a reply for each item. */
    CallBatcher(EventLoop loop, BiFunction<D, List<Q>, CompletableFuture<List<R>>> sender) {
        this.loop = loop;
        this.sender = sender;
    }

    CompletableFuture<R> submitItem(D destination, Q item, int byteCount) {
        // A large item would delay the others of its call.
        return byteCount >= MAX_BATCH_BYTES / 2
                ? sendAlone(destination, item)
                : lanes.computeIfAbsent(destination, Lane::new).addItem(item, byteCount);
    }

    CompletableFuture<R> sendAlone(D destination, Q item) {
        return sender.apply(destination, List.of(item)).thenApply(List::getFirst);
    }

    private final class Lane {
        private final D destination;
        private @Nullable Batch openBatch;
        private int inFlightCount;

        Lane(D destination) {
            this.destination = destination;
        }

        CompletableFuture<R> addItem(Q item, int byteCount) {
            Batch batch = openBatch == null ? startBatch() : openBatch;
            int index = batch.items.size();
            batch.items.add(item);
            batch.byteCount += byteCount;
            if (batch.byteCount >= MAX_BATCH_BYTES) {
                sendBatch(batch);
            }
            return batch.replies.thenApply(replies -> replies.get(index));
        }

        private Batch startBatch() {
            Batch batch = new Batch();
            openBatch = batch;
            if (inFlightCount < MAX_IN_FLIGHT_COUNT) {
                loop.execute(() -> sendBatch(batch));
            } else {
                batch.timer = loop.schedule(MAX_DELAY, () -> sendBatch(batch));
            }
            return batch;
        }

        private void sendBatch(Batch batch) {
            if (batch != openBatch) {
                return;
            }
            openBatch = null;
            batch.timer.cancel();
            inFlightCount++;
            loop.handleResult(
                    sender.apply(destination, batch.items),
                    replies -> {
                        finishCall();
                        batch.replies.complete(replies);
                    },
                    failure -> {
                        finishCall();
                        batch.replies.completeExceptionally(failure);
                    });
        }

        private void finishCall() {
            inFlightCount--;
            if (openBatch != null) {
                sendBatch(openBatch);
            } else if (inFlightCount == 0) {
                lanes.remove(destination);
            }
        }
    }
}
