package com.sonmar.node;

import com.sonmar.common.memory.MemoryAccount;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Counts the buffers and the stack of each HTTP request in {@code account}. The JDK's server closes the connection of a rejected request. */
record RequestMemoryExecutor(Executor delegate, MemoryAccount account, boolean usesTls) implements Executor {
    private static final int REQUEST_BYTES = 48 << 10;
    private static final int TLS_REQUEST_BYTES = 112 << 10;

    @Override
    public void execute(Runnable request) {
        int requestBytes = usesTls ? TLS_REQUEST_BYTES : REQUEST_BYTES;
        if (account.getUsedBytes() + requestBytes > account.getLimitBytes()) {
            throw new RejectedExecutionException(
                    "HTTP requests hold their limit of " + account.getLimitBytes() + " bytes");
        }
        account.addBytes(requestBytes);
        delegate.execute(() -> {
            try {
                request.run();
            } finally {
                account.addBytes(-requestBytes);
            }
        });
    }
}
