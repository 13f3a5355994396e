package com.sonmar.gateway.http;

import com.sonmar.common.error.SonmarException;
import com.sonmar.pgwire.ConnectionCanceler;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;

/** Applies {@code statement_timeout} to a request, by interrupting the thread that created it. Close it before the reply is sent. */
final class RequestTimeout implements AutoCloseable {
    private final ConnectionCanceler canceler = new ConnectionCanceler(ForkJoinPool.commonPool());

    /** A zero {@code timeout} means none. */
    RequestTimeout(Duration timeout) {
        canceler.startOperation(timeout);
    }

    void throwIfExpired() {
        canceler.throwIfCanceled();
    }

    /** Returns {@code error}, with the timeout as its message if that caused it. */
    SonmarException explainError(SonmarException error) {
        return canceler.explainError(error);
    }

    /** Returns {@code body} with reads that are not interrupted, which would close the connection. */
    InputStream guardBody(InputStream body) {
        return new FilterInputStream(body) {
            @Override
            public int read() throws IOException {
                byte[] single = readNBytes(1);
                return single.length == 0 ? -1 : Byte.toUnsignedInt(single[0]);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                throwIfExpired();
                canceler.enterSocketCall();
                try {
                    return in.read(target, offset, length);
                } finally {
                    canceler.exitSocketCall();
                }
            }
        };
    }

    @Override
    public void close() {
        canceler.endOperation();
    }
}
