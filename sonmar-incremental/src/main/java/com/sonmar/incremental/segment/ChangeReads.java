package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.incremental.request.Positions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Extends a chain of change sets with reads that overlap in time, so that a request waits for one read, and not also for the one that was
 * running when it came. Each read has its own thread, so a canceled request does not waste the others' wait. Thread-safe.
 */
final class ChangeReads {
    /** Beyond this, waiting requests share the next read. */
    private static final int MAX_RUNNING_COUNT = 3;

    private final Supplier<Positions> chainEnd;
    private final Function<LogWindow, ChangeSet> reader;
    private final Predicate<ChangeSet> appender;
    private final AtomicReference<Positions> requestedEnd;
    /** Each starts where the previous one ends. */
    private final AtomicReference<List<Read>> running = new AtomicReference<>(List.of());

    private record Read(LogWindow window, CompletableFuture<Boolean> completion) {}

    /** {@code appender} returns false, and does nothing, unless the set starts at the chain's end. */
    ChangeReads(Supplier<Positions> chainEnd, Function<LogWindow, ChangeSet> reader, Predicate<ChangeSet> appender) {
        this.chainEnd = chainEnd;
        this.reader = reader;
        this.appender = appender;
        requestedEnd = new AtomicReference<>(chainEnd.get());
    }

    /**
     * Returns once the chain has reached {@code positions}. Throws the failure of a read that it has started.
     *
     * @param cut committed; such a read ends there or later, and so does not end before {@code positions}
     */
    void readUpTo(Positions positions, Positions cut) {
        while (!positions.isAtOrBefore(chainEnd.get())) {
            List<Read> reads = requireNonNull(running.get());
            Positions start =
                    reads.isEmpty() ? chainEnd.get() : reads.getLast().window.end();
            Positions end = requireNonNull(requestedEnd.accumulateAndGet(cut, Positions::max))
                    .max(start);
            if (positions.isAtOrBefore(start) || reads.size() == MAX_RUNNING_COUNT) {
                if (!reads.isEmpty()) {
                    awaitRead(reads.stream()
                            .filter(read -> positions.isAtOrBefore(read.window.end()))
                            .findFirst()
                            .orElseGet(reads::getFirst));
                }
                continue;
            }
            Read read = new Read(new LogWindow(start, end), new CompletableFuture<>());
            if (running.compareAndSet(
                    reads, Stream.concat(reads.stream(), Stream.of(read)).toList())) {
                Read previous = reads.isEmpty() ? null : reads.getLast();
                Futures.getResult(
                        read.completion.completeAsync(() -> runRead(read, previous), Thread::startVirtualThread));
            }
        }
    }

    private boolean runRead(Read read, @Nullable Read previous) {
        boolean isAppended = false;
        try {
            ChangeSet set = reader.apply(read.window);
            if (previous != null) {
                awaitRead(previous);
            }
            isAppended = appender.test(set);
            return isAppended;
        } finally {
            removeRead(read, isAppended);
        }
    }

    /** The reads after one that has failed cannot be appended either, so no new read may follow them. */
    private void removeRead(Read read, boolean isAppended) {
        running.updateAndGet(reads -> {
            int index = reads.indexOf(read);
            return index < 0
                    ? reads
                    : List.copyOf(isAppended ? reads.subList(index + 1, reads.size()) : reads.subList(0, index));
        });
    }

    private static void awaitRead(Read read) {
        Futures.getResult(read.completion.exceptionally(_ -> false));
    }
}
