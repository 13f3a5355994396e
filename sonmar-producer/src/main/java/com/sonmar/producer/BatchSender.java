package com.sonmar.producer;

import com.sonmar.producer.DeliveryException.Outcome;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Posts one batch at a time, and retries it on the next gateway under the same idempotency key. */
final class BatchSender {
    private static final long MAX_BACKOFF_MILLIS = 2000;
    private static final long MIN_OVERLOAD_BACKOFF_MILLIS = 1000;

    /** With SQLSTATE class 53 the cluster lacks a resource, and has written nothing. */
    private static final String OVERLOAD_ERROR_PREFIX = "{\"error\":{\"code\":\"53";

    /** Gateways recognize such a key also after the table was replaced. */
    private static final String UNIQUE_KEY_PREFIX = "sonmar-unique:";

    private final HttpClient client;
    private final List<HttpRequest.Builder> requestTemplates = new ArrayList<>();
    private final Duration deliveryTimeout;
    private int gatewayIndex;

    BatchSender(List<URI> gateways, String table, ProducerOptions options) {
        if (gateways.isEmpty()) {
            throw new IllegalArgumentException("gateways is empty");
        }
        String path =
                "/v1/tables/" + URLEncoder.encode(table, StandardCharsets.UTF_8).replace("+", "%20") + "/events";
        for (URI gateway : gateways) {
            HttpRequest.Builder request = HttpRequest.newBuilder(gateway.resolve(path))
                    .timeout(options.requestTimeout)
                    .header("Content-Type", "application/x-ndjson");
            requestTemplates.add(
                    options.authorization == null ? request : request.header("Authorization", options.authorization));
        }
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        client = (options.tlsContext == null ? builder : builder.sslContext(options.tlsContext)).build();
        deliveryTimeout = options.deliveryTimeout;
        gatewayIndex = ThreadLocalRandom.current().nextInt(gateways.size());
    }

    /** Returns once {@code body} is acknowledged, or throws a {@link DeliveryException}. */
    void sendBatch(byte[] body) throws InterruptedException {
        postBody(body, UNIQUE_KEY_PREFIX + UUID.randomUUID(), System.nanoTime());
    }

    private void postBody(byte[] body, String key, long startNanos) throws InterruptedException {
        boolean mayBeWritten = false;
        for (long backoffMillis = 10; ; backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
            HttpRequest request = requestTemplates
                    .get(gatewayIndex)
                    .copy()
                    .header("Idempotency-Key", key)
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                    .build();
            String failure;
            try {
                HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
                int status = response.statusCode();
                if (status == HttpURLConnection.HTTP_OK) {
                    return;
                }
                failure = request.uri() + " returned status " + status + ": " + response.body();
                if (status == HttpURLConnection.HTTP_CONFLICT) {
                    // A release without atomic commits has stored a part of the batch, which no retry completes.
                    throw new DeliveryException(Outcome.UNKNOWN, failure);
                }
                if (status < HttpURLConnection.HTTP_INTERNAL_ERROR
                        && status != HttpURLConnection.HTTP_CLIENT_TIMEOUT
                        && status != 429) {
                    // A refusal says nothing about an earlier attempt, which may have met another table definition or
                    // privilege.
                    Outcome outcome = classifyRefusal(status);
                    boolean isUnwritten = !mayBeWritten
                            || (outcome == Outcome.INVALID && body.length > 0 && tryFenceKey(key, startNanos));
                    throw new DeliveryException(isUnwritten ? outcome : Outcome.UNKNOWN, failure);
                }
                if (response.body().startsWith(OVERLOAD_ERROR_PREFIX)) {
                    backoffMillis = Math.max(backoffMillis, MIN_OVERLOAD_BACKOFF_MILLIS);
                } else {
                    mayBeWritten |= status >= HttpURLConnection.HTTP_INTERNAL_ERROR;
                }
            } catch (IOException e) {
                failure = request.uri() + " failed: " + e;
                mayBeWritten |= !(e instanceof ConnectException);
            }
            if (System.nanoTime() - startNanos > deliveryTimeout.toNanos()) {
                throw new DeliveryException(
                        mayBeWritten ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN,
                        "no acknowledgement within " + deliveryTimeout + "; " + failure);
            }
            gatewayIndex = (gatewayIndex + 1) % requestTemplates.size();
            Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
        }
    }

    /** Uses up {@code key} with an empty batch. That fails if an earlier attempt may have written, and otherwise none can any more. */
    private boolean tryFenceKey(String key, long startNanos) throws InterruptedException {
        try {
            postBody(new byte[0], key, startNanos);
            return true;
        } catch (DeliveryException e) {
            return false;
        }
    }

    private static Outcome classifyRefusal(int status) {
        return status == HttpURLConnection.HTTP_BAD_REQUEST || status == HttpURLConnection.HTTP_ENTITY_TOO_LARGE
                ? Outcome.INVALID
                : Outcome.NOT_WRITTEN;
    }
}
