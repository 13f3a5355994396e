package com.sonmar.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.sonmar.common.settings.Setting;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Settings of the object-store client and of the archive's caches. */
public final class ArchiveSettings {
    public static final Setting<List<URI>> ENDPOINTS = new Setting<>(
            "object-store.endpoints",
            "",
            "Comma-separated URLs of the S3 endpoints, in the same order on every node. A key's hash selects its endpoint.",
            ArchiveSettings::parseEndpoints);
    public static final Setting<String> BUCKET =
            Setting.ofText("object-store.bucket", "sonmar", "S3 bucket that holds the archive.");
    public static final Setting<String> REGION =
            Setting.ofText("object-store.region", "us-east-1", "Region for S3 request signatures.");
    public static final Setting<String> ACCESS_KEY =
            Setting.ofText("object-store.access-key", "sonmar", "S3 access key ID.");
    public static final Setting<String> SECRET_KEY =
            Setting.ofText("object-store.secret-key", "sonmar", "S3 secret access key.");
    public static final Setting<String> SESSION_TOKEN =
            Setting.ofText("object-store.session-token", "", "Session token of a temporary access key.");
    public static final Setting<String> CREDENTIALS = createChoice(
            "object-store.credentials",
            "Source of the S3 credentials: static (the settings of the keys), environment, web-identity, container or instance-profile. No other source is tried.",
            "static",
            "environment",
            "web-identity",
            "container",
            "instance-profile");
    public static final Setting<String> ROLE_ARN =
            Setting.ofText("object-store.role-arn", "", "Role to assume with those credentials.");
    public static final Setting<List<URI>> STS_ENDPOINT = new Setting<>(
            "object-store.sts-endpoint",
            "",
            "URL of the token service for roles and web identities. If empty, it is that of AWS in object-store.region.",
            ArchiveSettings::parseEndpoints);
    public static final Setting<String> UPLOAD_CHECKSUM = createChoice(
            "object-store.upload-checksum",
            "Checksum by which the store verifies each upload: crc32c, or md5 for a store without that.",
            "crc32c",
            "md5");
    public static final Setting<String> ENCRYPTION = createChoice(
            "object-store.encryption",
            "Server-side encryption of uploads: default (the bucket's), AES256 or aws:kms.",
            "default",
            "AES256",
            "aws:kms");
    public static final Setting<String> KMS_KEY_ID = Setting.ofText(
            "object-store.kms-key-id", "", "Key for the encryption aws:kms. If empty, the store chooses it.");
    public static final Setting<Duration> REQUEST_TIMEOUT = Setting.ofDuration(
            "object-store.request-timeout",
            "30s",
            "Time after which a failing object-store request is no longer retried.");
    public static final Setting<Double> HEAP_CACHE_FRACTION = Setting.ofFraction(
            "archive.heap-cache-fraction",
            0.15,
            "Fraction of a worker's heap that may hold the archive columns that it reads repeatedly.");
    public static final Setting<Long> DISK_CACHE_SIZE = Setting.ofByteSize(
            "archive.disk-cache-size",
            "2GiB",
            "Space in a worker's data directory for the Parquet column chunks that it has downloaded.");
    public static final Setting<Long> KEY_INDEX_SIZE = Setting.ofByteSize(
            "archive.key-index-size",
            "8GiB",
            "Off-heap memory and spill files of a worker or tiering node for the indexes of archived primary keys, and the columns from which views read previous versions. Beyond it, both are evicted and built again on demand.");

    public static final List<Setting<?>> ALL = List.of(
            ENDPOINTS,
            BUCKET,
            REGION,
            ACCESS_KEY,
            SECRET_KEY,
            SESSION_TOKEN,
            CREDENTIALS,
            ROLE_ARN,
            STS_ENDPOINT,
            UPLOAD_CHECKSUM,
            ENCRYPTION,
            KMS_KEY_ID,
            REQUEST_TIMEOUT,
            HEAP_CACHE_FRACTION,
            DISK_CACHE_SIZE,
            KEY_INDEX_SIZE);

    private ArchiveSettings() {}

    /** The first of {@code choices} is the default. */
    private static Setting<String> createChoice(String key, String help, String... choices) {
        return new Setting<>(
                key,
                choices[0],
                help,
                text -> Arrays.stream(choices)
                        .filter(text::equalsIgnoreCase)
                        .findFirst()
                        .orElseThrow(
                                () -> new IllegalArgumentException("expected one of " + String.join(", ", choices))));
    }

    private static List<URI> parseEndpoints(String text) {
        List<URI> endpoints = Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(text)
                .map(URI::create)
                .toList();
        for (URI endpoint : endpoints) {
            checkArgument(
                    endpoint.getHost() != null, "expected a URL such as http://HOST:PORT in place of %s", endpoint);
        }
        return endpoints;
    }
}
