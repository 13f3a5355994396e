package com.sonmar.dispatch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The workers as one node sees them: the membership, less those that recently failed to reply. */
final class WorkerDirectory {
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PAUSE_TIMEOUT = Duration.ofMillis(300);
    private static final Duration MEMBERSHIP_POLL_INTERVAL = Duration.ofMillis(100);

    private final Membership membership;
    private final int shardCount;
    private final Settings settings;
    private final Duration timeout;
    private final WorkerStatuses statuses;
    private final WorkerPings pings;
    private volatile @Nullable WorkerAssignment assignment;
    private final SuspectedWorkers suspects;
    private final Cache<Member, AtomicLong> replyNanosByWorker = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    /** {@code probe} completes with whether the worker has replied. */
    WorkerDirectory(
            Membership membership,
            int shardCount,
            Settings settings,
            Function<Member, CompletableFuture<Boolean>> probe,
            WorkerStatuses statuses) {
        this.statuses = statuses;
        suspects = new SuspectedWorkers(
                PROBE_INTERVAL, worker -> probe.apply(worker).join());
        pings = new WorkerPings(
                worker -> probe.apply(worker).thenAccept(hasReplied -> {
                    if (hasReplied) {
                        recordReply(worker);
                    }
                }),
                System::nanoTime);
        this.membership = membership;
        this.shardCount = shardCount;
        this.settings = settings;
        timeout = settings.get(DispatchSettings.RETRY_TIMEOUT);
        // Only the first read of a role needs the metadata, which may be unavailable at the first scan.
        List.of(Role.WORKER, Role.SCANNER).forEach(membership::getMembers);
    }

    /** Waits until at least one worker is registered. */
    WorkerAssignment getAssignment() {
        long startNanos = System.nanoTime();
        List<Member> workers = membership.getMembers(Role.WORKER);
        while (workers.isEmpty()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw SqlState.SYSTEM_ERROR.toException("no worker has been registered for %d ms", timeout.toMillis());
            }
            Futures.sleep(MEMBERSHIP_POLL_INTERVAL);
            workers = membership.getMembers(Role.WORKER);
        }
        WorkerAssignment current = assignment;
        Map<Member, WorkerStatuses.Report> reports = statuses.getReports(
                current != null && current.hasWorkers(workers)
                        ? current.getPlannedWorkers()
                        : WorkerAssignment.listPlannedWorkers(workers, settings));
        if (current == null || !current.hasWorkers(workers) || !current.hasReports(reports)) {
            current = new WorkerAssignment(workers, reports, this::isResponsive, shardCount, settings);
            assignment = current;
        }
        return current;
    }

    List<Member> getScanners() {
        return membership.getMembers(Role.SCANNER);
    }

    boolean isAvailable(Member worker) {
        return !suspects.containsWorker(worker);
    }

    /** Returns whether {@code worker} answers no call at all. Call it repeatedly: the first call only sends a ping. */
    boolean isSilent(Member worker) {
        return !hasRepliedWithin(worker, WorkerPings.TIMEOUT) && pings.isOverdue(worker);
    }

    /** Returns false long before a call to a paused or starved worker times out. A busy one replies promptly to polls, and keeps its work. */
    private boolean isResponsive(Member worker) {
        return !statuses.isSlow(worker)
                && (!statuses.isOverdue(worker, PAUSE_TIMEOUT) || hasRepliedWithin(worker, PAUSE_TIMEOUT));
    }

    void recordFailure(Member worker) {
        suspects.addWorker(worker);
    }

    /** A worker that accepts no connection is not merely slow. */
    void recordRefusal(Member worker) {
        replyNanosByWorker.invalidate(worker);
    }

    void recordReply(Member worker) {
        long nowNanos = System.nanoTime();
        replyNanosByWorker.get(worker, _ -> new AtomicLong(nowNanos)).set(nowNanos);
    }

    boolean hasRepliedWithin(Member worker, Duration period) {
        return replyNanosByWorker.getIfPresent(worker) instanceof AtomicLong replyNanos
                && System.nanoTime() - replyNanos.get() < Math.min(period.toNanos(), SILENCE_TIMEOUT.toNanos());
    }

    boolean hasRepliedSince(Member worker, long startNanos) {
        return replyNanosByWorker.getIfPresent(worker) instanceof AtomicLong replyNanos
                && replyNanos.get() - startNanos > 0;
    }

    /** Returns whether the worker is available, or only slow. Moving its cache would cost more than waiting for it. */
    boolean isAlive(Member worker) {
        return isAvailable(worker) || hasRepliedWithin(worker, SILENCE_TIMEOUT);
    }
}
