package com.sonmar.rpc;

import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the replies that a server is building or has not sent, in total and for each connection. Waiting connections are
 * served round-robin. A reservation holds no bytes while it waits, and one above a limit runs alone, so none can deadlock.
 * It is thread-safe.
 */
final class ReplyBudget {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    /** A connection that has sent no reply for this long is closed if another one waits for its bytes. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

    static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);

    /** Each connection has this much outside the limits, so that small replies do not wait for large ones. */
    static final long PRIVATE_BYTES = 256 << 10;

    /** Bounds the delay of the other replies on a connection. */
    private static final long MAX_CONNECTION_BYTES = 32 << 20;

    private final long maxBytes;
    private final long maxConnectionBytes;
    private final LongSupplier nanoClock;
    private final SequencedSet<Account> waitingAccounts = new LinkedHashSet<>();
    private final Set<Account> sendingAccounts = new LinkedHashSet<>();
    private long totalBytes;

    private record Waiter(
            Reservation reservation, long byteCount, long startNanos, CompletableFuture<@Nullable Void> result) {}

    ReplyBudget(long maxBytes, LongSupplier nanoClock) {
        this.maxBytes = maxBytes;
        maxConnectionBytes = Math.min(MAX_CONNECTION_BYTES, maxBytes / 4);
        this.nanoClock = nanoClock;
    }

    /** The reservations of one connection. */
    final class Account {
        private final Runnable connectionCloser;
        private final Deque<Waiter> waiters = new ArrayDeque<>();
        private long privateBytes;
        private long sharedBytes;
        private int unsentCount;
        private long progressNanos;

        private Account(Runnable connectionCloser) {
            this.connectionCloser = connectionCloser;
        }

        Reservation createReservation() {
            return new Reservation(this);
        }

        /** Fails the waiting reservations of a closed connection. */
        void cancelWaiters() {
            List<Waiter> canceled;
            synchronized (ReplyBudget.this) {
                canceled = List.copyOf(waiters);
                waiters.clear();
                waitingAccounts.remove(this);
            }
            canceled.forEach(waiter -> failWaiter(waiter, "the connection was closed"));
            grantWaiters();
        }
    }

    final class Reservation implements ReplyReservation {
        private final Account account;
        private long privateBytes;
        private long sharedBytes;
        private boolean isSending;

        private Reservation(Account account) {
            this.account = account;
        }

        @Override
        public CompletableFuture<@Nullable Void> reserveBytes(long byteCount) {
            CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
            synchronized (ReplyBudget.this) {
                if (byteCount <= privateBytes + sharedBytes) {
                    return CompletableFuture.completedFuture(null);
                }
                setBytes(0, 0);
                if (account.privateBytes + byteCount <= PRIVATE_BYTES) {
                    setBytes(byteCount, 0);
                    result.complete(null);
                } else {
                    account.waiters.add(new Waiter(this, byteCount, nanoClock.getAsLong(), result));
                    waitingAccounts.add(account);
                }
            }
            grantWaiters();
            return result;
        }

        /** Records that the reply now waits only for its receiver. */
        void markSending() {
            synchronized (ReplyBudget.this) {
                isSending = sharedBytes > 0;
                if (isSending && account.unsentCount++ == 0) {
                    account.progressNanos = nanoClock.getAsLong();
                    sendingAccounts.add(account);
                }
            }
        }

        void releaseBytes() {
            synchronized (ReplyBudget.this) {
                setBytes(0, 0);
                account.progressNanos = nanoClock.getAsLong();
                if (isSending && --account.unsentCount == 0) {
                    sendingAccounts.remove(account);
                }
                isSending = false;
            }
            grantWaiters();
        }

        private void setBytes(long newPrivateBytes, long newSharedBytes) {
            account.privateBytes += newPrivateBytes - privateBytes;
            account.sharedBytes += newSharedBytes - sharedBytes;
            totalBytes += newSharedBytes - sharedBytes;
            privateBytes = newPrivateBytes;
            sharedBytes = newSharedBytes;
        }
    }

    /** {@code connectionCloser} must make the connection's unsent replies fail, which releases them. */
    Account createAccount(Runnable connectionCloser) {
        return new Account(connectionCloser);
    }

    /** Applies {@link #STALL_TIMEOUT} and {@link #WAIT_TIMEOUT}. It is called every {@link #CHECK_INTERVAL}. */
    void checkTimeouts() {
        List<Account> stalledAccounts = new ArrayList<>();
        List<Waiter> expiredWaiters = new ArrayList<>();
        synchronized (this) {
            long nowNanos = nanoClock.getAsLong();
            if (findNextAccount() instanceof Account next && !isWithinLimit(next, totalBytes, maxBytes)) {
                sendingAccounts.stream()
                        .filter(account -> nowNanos - account.progressNanos >= STALL_TIMEOUT.toNanos())
                        .forEach(stalledAccounts::add);
            }
            for (Account account : waitingAccounts) {
                while (account.waiters.peek() instanceof Waiter waiter
                        && nowNanos - waiter.startNanos() >= WAIT_TIMEOUT.toNanos()) {
                    expiredWaiters.add(account.waiters.remove());
                }
            }
            waitingAccounts.removeIf(account -> account.waiters.isEmpty());
        }
        for (Account account : stalledAccounts) {
            account.cancelWaiters();
            account.connectionCloser.run();
        }
        expiredWaiters.forEach(waiter -> failWaiter(waiter, "timed out after " + WAIT_TIMEOUT.toMillis() + " ms"));
        grantWaiters();
    }

    private void grantWaiters() {
        while (grantNextWaiter() instanceof Waiter waiter) {
            waiter.result().complete(null);
        }
    }

    private synchronized @Nullable Waiter grantNextWaiter() {
        Account account = findNextAccount();
        if (account == null || !isWithinLimit(account, totalBytes, maxBytes)) {
            return null;
        }
        Waiter waiter = account.waiters.remove();
        waiter.reservation().setBytes(0, waiter.byteCount());
        waitingAccounts.remove(account);
        if (!account.waiters.isEmpty()) {
            waitingAccounts.add(account);
        }
        return waiter;
    }

    /** Returns the first waiting account that its own limit does not block. No other one overtakes it. */
    private @Nullable Account findNextAccount() {
        for (Account account : waitingAccounts) {
            if (isWithinLimit(account, account.sharedBytes, maxConnectionBytes)) {
                return account;
            }
        }
        return null;
    }

    /** Returns whether the first waiter of {@code account} can be added to {@code usedBytes}. */
    private static boolean isWithinLimit(Account account, long usedBytes, long limitBytes) {
        return usedBytes == 0 || usedBytes + account.waiters.element().byteCount() <= limitBytes;
    }

    private static void failWaiter(Waiter waiter, String reason) {
        waiter.result()
                .completeExceptionally(SqlState.CANNOT_CONNECT_NOW.toException(
                        "cannot reserve %d bytes for a reply while other replies are unsent: %s",
                        waiter.byteCount(), reason));
    }
}
