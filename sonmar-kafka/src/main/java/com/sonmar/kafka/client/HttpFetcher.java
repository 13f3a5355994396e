package com.sonmar.kafka.client;

import com.sonmar.common.concurrent.Futures;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends one GET request with a bounded duration and reply. */
public final class HttpFetcher {
    private static final int MAX_RESPONSE_BYTES = 4 << 20;

    private HttpFetcher() {}

    /**
     * @param authorization the value of that HTTP header
     * @throws IOException with only the class of the failure as its message, since the client's errors can quote the header
     */
    public static HttpResponse<byte[]> fetchResponse(String url, @Nullable String authorization, Duration timeout)
            throws IOException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url));
            if (authorization != null) {
                request.header("Authorization", authorization);
            }
            try {
                return client.sendAsync(
                                request.build(),
                                HttpResponse.BodyHandlers.limiting(
                                        HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES))
                        .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            } finally {
                client.shutdownNow();
            }
        } catch (ExecutionException e) {
            throw new IOException(
                    e.getCause() instanceof Throwable cause ? cause.getClass().getSimpleName() : "no reply");
        } catch (TimeoutException | IllegalArgumentException e) {
            throw new IOException(e.getClass().getSimpleName());
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
    }
}
