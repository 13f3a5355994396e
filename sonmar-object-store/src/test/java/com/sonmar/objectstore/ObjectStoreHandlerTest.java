package com.sonmar.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.settings.Settings;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

class ObjectStoreHandlerTest {
    private static final String BUCKET = "archive";

    @TempDir
    Path directory;

    private final FaultInjector faults = new FaultInjector(Settings.DEFAULTS, new Random(1));
    private HttpServer server;
    private URI endpoint;
    private S3Client client;

    @BeforeEach
    void startStore() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", new ObjectStoreHandler(directory.resolve("a/b/store"), faults));
        server.start();
        endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        client = S3Client.builder()
                .endpointOverride(endpoint)
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .defaultsMode(DefaultsMode.STANDARD)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test")))
                .overrideConfiguration(configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build();
    }

    @AfterEach
    void stopStore() {
        client.close();
        server.stop(0);
    }

    @Test
    void storesChunkedPayloadsWithEachChecksum() {
        byte[] content = createContent(700_000);
        for (ChecksumAlgorithm algorithm : List.of(
                ChecksumAlgorithm.CRC32, ChecksumAlgorithm.CRC32_C, ChecksumAlgorithm.SHA1, ChecksumAlgorithm.SHA256)) {
            client.putObject(
                    put -> put.bucket(BUCKET).key(algorithm.name()).checksumAlgorithm(algorithm),
                    RequestBody.fromBytes(content));
            assertThat(readObject(algorithm.name(), null)).isEqualTo(content);
        }
        assertThat(client.headObject(head -> head.bucket(BUCKET).key("SHA1")).contentLength())
                .isEqualTo(content.length);
        putObject("empty", "");
        assertThat(readObject("empty", null)).isEmpty();
    }

    @Test
    void keepsTheOldObjectWhenAPutIsRefused() {
        putObject("key", "old");
        assertError(
                "BadDigest",
                () -> client.putObject(
                        put -> put.bucket(BUCKET).key("key").checksumCRC32("AAAAAA=="), RequestBody.fromString("new")));
        assertError(
                "PreconditionFailed",
                () -> client.putObject(
                        put -> put.bucket(BUCKET).key("key").ifNoneMatch("*"), RequestBody.fromString("new")));
        assertError("NotImplemented", () -> putObject("key/child", "new"));
        assertThat(readObject("key", null)).asString().isEqualTo("old");
    }

