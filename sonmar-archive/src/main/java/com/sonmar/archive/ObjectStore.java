package com.sonmar.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * Immutable objects in S3, named by locations of the form {@code s3://bucket/key}. Methods block and are thread-safe.
 * Every request is idempotent and is retried; a missing object gives SQLSTATE 58P01, a truncated one XX001, and any other failure 58030.
 */
public final class ObjectStore implements AutoCloseable {
    private static final int DELETE_PARALLELISM = 32;
    private static final long MAX_BACKOFF_MILLIS = 1000;
    private static final int MAX_CONNECTION_COUNT = 256;
    private static final int MIN_CONNECTIONS_PER_ENDPOINT = 32;
    private static final String PROBE_KEY = "probe";
    private static final int NOT_FOUND = 404;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final Set<Integer> TRANSIENT_CLIENT_STATUSES = Set.of(408, 409, 429);

    private final List<S3Endpoint> endpoints;
    private final String bucket;
    private final String rootLocation;
    private final Duration requestTimeout;
    private final UploadOptions uploadOptions;

    public ObjectStore(Settings settings) {
        List<URI> urls = settings.get(ArchiveSettings.ENDPOINTS);
        if (urls.isEmpty()) {
            throw SqlState.CONFIG_FILE_ERROR.toException("the setting %s is empty", ArchiveSettings.ENDPOINTS.key());
        }
        uploadOptions = UploadOptions.readSettings(settings);
        // Requests accumulate on a slow endpoint, and each further connection costs it a TLS handshake.
        int connectionCount = Math.max(MIN_CONNECTIONS_PER_ENDPOINT, MAX_CONNECTION_COUNT / urls.size());
        endpoints = urls.stream()
                .map(url -> new S3Endpoint(url, connectionCount, settings))
                .toList();
        bucket = settings.get(ArchiveSettings.BUCKET);
        rootLocation = "s3://" + bucket + "/";
        requestTimeout = settings.get(ArchiveSettings.REQUEST_TIMEOUT);
    }

    public String toLocation(String key) {
        return rootLocation + key;
    }

    public void write(String location, byte[] bytes) {
        PutObjectRequest request = uploadOptions.createRequest(bucket, toKey(location), bytes);
        send(
                "write",
                location,
                () -> getEndpoint(location)
                        .getClient()
                        .putObject(
                                request,
                                RequestBody.fromContentProvider(
                                        () -> new ByteArrayInputStream(bytes),
                                        bytes.length,
                                        "application/octet-stream")));
    }

    public byte[] read(String location) {
        return send("read", location, () -> {
            try (S3Endpoint.Body body = getEndpoint(location).openObject(toKey(location), null)) {
                return readBytes(body.stream(), Math.toIntExact(body.length()));
            }
        });
    }

    public Optional<byte[]> readIfExists(String location) {
        try {
            return Optional.of(read(location));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.UNDEFINED_FILE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Returns whether an object exists. It must not be empty. */
    public boolean hasObject(String location) {
        try {
            readRange(location, 0, 1);
            return true;
        } catch (SonmarException e) {
            if (e.getState() != SqlState.UNDEFINED_FILE) {
                throw e;
            }
            return false;
        }
    }

    /** Reads {@code length} bytes from {@code offset}, all of which the object must have. */
    public byte[] readRange(String location, long offset, int length) {
        return readRange(location, offset, length, body -> readBytes(body, length));
    }

    /** Passes the range to {@code reader}, once for each attempt. */
    <T> T readRange(String location, long offset, int length, BodyReader<T> reader) {
        return send("read", location, () -> {
            try (S3Endpoint.Body body = getEndpoint(location)
                    .openObject(toKey(location), "bytes=" + offset + "-" + (offset + length - 1))) {
                if (body.length() != length) {
                    throw SqlState.DATA_CORRUPTED.toException(
                            "object %s has %d bytes at offset %d, but %d were expected",
                            location, body.length(), offset, length);
                }
                return reader.readBody(body.stream());
            }
        });
    }

    /** Deletes an object if it exists. */
    public void delete(String location) {
        send(
                "delete",
                location,
                () -> getEndpoint(location)
                        .getClient()
                        .deleteObject(request -> request.bucket(bucket).key(toKey(location))));
    }

    /** Deletes the objects whose locations start with {@code prefix} and match {@code filter}. */
    public void deleteObjects(String prefix, Predicate<String> filter) {
        try (TaskGroup deletions = new TaskGroup(DELETE_PARALLELISM)) {
            forEachLocation(prefix, location -> {
                if (filter.test(location)) {
                    deletions.submit(() -> delete(location));
                }
            });
            deletions.awaitCompletion();
        }
    }

    /** Returns the locations that start with {@code prefix}, in no particular order. */
    public List<String> list(String prefix) {
        List<String> locations = new ArrayList<>();
        forEachLocation(prefix, locations::add);
        return locations;
    }

    /** Like {@link #list}, with only one page of the listing in memory. */
    public void forEachLocation(String prefix, Consumer<String> consumer) {
        for (S3Endpoint endpoint : endpoints) {
            ListObjectsV2Response page = null;
            while (page == null || Boolean.TRUE.equals(page.isTruncated())) {
                String token = page == null ? null : page.nextContinuationToken();
                page = send(
                        "list",
                        prefix,
                        endpoint,
                        () -> endpoint.getClient()
                                .listObjectsV2(request -> request.bucket(bucket)
                                        .prefix(toKey(prefix))
                                        .continuationToken(token)));
                page.contents().forEach(object -> consumer.accept(toLocation(object.key())));
            }
        }
    }

    public int getEndpointCount() {
        return endpoints.size();
    }

    /** Returns whether the last attempt of any request to the endpoint has failed. A missing object is no failure. */
    public boolean isEndpointFailing(int endpointIndex) {
        return endpoints.get(endpointIndex).isFailing();
    }

    /** Requests an object that need not exist, and completes with whether the endpoint served any request within {@code timeout}. */
    public CompletableFuture<Boolean> probeEndpoint(int endpointIndex, Duration timeout) {
        S3Endpoint endpoint = endpoints.get(endpointIndex);
        long earlierSuccessCount = endpoint.getSuccessCount();
        CompletableFuture<Boolean> probe = new CompletableFuture<>();
        Thread thread = Thread.startVirtualThread(() -> probe.completeAsync(
                () -> send("probe", toLocation(PROBE_KEY), endpoint, () -> {
                    endpoint.openObject(PROBE_KEY, "bytes=0-0").close();
                    return true;
                }),
                Runnable::run));
        return probe.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).handle((_, _) -> {
            thread.interrupt();
            return endpoint.getSuccessCount() > earlierSuccessCount;
        });
    }

    @Override
    public void close() {
        endpoints.forEach(S3Endpoint::close);
    }

    private static byte[] readBytes(InputStream body, int length) throws IOException {
        byte[] bytes = new byte[length];
        ByteStreams.readFully(body, bytes);
        return bytes;
    }

    private <T> T send(String operation, String location, Request<T> request) {
        return send(operation, location, getEndpoint(location), request);
    }

    /** Retries here and not in the SDK, whose retries do not cover reading a response body. */
    private <T> T send(String operation, String location, S3Endpoint endpoint, Request<T> request) {
        long deadline = System.nanoTime() + requestTimeout.toNanos();
        long maxBackoffMillis = 2;
        for (int attempt = 1; ; attempt++) {
            try {
                T result = request.send();
                endpoint.recordAttempt(true);
                return result;
            } catch (SdkException | IOException e) {
                int status = e instanceof SdkServiceException response ? response.statusCode() : 0;
                SqlState state = toSqlState(status, e);
                if (!Thread.currentThread().isInterrupted()) {
                    endpoint.recordAttempt(state != SqlState.IO_ERROR);
                }
                // S3 reports a stalled upload with status 400.
                boolean isPermanent = status >= 300
                        && status < 500
                        && !TRANSIENT_CLIENT_STATUSES.contains(status)
                        && (status != NOT_FOUND || state == SqlState.UNDEFINED_FILE || hasErrorCode(e, "NoSuchBucket"))
                        && !hasErrorCode(e, "RequestTimeout")
                        && !hasErrorCode(e, S3Endpoint.CLOCK_SKEW_CODE)
                        && !(hasErrorCode(e, "ExpiredToken")
                                && endpoint.getCredentials().discardCredentials());
                if (isPermanent || System.nanoTime() - deadline > 0) {
                    throw new SonmarException(
                            state,
                            "could not %s %s in the object store (attempts: %d): %s"
                                    .formatted(operation, location, attempt, e.getMessage()),
                            e);
                }
                maxBackoffMillis = Math.min(MAX_BACKOFF_MILLIS, 2 * maxBackoffMillis);
                Futures.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextLong(1, maxBackoffMillis)));
            }
        }
    }

    /** Returns whether {@code failure} reports a corrupt or missing object, which a retry does not repair. */
    public static boolean isDamage(SonmarException failure) {
        return failure.getState() == SqlState.DATA_CORRUPTED || failure.getState() == SqlState.UNDEFINED_FILE;
    }

    private static boolean hasErrorCode(Exception failure, String errorCode) {
        return failure instanceof AwsServiceException response
                && response.awsErrorDetails() != null
                && errorCode.equals(response.awsErrorDetails().errorCode());
    }

    /** A proxy without a route to the store answers 404 too, so only the store's own error code means a missing object. */
    private static SqlState toSqlState(int httpStatus, Exception failure) {
        return switch (httpStatus) {
            case NOT_FOUND -> hasErrorCode(failure, "NoSuchKey") ? SqlState.UNDEFINED_FILE : SqlState.IO_ERROR;
            case RANGE_NOT_SATISFIABLE -> SqlState.DATA_CORRUPTED;
            default -> SqlState.IO_ERROR;
        };
    }

    private String toKey(String location) {
        checkArgument(location.startsWith(rootLocation), "location %s is not in bucket %s", location, bucket);
        return location.substring(rootLocation.length());
    }

    private S3Endpoint getEndpoint(String location) {
        return endpoints.get(getEndpointIndex(location));
    }

    /** Returns the index in {@code object-store.endpoints} of the endpoint that holds {@code location}. */
    public int getEndpointIndex(String location) {
        int hash = Hashing.murmur3_32_fixed()
                .hashString(toKey(location), StandardCharsets.UTF_8)
                .asInt();
        return Math.floorMod(hash, endpoints.size());
    }

    interface BodyReader<T> {
        T readBody(InputStream body) throws IOException;
    }

    private interface Request<T> {
        T send() throws IOException;
    }
}
