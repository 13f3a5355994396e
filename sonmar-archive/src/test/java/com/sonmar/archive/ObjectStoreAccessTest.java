package com.sonmar.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.settings.Settings;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.SdkSystemSetting;

/** Credentials, checksums and encryption, against one loopback server that stands in for S3, the token service and a container's agent. */
class ObjectStoreAccessTest {
    private static final byte[] CONTENT = "123456789".getBytes(StandardCharsets.UTF_8);

    private final List<Headers> objectRequests = new CopyOnWriteArrayList<>();
    private final List<String> tokenRequests = new CopyOnWriteArrayList<>();
    private final Map<String, String> settings = new HashMap<>();
    private final List<String> propertyNames = new ArrayList<>();
    private volatile Duration tokenLifetime = Duration.ofHours(1);
    private volatile String expiredToken = "";
    private volatile CompletableFuture<Void> renewalRelease = CompletableFuture.completedFuture(null);
    private HttpServer server;
    private String url;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/sonmar", exchange -> {
            exchange.getRequestBody().readAllBytes();
            objectRequests.add(exchange.getRequestHeaders());
            if (expiredToken.equals(exchange.getRequestHeaders().getFirst("x-amz-security-token"))) {
                sendReply(exchange, 400, "<Error><Code>ExpiredToken</Code><Message>expired</Message></Error>");
            } else {
                sendReply(exchange, "x");
            }
        });
        server.createContext("/", exchange -> {
            String form = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            tokenRequests.add(form + " " + exchange.getRequestHeaders().getFirst("Authorization"));
            if (tokenRequests.size() > 1) {
                renewalRelease.join();
            }
            sendReply(exchange, """
                    <%1$sResponse><%1$sResult><Credentials><AccessKeyId>role-key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                    <SessionToken>token-%2$d</SessionToken><Expiration>%3$s</Expiration></Credentials></%1$sResult></%1$sResponse>""".formatted(
                            form.replaceAll(".*Action=(\\w+).*", "$1"),
                            tokenRequests.size(),
                            Instant.now().plus(tokenLifetime)));
        });
        server.createContext(
                "/agent",
                exchange -> sendReply(exchange, """
                {"AccessKeyId": "task-key", "SecretAccessKey": "secret", "Token": "task-token", "Expiration": "%s"}""".formatted(Instant.now().plus(tokenLifetime))));
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        url = "http://127.0.0.1:" + server.getAddress().getPort();
        settings.putAll(Map.of("object-store.endpoints", url, "object-store.sts-endpoint", url));
    }

    @AfterEach
    void stopServer() {
        propertyNames.forEach(System::clearProperty);
        renewalRelease.complete(null);
        server.stop(0);
    }

    @Test
    void sendsOnlyAChecksumByDefault() {
        writeAndRead();

        assertThat(listHeaderValues("x-amz-checksum-crc32c")).containsExactly("4waSgw==", null);
        assertThat(listHeaderValues("x-amz-server-side-encryption")).containsOnlyNulls();
        assertThat(listHeaderValues("x-amz-security-token")).containsOnlyNulls();
        assertThat(tokenRequests).isEmpty();
    }

    @Test
    void sendsTheConfiguredChecksumEncryptionAndToken() {
        settings.putAll(Map.of(
                "object-store.upload-checksum",
                "md5",
                "object-store.encryption",
                "aws:kms",
                "object-store.kms-key-id",
                "key-1",
                "object-store.session-token",
                "fixed"));
        writeAndRead();

        assertThat(listHeaderValues("Content-MD5")).containsExactly("JfnnlDI7RTiF9RgfG2JNCw==", null);
        assertThat(listHeaderValues("x-amz-server-side-encryption")).containsExactly("aws:kms", null);
        assertThat(listHeaderValues("x-amz-server-side-encryption-aws-kms-key-id"))
                .containsExactly("key-1", null);
        assertCredentials("sonmar", "fixed");
    }

    @Test
    void refusesAKmsKeyWithoutItsEncryption() {
        settings.put("object-store.kms-key-id", "key-1");

        assertThatThrownBy(this::writeAndRead).hasMessageContaining("needs object-store.encryption=aws:kms");
    }

    @Test
    void assumesARoleWithTheContainerCredentials() {
        setProperty(SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI, url + "/agent");
        settings.putAll(Map.of("object-store.credentials", "container", "object-store.role-arn", "archive-role"));
        writeAndRead();

        assertThat(tokenRequests)
                .singleElement()
                .asString()
                .contains("Action=AssumeRole&", "RoleArn=archive-role", "Credential=task-key/");
        assertCredentials("role-key", "token-1");
    }

    @Test
    void renewsTheCredentialsOfAWebIdentity(@TempDir Path directory) throws IOException {
        useWebIdentity(directory);
        tokenLifetime = Duration.ofSeconds(30);
        Instant expiry = Instant.now().plus(tokenLifetime);
        try (ObjectStore store = new ObjectStore(new Settings(settings))) {
            do {
                assertThat(Instant.now()).isBefore(expiry);
                store.read(store.toLocation("key"));
            } while ("token-1".equals(listHeaderValues("x-amz-security-token").getLast()));
        }

        assertThat(tokenRequests)
                .allSatisfy(form -> assertThat(form).contains("RoleArn=pod-role", "WebIdentityToken=pod-token"));
        assertThat(listHeaderValues("x-amz-security-token"))
                .doesNotContainNull()
                .startsWith("token-1");
    }

    @Test
    void aFailureOfTheTokenServiceIsNoMissingObject() {
        server.removeContext("/");
        settings.putAll(Map.of("object-store.role-arn", "archive-role", "object-store.request-timeout", "1ms"));

        try (ObjectStore store = new ObjectStore(new Settings(settings))) {
            assertThatThrownBy(() -> store.readIfExists(store.toLocation("key")))
                    .hasMessageContaining("could not get credentials");
        }
    }

    @ParameterizedTest(name = "write: {0}")
    @ValueSource(booleans = {false, true})
    void repeatsARequestWithNewCredentialsAfterExpiredToken(boolean isWrite) {
        settings.put("object-store.role-arn", "archive-role");
        expiredToken = "token-1";
        try (ObjectStore store = new ObjectStore(new Settings(settings))) {
            if (isWrite) {
                store.write(store.toLocation("key"), CONTENT);
            } else {
                store.read(store.toLocation("key"));
            }
        }

        assertThat(listHeaderValues("x-amz-security-token")).containsExactly("token-1", "token-2");
    }

    @Test
    void expiredFixedTokenFailsAtOnce() {
        settings.put("object-store.session-token", "fixed");
        expiredToken = "fixed";

        assertThatThrownBy(this::writeAndRead).hasMessageContaining("(attempts: 1)");
    }

    /** The renewal of credentials of 2 minutes is due at once. */
    @ParameterizedTest(name = "web identity: {0}")
    @ValueSource(booleans = {false, true})
    void hungTokenServiceDelaysNoRequestWhileTheCredentialsAreValid(boolean isWebIdentity, @TempDir Path directory)
            throws IOException {
        if (isWebIdentity) {
            useWebIdentity(directory);
        } else {
            settings.put("object-store.role-arn", "archive-role");
        }
        tokenLifetime = Duration.ofMinutes(2);
        renewalRelease = new CompletableFuture<>();
        try (ObjectStore store = new ObjectStore(new Settings(settings))) {
            while (tokenRequests.size() < 2) {
                store.read(store.toLocation("key"));
            }
            store.read(store.toLocation("key"));

            // A request that had waited for the renewal's timeout would have been followed by another renewal.
            assertThat(tokenRequests).hasSize(2);
        }
    }

    private void useWebIdentity(Path directory) throws IOException {
        setProperty(
                SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE,
                Files.writeString(directory.resolve("token"), "pod-token").toString());
        setProperty(SdkSystemSetting.AWS_ROLE_ARN, "pod-role");
        settings.put("object-store.credentials", "web-identity");
    }

    private void writeAndRead() {
        try (ObjectStore store = new ObjectStore(new Settings(settings))) {
            store.write(store.toLocation("key"), CONTENT);
            store.read(store.toLocation("key"));
        }
    }

    private void assertCredentials(String accessKey, String sessionToken) {
        assertThat(listHeaderValues("Authorization"))
                .allMatch(value -> value.contains("Credential=" + accessKey + "/"));
        assertThat(listHeaderValues("x-amz-security-token")).containsExactly(sessionToken, sessionToken);
    }

    private List<String> listHeaderValues(String name) {
        return objectRequests.stream().map(headers -> headers.getFirst(name)).toList();
    }

    private void setProperty(SdkSystemSetting setting, String value) {
        propertyNames.add(setting.property());
        System.setProperty(setting.property(), value);
    }

    private static void sendReply(HttpExchange exchange, String body) throws IOException {
        sendReply(exchange, 200, body);
    }

    private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }
}
