package com.sonmar.archive;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Aborts a request with a body once it has made no progress for {@code timeout}. A socket's timeout bounds only its reads,
 * and a timeout for the whole request would fail every large upload on a slow link.
 */
record UploadTimeoutClient(SdkHttpClient delegate, Duration timeout) implements SdkHttpClient {
    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return request.contentStreamProvider()
                .<ExecutableHttpRequest>map(content -> new Upload(request, content))
                .orElseGet(() -> delegate.prepareRequest(request));
    }

    @Override
    public String clientName() {
        return delegate.clientName();
    }

    @Override
    public void close() {
        delegate.close();
    }

    private final class Upload implements ExecutableHttpRequest {
        private final ExecutableHttpRequest request;
        private volatile long progressNanos = System.nanoTime();
        private volatile boolean isTimedOut;

        Upload(HttpExecuteRequest original, ContentStreamProvider content) {
            request = delegate.prepareRequest(HttpExecuteRequest.builder()
                    .request(original.httpRequest())
                    .contentStreamProvider(() -> trackProgress(content.newStream()))
                    .build());
        }

        @Override
        public HttpExecuteResponse call() throws IOException {
            Thread watchdog = Thread.startVirtualThread(this::abortAfterTimeout);
            try {
                return request.call();
            } catch (IOException e) {
                if (isTimedOut) {
                    throw new SocketTimeoutException("the upload made no progress for " + timeout.toSeconds() + " s");
                }
                throw e;
            } finally {
                watchdog.interrupt();
            }
        }

        @Override
        public void abort() {
            request.abort();
        }

        /** The client reads the next part of the body when the socket has accepted the previous one. */
        private InputStream trackProgress(InputStream body) {
            return new FilterInputStream(body) {
                @Override
                public int read(byte[] buffer, int offset, int length) throws IOException {
                    progressNanos = System.nanoTime();
                    return in.read(buffer, offset, length);
                }
            };
        }

        private void abortAfterTimeout() {
            try {
                while (System.nanoTime() - progressNanos < timeout.toNanos()) {
                    Thread.sleep(timeout.minusNanos(System.nanoTime() - progressNanos));
                }
                isTimedOut = true;
                request.abort();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
