package com.sonmar.archive;

import com.google.common.primitives.Longs;
import com.sonmar.common.security.ClusterTls;
import com.sonmar.common.settings.Settings;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProxySelector;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.HttpRoute;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.retry.ClockSkew;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** The connections to one S3 endpoint. Nothing here retries. Thread-safe. */
final class S3Endpoint implements AutoCloseable {
    /** The error code of a request whose signature has a wrong time. Its reply corrects the time of later signatures. */
    static final String CLOCK_SKEW_CODE = "RequestTimeTooSkewed";

    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_ERROR_BYTES = 16 << 10;
    private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();

    private final String bucket;
    private final String region;
    private final S3Credentials credentials;
    private final SdkHttpRequest rootRequest;
    private final SdkHttpClient httpClient;
    private final S3Client client;
    private final AtomicLong successCount = new AtomicLong();
    private volatile boolean isFailing;

    /** The clock of {@link #openObject}. {@link #client} corrects its own in the same way. */
    private volatile Clock signingClock = Clock.systemUTC();

    /** Credentials, region and defaults are all explicit, so that the SDK never probes an instance metadata service. */
    S3Endpoint(URI endpoint, int connectionCount, Settings settings) {
        bucket = settings.get(ArchiveSettings.BUCKET);
        region = settings.get(ArchiveSettings.REGION);

        rootRequest =
                SdkHttpRequest.builder().uri(endpoint).method(SdkHttpMethod.GET).build();
        httpClient = createHttpClient(connectionCount, settings);
        credentials = new S3Credentials(settings, httpClient);
        client = S3Client.builder()
                .endpointOverride(endpoint)
                .region(Region.of(region))
                .credentialsProvider(credentials::resolveCredentials)
                .defaultsMode(DefaultsMode.STANDARD)
                .serviceConfiguration(s3 -> s3.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(overrides -> overrides
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .defaultProfileFile(ProfileFile.aggregator().build()))
                .httpClient(httpClient)
                .build();
    }

    record Body(InputStream stream, long length) implements Closeable {
        @Override
        public void close() throws IOException {
            stream.close();
        }
    }

    void recordAttempt(boolean isSuccess) {
        isFailing = !isSuccess;
        if (isSuccess) {
            successCount.incrementAndGet();
        }
    }

    boolean isFailing() {
        return isFailing;
    }

    long getSuccessCount() {
        return successCount.get();
    }

    S3Credentials getCredentials() {
        return credentials;
    }

    S3Client getClient() {
        return client;
    }

    /** Like {@link S3Client#getObject}, whose request pipeline takes as much CPU as signing and sending the request. */
    Body openObject(String key, @Nullable String range) throws IOException {
        SdkHttpRequest.Builder request = rootRequest.toBuilder()
                .encodedPath(SdkHttpUtils.appendUri(
                        rootRequest.encodedPath(), SdkHttpUtils.urlEncodeIgnoreSlashes(bucket + "/" + key)));
        if (range != null) {
            request.putHeader("Range", range);
        }
        SignedRequest signed = SIGNER.sign(signing -> signing.identity(credentials.resolveCredentials())
                .request(request.build())
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, signingClock)
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false));
        HttpExecuteResponse response = httpClient
                .prepareRequest(
                        HttpExecuteRequest.builder().request(signed.request()).build())
                .call();
        InputStream stream = response.responseBody().orElseGet(AbortableInputStream::createEmpty);
        SdkHttpResponse head = response.httpResponse();
        Optional<Long> length = head.firstMatchingHeader("Content-Length").map(Longs::tryParse);
        if (head.isSuccessful() && length.isPresent()) {
            return new Body(stream, length.get());
        }
        try (stream) {
            String document = new String(stream.readNBytes(MAX_ERROR_BYTES), StandardCharsets.UTF_8);
            String errorCode = findElementText(document, "Code");
            if (errorCode.equals(CLOCK_SKEW_CODE)) {
                ClockSkew.getServerTime(head)
                        .ifPresent(serverTime -> signingClock =
                                Clock.offset(Clock.systemUTC(), Duration.between(Instant.now(), serverTime)));
            }
            throw S3Exception.builder()
                    .statusCode(head.statusCode())
                    .requestId(head.firstMatchingHeader("x-amz-request-id").orElse("none"))
                    .awsErrorDetails(AwsErrorDetails.builder()
                            .serviceName("S3")
                            .errorCode(errorCode)
                            .errorMessage(findElementText(document, "Message"))
                            .build())
                    .build();
        }
    }

    @Override
    public void close() {
        client.close();
        credentials.close();
        httpClient.close();
    }

    /** Returns the empty string for a proxy's error page, which need not be XML. */
    private static String findElementText(String document, String name) {
        Matcher element = Pattern.compile("<" + name + ">([^<]*)<").matcher(document);
        return element.find() ? element.group(1) : "";
    }

    private static SdkHttpClient createHttpClient(int connectionCount, Settings settings) {
        Apache5HttpClient.Builder http = Apache5HttpClient.builder()
                .maxConnections(connectionCount)
                .connectionTimeout(SOCKET_TIMEOUT)
                .socketTimeout(SOCKET_TIMEOUT)
                .expectContinueEnabled(false);
        ClusterTls.load(settings)
                .ifPresent(tls -> http.tlsKeyManagersProvider(tls::getKeyManagers)
                        .tlsTrustManagersProvider(tls::createTrustManagersWithDefaults)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useSystemPropertyValues(false)
                                .useEnvironmentVariableValues(false)
                                .build())
                        .httpRoutePlanner(S3Endpoint::planRoute));
        return new UploadTimeoutClient(http.build(), SOCKET_TIMEOUT);
    }

    /** HttpClient reuses a connection with a client certificate only for requests of the same user token, and the SDK has no other hook to set one. */
    private static HttpRoute planRoute(HttpHost target, HttpContext context) throws HttpException {
        HttpClientContext.cast(context).setUserToken("node");
        return new SystemDefaultRoutePlanner(ProxySelector.getDefault()).determineRoute(target, context);
    }
}
