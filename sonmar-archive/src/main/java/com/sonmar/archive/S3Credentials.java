package com.sonmar.archive;

import com.google.common.base.Suppliers;
import com.sonmar.common.settings.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.StsClientBuilder;
import software.amazon.awssdk.services.sts.auth.StsAssumeRoleCredentialsProvider;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * The credentials of the configured source. There is no chain of sources, so a metadata service is asked only if it is named.
 * Temporary credentials are renewed in the background, so a source that hangs delays no request while they are valid. Thread-safe.
 */
final class S3Credentials implements AutoCloseable {
    private static final String SESSION_NAME = "sonmar";

    /** All requests that are in flight fail together when their credentials expire. */
    private static final Duration MIN_DISCARD_INTERVAL = Duration.ofSeconds(1);

    private final Settings settings;
    private final SdkHttpClient httpClient;
    private final Deque<SdkAutoCloseable> stsClients = new ArrayDeque<>();
    private final Supplier<StsClient> anonymousClient;
    private final Supplier<StsClient> sourceClient;
    private volatile Providers providers;
    private long nextDiscardNanos = System.nanoTime();

    /** {@code effective} is {@code source}, unless a role is assumed. Each caches its temporary credentials. */
    private record Providers(AwsCredentialsProvider source, AwsCredentialsProvider effective) {
        List<SdkAutoCloseable> listCaches() {
            return Stream.of(source, effective)
                    .distinct()
                    .filter(SdkAutoCloseable.class::isInstance)
                    .map(SdkAutoCloseable.class::cast)
                    .toList();
        }
    }

    S3Credentials(Settings settings, SdkHttpClient httpClient) {
        this.settings = settings;
        this.httpClient = httpClient;
        anonymousClient = Suppliers.memoize(() -> createStsClient(AnonymousCredentialsProvider.create()));
        sourceClient =
                Suppliers.memoize(() -> createStsClient(() -> providers.source().resolveCredentials()));
        providers = createProviders();
    }

    /** Blocks while temporary credentials are absent or about to expire. */
    AwsCredentials resolveCredentials() {
        try {
            return providers.effective().resolveCredentials();
        } catch (SdkServiceException e) {
            // Its HTTP status would be taken for that of the object, such as a missing one.
            throw SdkClientException.create("could not get credentials: " + e.getMessage(), e);
        }
    }

    /** Discards credentials that the store has rejected as expired. Returns false if the source has no others. */
    synchronized boolean discardCredentials() {
        List<SdkAutoCloseable> caches = providers.listCaches();
        if (!caches.isEmpty() && System.nanoTime() - nextDiscardNanos >= 0) {
            nextDiscardNanos = System.nanoTime() + MIN_DISCARD_INTERVAL.toNanos();
            providers = createProviders();
            caches.forEach(SdkAutoCloseable::close);
        }
        return !caches.isEmpty();
    }

    @Override
    public synchronized void close() {
        providers.listCaches().forEach(SdkAutoCloseable::close);
        stsClients.forEach(SdkAutoCloseable::close);
    }

    private Providers createProviders() {
        AwsCredentialsProvider source = createSource();
        String roleArn = settings.get(ArchiveSettings.ROLE_ARN);
        return new Providers(
                source,
                roleArn.isEmpty()
                        ? source
                        : StsAssumeRoleCredentialsProvider.builder()
                                .stsClient(sourceClient.get())
                                .refreshRequest(
                                        request -> request.roleArn(roleArn).roleSessionName(SESSION_NAME))
                                .asyncCredentialUpdateEnabled(true)
                                .build());
    }

    private AwsCredentialsProvider createSource() {
        return switch (settings.get(ArchiveSettings.CREDENTIALS)) {
            case "environment" -> EnvironmentVariableCredentialsProvider.create();
            case "container" ->
                ContainerCredentialsProvider.builder()
                        .asyncCredentialUpdateEnabled(true)
                        .build();
            case "instance-profile" ->
                InstanceProfileCredentialsProvider.builder()
                        .asyncCredentialUpdateEnabled(true)
                        .build();
            case "web-identity" ->
                StsWebIdentityTokenFileCredentialsProvider.builder()
                        .stsClient(anonymousClient.get())
                        .roleSessionName(SESSION_NAME)
                        .asyncCredentialUpdateEnabled(true)
                        .build();
            default -> {
                String accessKey = settings.get(ArchiveSettings.ACCESS_KEY);
                String secretKey = settings.get(ArchiveSettings.SECRET_KEY);
                String token = settings.get(ArchiveSettings.SESSION_TOKEN);
                yield StaticCredentialsProvider.create(
                        token.isEmpty()
                                ? AwsBasicCredentials.create(accessKey, secretKey)
                                : AwsSessionCredentials.create(accessKey, secretKey, token));
            }
        };
    }

    /** The store retries its request, within its own timeout. */
    private StsClient createStsClient(AwsCredentialsProvider source) {
        StsClientBuilder builder = StsClient.builder()
                .region(Region.of(settings.get(ArchiveSettings.REGION)))
                .credentialsProvider(source::resolveCredentials)
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(overrides -> overrides
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .defaultProfileFile(ProfileFile.aggregator().build()))
                .httpClient(httpClient);
        settings.get(ArchiveSettings.STS_ENDPOINT).stream().findFirst().ifPresent(builder::endpointOverride);
        StsClient client = builder.build();
        stsClients.push(client);
        return client;
    }
}
