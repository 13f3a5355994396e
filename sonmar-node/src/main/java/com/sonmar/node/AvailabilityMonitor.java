package com.sonmar.node;

import com.google.common.hash.Hashing;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.TaskLease;
import com.sonmar.metadata.TaskLeases;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node out of the membership, which assigns its work, while it fails a check that another member of its role passes.
 * A node holds a lease while it passes. An outage that all members share moves no work.
 */
final class AvailabilityMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AvailabilityMonitor.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);

    /** Longer than the others take to notice a shared outage, which is one interval and one timeout. */
    private static final Duration SUSPENSION_DELAY = Duration.ofSeconds(15);

    private final NodeContext context;
    private final RoleService service;
    private final Consumer<Boolean> setSuspended;
    private final Thread thread =
            Thread.ofVirtual().name("availability-monitor").unstarted(this::runChecks);
    private @Nullable TaskLease lease;

    /** When this node last passed its check, or no other member did. */
    private long equalNanos = System.nanoTime();

    private boolean isSuspended;
    private volatile boolean isAvailable = true;

    /** @param setSuspended removes this node from the membership, or adds it again */
    AvailabilityMonitor(NodeContext context, RoleService service, Consumer<Boolean> setSuspended) {
        this.context = context;
        this.service = service;
        this.setSuspended = setSuspended;
    }

    void startChecks() {
        thread.start();
    }

    /** Returns false while the node is suspended or does not reach the metadata nodes. */
    boolean isAvailable() {
        return isAvailable;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void runChecks() {
        try {
            while (true) {
                Thread.sleep(CHECK_INTERVAL);
                try {
                    updateSuspension();
                    isAvailable = !isSuspended;
                } catch (RuntimeException | Error e) {
                    LOG.warn(
                            "Cannot update the availability of {}: {}",
                            context.self().name(),
                            e.toString());
                    isAvailable = false;
                }
            }
        } catch (InterruptedException e) {
            LOG.debug("Stopped monitoring the availability");
        }
    }

    private void updateSuspension() throws InterruptedException {
        Member self = context.self();
        TaskLeases leases = context.metadata().getTaskLeases();
        List<Member> others = context.metadata().getMembership().getMembers(self.role()).stream()
                .filter(member -> !member.name().equals(self.name()))
                .toList();
        String failure = others.isEmpty() ? null : findFailure();
        boolean isLeased =
                leases.findHolder(getTaskName(self)).filter(self::equals).isPresent();
        if (failure == null && !isLeased) {
            lease = leases.tryAcquire(getTaskName(self)).orElse(null);
        } else if (failure != null && lease != null) {
            lease.close();
            lease = null;
        }
        boolean isWorseThanOthers = failure != null
                && others.stream()
                        .anyMatch(other -> leases.findHolder(getTaskName(other)).isPresent());
        if (!isWorseThanOthers) {
            equalNanos = System.nanoTime();
        }
        boolean shouldSuspend = System.nanoTime() - equalNanos > SUSPENSION_DELAY.toNanos() && isWorseThanOthers;
        if (shouldSuspend != isSuspended) {
            LOG.warn("{} {}", self.name(), shouldSuspend ? "gives up its work: " + failure : "takes work again");
            isSuspended = shouldSuspend;
            setSuspended.accept(shouldSuspend);
        }
    }

    /** Returns why this node cannot do its work, or null. */
    private @Nullable String findFailure() throws InterruptedException {
        FutureTask<Boolean> check = new FutureTask<>(
                () -> {
                    service.checkDependencies();
                    ReachabilityProbe.checkReachable(context);
                },
                true);
        Thread.startVirtualThread(check);
        try {
            check.get(CHECK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            return null;
        } catch (ExecutionException e) {
            return String.valueOf(e.getCause());
        } catch (TimeoutException e) {
            return "the nodes that it depends on did not reply within " + CHECK_TIMEOUT.toSeconds() + " s";
        } finally {
            check.cancel(true);
        }
    }

    private static String getTaskName(Member member) {
        return "available-" + Hashing.sha256().hashString(member.name(), StandardCharsets.UTF_8);
    }
}
