package com.sonmar.simulation.environment;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Object;

/** S3 behind the simulated network. A request may fail before or after its effect, or take effect after its timeout. */
public final class SimulatedObjectStore {
    public static final String HOST = "object-store";

    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** Small, so that objects are created and deleted in the middle of a listing. */
    private static final int PAGE_SIZE = 20;

    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private Duration maxLatency = Duration.ofMillis(10);
    private double failureRate;

    SimulatedObjectStore(Scheduler scheduler, SimulatedNetwork network) {
        this.scheduler = scheduler;
        this.network = network;
    }

    public void setConditions(Duration newMaxLatency, double newFailureRate) {
        maxLatency = newMaxLatency;
        failureRate = newFailureRate;
    }

    public List<String> listKeys() {
        return List.copyOf(objects.keySet());
    }

    S3Client createS3Client(ThreadedProcess process) {
        return new Client(process);
    }

    SdkHttpClient createHttpClient(ThreadedProcess process) {
        return new HttpClient(process);
    }

    private <T> T call(ThreadedProcess process, String description, Supplier<T> operation) {
        network.announceRequest(process, description);
        CompletableFuture<T> result = new CompletableFuture<>();
        network.transmit(
                process.name,
                HOST,
                () -> scheduler.schedule(scheduler.drawDelay(maxLatency), () -> {
                    boolean isFailed = scheduler.drawChance(failureRate);
                    T value = isFailed && scheduler.drawChance(0.5) ? null : operation.get();
                    network.transmit(HOST, process.name, () -> {
                        if (isFailed) {
                            result.completeExceptionally(createError(503));
                        } else {
                            result.complete(value);
                        }
                    });
                }));
        try {
            return result.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw (AwsServiceException) e.getCause();
        } catch (TimeoutException e) {
            throw SdkClientException.create("simulated socket timeout");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw AbortedException.create("the thread was interrupted");
        }
    }

    private static AwsServiceException createError(int status) {
        return AwsServiceException.builder()
                .statusCode(status)
                .message("HTTP status " + status)
                .build();
    }

    private final class Client implements S3Client {
        private final ThreadedProcess process;

        Client(ThreadedProcess process) {
            this.process = process;
        }

        @Override
        public PutObjectResponse putObject(PutObjectRequest request, RequestBody body) {
            try {
                byte[] bytes = body.contentStreamProvider().newStream().readAllBytes();
                call(process, "PUT " + request.key(), () -> objects.put(request.key(), bytes));
                return PutObjectResponse.builder().build();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public DeleteObjectResponse deleteObject(DeleteObjectRequest request) {
            call(process, "DELETE " + request.key(), () -> objects.remove(request.key()));
            return DeleteObjectResponse.builder().build();
        }

        @Override
        public ListObjectsV2Response listObjectsV2(ListObjectsV2Request request) {
            String startKey = Objects.requireNonNullElse(request.continuationToken(), request.prefix());
            List<String> keys = call(
                    process,
                    "LIST " + request.prefix(),
                    () -> objects.tailMap(startKey, false).keySet().stream()
                            .takeWhile(key -> key.startsWith(request.prefix()))
                            .limit(PAGE_SIZE)
                            .toList());
            return ListObjectsV2Response.builder()
                    .contents(keys.stream()
                            .map(key -> S3Object.builder().key(key).build())
                            .toList())
                    .isTruncated(keys.size() == PAGE_SIZE)
                    .nextContinuationToken(keys.isEmpty() ? null : keys.getLast())
                    .build();
        }

        @Override
        public String serviceName() {
            return SERVICE_NAME;
        }

        @Override
        public void close() {}
    }

    /** Serves the object reads, which the product sends as HTTP requests. */
    private final class HttpClient implements SdkHttpClient {
        private final ThreadedProcess process;

        HttpClient(ThreadedProcess process) {
            this.process = process;
        }

        @Override
        public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
            return new ExecutableHttpRequest() {
                @Override
                public HttpExecuteResponse call() throws IOException {
                    try {
                        return getObject(request.httpRequest());
                    } catch (AwsServiceException e) {
                        String body = e.statusCode() == 404 ? "<Error><Code>NoSuchKey</Code></Error>" : "";
                        return createResponse(e.statusCode(), body.getBytes(StandardCharsets.UTF_8));
                    } catch (SdkClientException e) {
                        throw new IOException(e.getMessage(), e);
                    }
                }

                @Override
                public void abort() {
                    throw new UnsupportedOperationException("aborting an HTTP request is not simulated");
                }
            };
        }

        @Override
        public void close() {}

        private HttpExecuteResponse getObject(SdkHttpRequest request) {
            checkArgument(request.method() == SdkHttpMethod.GET, "HTTP method %s is not simulated", request.method());
            // The path is /bucket/key.
            String key = request.getUri().getPath().split("/", 3)[2];
            byte[] bytes = call(process, "GET " + key, () -> objects.get(key));
            if (bytes == null) {
                throw createError(404);
            }
            return request.firstMatchingHeader("Range")
                    .map(range -> createResponse(206, copyRange(bytes, range)))
                    .orElseGet(() -> createResponse(200, bytes));
        }

        private static byte[] copyRange(byte[] bytes, String rangeHeader) {
            String[] range = rangeHeader.split("[=-]");
            return Arrays.copyOfRange(
                    bytes, Integer.parseInt(range[1]), Math.min(bytes.length, Integer.parseInt(range[2]) + 1));
        }

        private static HttpExecuteResponse createResponse(int status, byte[] body) {
            return HttpExecuteResponse.builder()
                    .response(SdkHttpResponse.builder()
                            .statusCode(status)
                            .putHeader("Content-Length", Integer.toString(body.length))
                            .build())
                    .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body)))
                    .build();
        }
    }
}
