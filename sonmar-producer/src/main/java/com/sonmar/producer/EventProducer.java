package com.sonmar.producer;

import com.sonmar.producer.DeliveryException.Outcome;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Sends JSON events to one table, in order and at most once each. Thread-safe.
 *
 * <p>One batch is in flight, and events that arrive meanwhile form the next. An invalid event fails alone. Any other failure also
 * fails all later events, which could otherwise be written before it; the application then creates a new producer.
 */
public final class EventProducer implements AutoCloseable {
    private final BatchSender sender;
    private final int batchBytes;
    private final int bufferBytes;
    private final Thread thread = new Thread(this::sendBatches, "sonmar-producer");
    private final Deque<Event> queue = new ArrayDeque<>();
    private long acceptedBytes;
    private long completedBytes;
    private boolean isClosed;
    private volatile @Nullable DeliveryException fatalFailure;
    private final AtomicReference<@Nullable DeliveryException> unreportedFailure = new AtomicReference<>();

    private record Event(byte[] json, CompletableFuture<@Nullable Void> result) {
        /** Includes the line feed. */
        int getSize() {
            return json.length + 1;
        }
    }

    /** {@code gateways} are base URIs such as {@code http://127.0.0.1:5434}. */
    public EventProducer(List<URI> gateways, String table, ProducerOptions options) {
        sender = new BatchSender(gateways, table, options);
        batchBytes = options.batchBytes;
        bufferBytes = options.bufferBytes;
        thread.setDaemon(true);
        thread.start();
    }

    /**
     * Queues one JSON object, and blocks while the buffer is full. The result completes when the event is acknowledged, or fails with a
     * {@link DeliveryException}. Its callbacks run on the producer's thread, so they must not block or call the producer.
     */
    public CompletableFuture<@Nullable Void> sendEvent(String json) throws InterruptedException {
        String object = json.strip();
        if (!object.startsWith("{") || !object.endsWith("}")) {
            throw new IllegalArgumentException("the event is not a JSON object: %.100s".formatted(json));
        }
        if (object.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            DeliveryException failure = new DeliveryException(
                    Outcome.INVALID,
                    "the event has an unpaired surrogate, which UTF-8 cannot encode: %.100s".formatted(json));
            unreportedFailure.compareAndSet(null, failure);
            return CompletableFuture.failedFuture(failure);
        }
        Event event = new Event(object.getBytes(StandardCharsets.UTF_8), new CompletableFuture<>());
        synchronized (this) {
            while (acceptedBytes - completedBytes >= bufferBytes) {
                wait();
            }
            if (isClosed || fatalFailure != null) {
                throw new IllegalStateException("the producer is closed or has failed", fatalFailure);
            }
            queue.add(event);
            acceptedBytes += event.getSize();
            if (queue.size() == 1) {
                notifyAll();
            }
        }
        return event.result();
    }

    /** Waits for the results of all earlier events, and throws the first {@link DeliveryException} since the previous call. */
    public synchronized void flushEvents() throws InterruptedException {
        long targetBytes = acceptedBytes;
        while (completedBytes < targetBytes) {
            wait();
        }
        DeliveryException failure = unreportedFailure.getAndSet(null);
        if (failure != null) {
            throw Objects.requireNonNullElse(fatalFailure, failure);
        }
    }

    /** Refuses further events, and then acts like {@link #flushEvents}. */
    @Override
    public synchronized void close() throws InterruptedException {
        isClosed = true;
        notifyAll();
        flushEvents();
    }

    private void sendBatches() {
        for (List<Event> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
            deliverEvents(batch);
            synchronized (this) {
                completedBytes += getSize(batch);
                notifyAll();
            }
        }
    }

    /** Returns no events once the producer is closed and its queue is empty. */
    private synchronized List<Event> takeBatch() {
        while (queue.isEmpty() && !isClosed) {
            try {
                wait();
            } catch (InterruptedException e) {
                isClosed = true;
            }
        }
        List<Event> batch = new ArrayList<>();
        for (long byteCount = 0; byteCount < batchBytes && !queue.isEmpty(); ) {
            byteCount += queue.element().getSize();
            batch.add(queue.remove());
        }
        return batch;
    }

    /** The gateway writes none of a batch that has an invalid event, so it is bisected until that event is alone. */
    private void deliverEvents(List<Event> events) {
        DeliveryException failure = postEvents(events);
        if (failure == null) {
            events.forEach(event -> event.result().complete(null));
        } else if (failure.getOutcome() == Outcome.INVALID && events.size() > 1) {
            deliverEvents(events.subList(0, events.size() / 2));
            deliverEvents(events.subList(events.size() / 2, events.size()));
        } else {
            if (failure.getOutcome() != Outcome.INVALID && fatalFailure == null) {
                fatalFailure = failure;
            }
            unreportedFailure.compareAndSet(null, failure);
            events.forEach(event -> event.result().completeExceptionally(failure));
        }
    }

    private @Nullable DeliveryException postEvents(List<Event> events) {
        if (fatalFailure != null) {
            return new DeliveryException(Outcome.NOT_WRITTEN, "an earlier batch failed: " + fatalFailure.getMessage());
        }
        try {
            ByteBuffer body = ByteBuffer.allocate(getSize(events));
            events.forEach(event -> body.put(event.json()).put((byte) '\n'));
            sender.sendBatch(body.array());
            return null;
        } catch (DeliveryException e) {
            return e;
        } catch (InterruptedException | RuntimeException e) {
            return new DeliveryException(Outcome.UNKNOWN, "the producer's thread failed: " + e);
        }
    }

    private static int getSize(List<Event> events) {
        return events.stream().mapToInt(Event::getSize).sum();
    }
}
