package com.sonmar.common.concurrent;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Blocking calls that report failure and interruption as {@link SonmarException}. Interruption means cancellation. */
public final class Futures {
    private Futures() {}

    public static <T> T getResult(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw toCancellation(e);
        } catch (ExecutionException e) {
            throw SonmarException.from(e);
        }
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw toCancellation(e);
        }
    }

    /** Restores the thread's interrupt status and returns the error to throw. */
    public static SonmarException toCancellation(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new SonmarException(SqlState.QUERY_CANCELED, "the operation was canceled", cause);
    }

    /** Throws SQLSTATE 57014 if the thread has been interrupted. */
    public static void checkInterrupted() {
        if (Thread.currentThread().isInterrupted()) {
            throw toCancellation(new InterruptedException());
        }
    }
}