    @Test
    void refusesAWrongTrailingChecksumAndATruncatedChunk() throws Exception {
        Map<String, String> codesByBody = Map.of(
                "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", "BadDigest", "9\r\nabc", "IncompleteBody");
        for (Map.Entry<String, String> entry : codesByBody.entrySet()) {
            HttpResponse<String> response = sendRequest(HttpRequest.newBuilder(endpoint.resolve("/archive/key"))
                    .header("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
                    .header("x-amz-trailer", "x-amz-checksum-crc32")
                    .PUT(HttpRequest.BodyPublishers.ofString(entry.getKey())));
            assertThat(response.body()).contains(entry.getValue());
        }
        assertThat(listKeys("")).isEmpty();
    }

    @Test
    void servesByteRanges() {
        putObject("digits", "0123456789");
        assertThat(readObject("digits", "bytes=2-4")).asString().isEqualTo("234");
        assertThat(readObject("digits", "bytes=8-")).asString().isEqualTo("89");
        assertThat(readObject("digits", "bytes=-3")).asString().isEqualTo("789");
        assertThat(readObject("digits", "bytes=7-99")).asString().isEqualTo("789");
        assertError("InvalidRange", () -> readObject("digits", "bytes=10-"));
        assertError("NoSuchKey", () -> readObject("missing", null));
    }

    @Test
    void listsInPagesAndDeletes() {
        List.of("t/b/1", "t/a", "t/b/2", "t/c <&> +", "t/b-", "u/x").forEach(key -> putObject(key, key));
        assertThat(listKeys("t/")).containsExactly("t/a", "t/b-", "t/b/1", "t/b/2", "t/c <&> +");
        assertThat(client.listObjectsV2Paginator(list ->
                                list.bucket(BUCKET).prefix("t/").delimiter("/").maxKeys(1))
                        .commonPrefixes())
                .extracting(CommonPrefix::prefix)
                .containsExactly("t/b/");
        client.deleteObject(delete -> delete.bucket(BUCKET).key("t/a"));
        List<ObjectIdentifier> objects = Stream.of("t/b/1", "t/b/2", "t/c <&> +", "missing")
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        assertThat(client.deleteObjects(request -> request.bucket(BUCKET).delete(delete -> delete.objects(objects)))
                        .deleted())
                .hasSize(4);
        putObject("t/b", "no longer a prefix");
        assertThat(listKeys("")).containsExactly("t/b", "t/b-", "u/x");
    }

    @Test
    void keepsUnusualKeysInsideTheDataDirectoryAcrossARestart() throws IOException {
        List<String> keys = List.of("../../../outside", "/absolute", "a//b/", "é 100%/./x");
        keys.forEach(key -> putObject(key, key));
        stopStore();
        startStore();
        assertThat(listKeys("")).isEqualTo(keys);
        keys.forEach(key -> assertThat(readObject(key, null))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo(key));
        try (Stream<Path> files = Files.walk(directory)) {
            assertThat(files.filter(Files::isRegularFile))
                    .hasSize(4)
                    .allMatch(file -> file.startsWith(directory.resolve("a/b/store/objects-v1/archive")));
        }
    }

    @Test
    void assemblesAMultipartUploadAndAcceptsARepeatedCompletion() {
        byte[] content = createContent((5 << 20) + 100);
        String uploadId = client.createMultipartUpload(
                        create -> create.bucket(BUCKET).key("large"))
                .uploadId();
        CompletedPart second = uploadPart(uploadId, 2, Arrays.copyOfRange(content, 5 << 20, content.length));
        CompletedPart first = uploadPart(uploadId, 1, Arrays.copyOf(content, 5 << 20));
        assertError(
                "InvalidPart",
                () -> completeUpload(
                        uploadId, first, second.toBuilder().eTag("other").build()));
        assertThat(listKeys("")).isEmpty();
        completeUpload(uploadId, first, second);
        completeUpload(uploadId, first, second);
        assertThat(readObject("large", null)).isEqualTo(content);

        String abortedId = client.createMultipartUpload(
                        create -> create.bucket(BUCKET).key("large"))
                .uploadId();
        client.abortMultipartUpload(abort -> abort.bucket(BUCKET).key("large").uploadId(abortedId));
        assertError("NoSuchUpload", () -> uploadPart(abortedId, 1, new byte[1]));
    }

    @Test
    void appliesExactlyTheFailedPutsWhoseReplyIsLost() throws Exception {
        assertThat(setFaults("failure-rate=1").body()).contains("object-store.failure-rate=1.0");
        List<String> lostReplyKeys = new ArrayList<>();
        for (int index = 10; index < 30; index++) {
            String key = "key" + index;
            assertThatThrownBy(() -> putObject(key, key)).satisfies(failure -> {
                if (failure instanceof SdkClientException) {
                    lostReplyKeys.add(key);
                }
            });
        }
        assertThat(setFaults("failure-rate=2").statusCode()).isEqualTo(400);
        setFaults("failure-rate=0&latency=1ms");
        assertThat(faults.getFaults()).isEqualTo(new Faults(Duration.ofMillis(1), 0));
        assertThat(listKeys("")).isEqualTo(lostReplyKeys).hasSizeBetween(1, 19);
    }

    @Test
    void drawsLatenciesWithALongTail() {
        faults.setFaults(new Faults(Duration.ofMillis(20), 0));
        long[] millis = LongStream.generate(() -> faults.drawLatency().toMillis())
                .limit(10_000)
                .sorted()
                .toArray();
        assertThat(millis[5000]).isBetween(19L, 21L);
        assertThat(millis[9990]).isBetween(100L, 200L);
    }

    private static void assertError(String expectedCode, ThrowableAssert.ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        S3Exception.class,
                        e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo(expectedCode));
    }

    private static byte[] createContent(int length) {
        byte[] content = new byte[length];
        new Random(length).nextBytes(content);
        return content;
    }

    private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    private HttpResponse<String> setFaults(String query) throws Exception {
        return sendRequest(HttpRequest.newBuilder(endpoint.resolve("/_admin/faults?" + query))
                .PUT(HttpRequest.BodyPublishers.noBody()));
    }

    private void putObject(String key, String content) {
        client.putObject(put -> put.bucket(BUCKET).key(key), RequestBody.fromString(content));
    }

    private byte[] readObject(String key, String range) {
        return client.getObjectAsBytes(get -> get.bucket(BUCKET).key(key).range(range))
                .asByteArray();
    }

    private List<String> listKeys(String prefix) {
        return client
                .listObjectsV2Paginator(
                        list -> list.bucket(BUCKET).prefix(prefix).maxKeys(2))
                .contents()
                .stream()
                .map(S3Object::key)
                .toList();
    }

    private CompletedPart uploadPart(String uploadId, int partNumber, byte[] content) {
        String entityTag = client.uploadPart(
                        part -> part.bucket(BUCKET)
                                .key("large")
                                .uploadId(uploadId)
                                .partNumber(partNumber),
                        RequestBody.fromBytes(content))
                .eTag();
        return CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build();
    }

    private void completeUpload(String uploadId, CompletedPart... parts) {
        client.completeMultipartUpload(complete ->
                complete.bucket(BUCKET).key("large").uploadId(uploadId).multipartUpload(upload -> upload.parts(parts)));
    }
}
