package com.sonmar.archive;

import com.sonmar.common.settings.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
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

/** The credentials of the configured source. There is no chain of sources, so a metadata service is asked only if it is named. Thread-safe. */
final class S3Credentials implements AutoCloseable {
    private static final String SESSION_NAME = "sonmar";

    private final Settings settings;
    private final SdkHttpClient httpClient;
    private final Deque<SdkAutoCloseable> resources = new ArrayDeque<>();
    private final AwsCredentialsProvider provider;

    S3Credentials(Settings settings, SdkHttpClient httpClient) {
        this.settings = settings;
        this.httpClient = httpClient;
        AwsCredentialsProvider source = createSource();
        String roleArn = settings.get(ArchiveSettings.ROLE_ARN);
        provider = roleArn.isEmpty()
                ? source
                : addResource(StsAssumeRoleCredentialsProvider.builder()
                        .stsClient(createStsClient(source))
                        .refreshRequest(request -> request.roleArn(roleArn).roleSessionName(SESSION_NAME))
                        .build());
    }

    /** Blocks while temporary credentials are renewed. */
    AwsCredentials resolveCredentials() {
        try {
            return provider.resolveCredentials();
        } catch (SdkServiceException e) {
            // Its HTTP status would be taken for that of the object, such as a missing one.
            throw SdkClientException.create("could not get credentials: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        resources.forEach(SdkAutoCloseable::close);
    }

    private AwsCredentialsProvider createSource() {
        return switch (settings.get(ArchiveSettings.CREDENTIALS)) {
            case "environment" -> EnvironmentVariableCredentialsProvider.create();
            case "container" -> addResource(ContainerCredentialsProvider.create());
            case "instance-profile" -> addResource(InstanceProfileCredentialsProvider.create());
            case "web-identity" ->
                addResource(StsWebIdentityTokenFileCredentialsProvider.builder()
                        .stsClient(createStsClient(AnonymousCredentialsProvider.create()))
                        .roleSessionName(SESSION_NAME)
                        .build());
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

    private StsClient createStsClient(AwsCredentialsProvider source) {
        StsClientBuilder builder = StsClient.builder()
                .region(Region.of(settings.get(ArchiveSettings.REGION)))
                .credentialsProvider(source::resolveCredentials)
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(overrides ->
                        overrides.defaultProfileFile(ProfileFile.aggregator().build()))
                .httpClient(httpClient);
        settings.get(ArchiveSettings.STS_ENDPOINT).stream().findFirst().ifPresent(builder::endpointOverride);
        return addResource(builder.build());
    }

    private <T extends SdkAutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }
}
