package com.sonmar.node;

import com.sonmar.common.memory.MemoryAccount;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Counts the buffers and the stack of each HTTP request in an account. A request's path is unknown when it starts, so the last
 * eighth of the account is for overflow requests, which are answered only if they are for monitoring. No client can keep that part:
 * once half of it is in use, each new overflow request interrupts the oldest one, which closes its connection.
 */
final class RequestMemoryExecutor implements Executor {
    private static final int REQUEST_BYTES = 48 << 10;
    private static final int TLS_REQUEST_BYTES = 112 << 10;
    private static final ScopedValue<Runnable> EVICTION_CANCELER = ScopedValue.newInstance();

    private final Executor delegate;
    private final MemoryAccount account;
    private final int requestBytes;
    private final long overflowBytes;
    /** In order of their start. */
    private final SequencedSet<Thread> evictableThreads = new LinkedHashSet<>();

    RequestMemoryExecutor(Executor delegate, MemoryAccount account, boolean usesTls) {
        this.delegate = delegate;
        this.account = account;
        requestBytes = usesTls ? TLS_REQUEST_BYTES : REQUEST_BYTES;
        overflowBytes = account.getLimitBytes() / 8;
    }

    static boolean isOverflowRequest() {
        return EVICTION_CANCELER.isBound();
    }

    /** Ensures that the current request is not interrupted from now on. */
    static void cancelEviction() {
        if (isOverflowRequest()) {
            EVICTION_CANCELER.get().run();
        }
    }

    /** The JDK's server closes the connection of a rejected request, which only a burst that outruns the evictions causes. */
    @Override
    public void execute(Runnable request) {
        long freeBytes = account.getLimitBytes() - account.getUsedBytes() - requestBytes;
        if (freeBytes < 0) {
            throw new RejectedExecutionException(
                    "HTTP requests hold their limit of " + account.getLimitBytes() + " bytes");
        }
        account.addBytes(requestBytes);
        delegate.execute(() -> {
            try {
                if (freeBytes < overflowBytes) {
                    runOverflowRequest(request);
                } else {
                    request.run();
                }
            } finally {
                account.addBytes(-requestBytes);
            }
        });
    }

    private void runOverflowRequest(Runnable request) {
        addEvictableThread();
        try {
            ScopedValue.where(EVICTION_CANCELER, this::removeEvictableThread).run(request);
        } finally {
            removeEvictableThread();
        }
    }

    private synchronized void addEvictableThread() {
        if ((long) evictableThreads.size() * requestBytes > overflowBytes / 2) {
            evictableThreads.removeFirst().interrupt();
        }
        evictableThreads.add(Thread.currentThread());
    }

    private synchronized void removeEvictableThread() {
        evictableThreads.remove(Thread.currentThread());
        Thread.interrupted();
    }
}
