package com.sonmar.dispatch;

import com.google.common.collect.Maps;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.metadata.Member;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last {@link WorkerStatus} of each serving worker, polled for as long as this node assigns work. Thread-safe. */
final class WorkerStatuses {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Statuses of this age may name a worker that has released its shards, so their users wait for new ones. */
    private static final Duration MAX_AGE = Duration.ofSeconds(2);

    private static final Duration MAX_WAIT = Duration.ofMillis(200);

    /** A poll is answered on an I/O thread, so a later reply means that the process was not running. */
    private static final Duration LATE_REPLY_DELAY = Duration.ofMillis(20);

    /** Of the last {@link Byte#SIZE} polls. A few garbage collections do not reach it. */
    private static final int MIN_LATE_REPLY_COUNT = 5;

    private final Function<Member, CompletableFuture<WorkerStatus>> poller;
    private final LongSupplier nanoClock;
    private final Map<Member, CompletableFuture<?>> pollsByWorker = new HashMap<>();
    private final Map<Member, Long> unansweredSinceNanos = new ConcurrentHashMap<>();

    /** One bit for each recent poll, set if its reply was late. */
    private final Map<Member, Integer> lateRepliesByWorker = new HashMap<>();

    private volatile Set<Member> slowWorkers = Set.of();
    private volatile Map<Member, Report> reports = Map.of();
    private volatile long lastPollNanos;
    private volatile CompletableFuture<?> update = CompletableFuture.completedFuture(true);

    /** @param gainNanos when the worker was first seen to hold something */
    record Report(WorkerStatus status, long gainNanos) {}

    WorkerStatuses(Function<Member, CompletableFuture<WorkerStatus>> poller, LongSupplier nanoClock) {
        this.poller = poller;
        this.nanoClock = nanoClock;
        lastPollNanos = nanoClock.getAsLong() - MAX_AGE.toNanos();
    }

    /**
     * Returns the workers that hold something, as the same object until that changes. A worker that has left {@code members}, as in a
     * drain, stays until it holds nothing or fails to reply.
     */
    Map<Member, Report> getReports(List<Member> members) {
        if (nanoClock.getAsLong() - lastPollNanos >= POLL_INTERVAL.toNanos()) {
            pollWorkers(members);
        }
        Futures.getResult(update);
        return reports;
    }

    /** Returns whether {@code worker} has left a poll unanswered for {@code timeout}. */
    boolean isOverdue(Member worker, Duration timeout) {
        return unansweredSinceNanos.get(worker) instanceof Long sinceNanos
                && nanoClock.getAsLong() - sinceNanos > timeout.toNanos();
    }

    /**
     * Returns whether most replies of {@code worker} have been late while none of another worker was, so that neither this node nor
     * the whole cluster is the cause. That lasts until {@code worker} has no recent late reply, or the others have as many.
     */
    boolean isSlow(Member worker) {
        return slowWorkers.contains(worker);
    }

    private synchronized void recordLatency(Member worker, long latencyNanos) {
        int lateBit = latencyNanos > LATE_REPLY_DELAY.toNanos() ? 1 : 0;
        lateRepliesByWorker.merge(worker, lateBit, (bits, _) -> Byte.toUnsignedInt((byte) (bits << 1 | lateBit)));
        Map<Member, Integer> lateCounts = Maps.transformValues(lateRepliesByWorker, Integer::bitCount);
        int minCount = Collections.min(lateCounts.values());
        slowWorkers = Set.copyOf(Maps.filterEntries(
                        lateCounts,
                        entry -> isSlow(entry.getKey())
                                ? entry.getValue() > minCount
                                : entry.getValue() >= MIN_LATE_REPLY_COUNT && minCount == 0)
                .keySet());
    }

    private synchronized void pollWorkers(List<Member> members) {
        long ageNanos = nanoClock.getAsLong() - lastPollNanos;
        if (ageNanos < POLL_INTERVAL.toNanos()) {
            return;
        }
        pollsByWorker.values().removeIf(Future::isDone);
        List<Member> workers =
                Stream.concat(members.stream(), reports.keySet().stream()).toList();
        unansweredSinceNanos.keySet().retainAll(workers);
        lateRepliesByWorker.keySet().retainAll(workers);
        workers.forEach(
                worker -> pollsByWorker.computeIfAbsent(worker, _ -> startPoll(worker, members.contains(worker))));
        if (ageNanos >= MAX_AGE.toNanos()) {
            update = CompletableFuture.allOf(pollsByWorker.values().toArray(CompletableFuture[]::new))
                    .handle((_, _) -> true)
                    .completeOnTimeout(false, MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        }
        lastPollNanos = nanoClock.getAsLong();
    }

    private CompletableFuture<?> startPoll(Member worker, boolean isMember) {
        long startNanos = nanoClock.getAsLong();
        unansweredSinceNanos.putIfAbsent(worker, startNanos);
        return poller.apply(worker).whenComplete((status, failure) -> {
            if (failure == null) {
                unansweredSinceNanos.remove(worker);
                recordLatency(worker, nanoClock.getAsLong() - startNanos);
                recordStatus(worker, status.incarnation() == worker.incarnation() ? status : null);
            } else if (!isMember) {
                recordStatus(worker, null);
            }
        });
    }

    private synchronized void recordStatus(Member worker, @Nullable WorkerStatus status) {
        Report previous = reports.get(worker);
        Map<Member, Report> changed = new LinkedHashMap<>(reports);
        if (status == null || status.isEmpty()) {
            changed.remove(worker);
        } else {
            changed.put(worker, new Report(status, previous == null ? nanoClock.getAsLong() : previous.gainNanos));
        }
        if (!changed.equals(reports)) {
            reports = changed;
        }
    }
}
