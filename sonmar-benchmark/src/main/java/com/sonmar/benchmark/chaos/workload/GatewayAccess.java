package com.sonmar.benchmark.chaos.workload;

import com.sonmar.common.security.ClusterTls;
import com.sonmar.localcluster.ClusterCredentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** How a client connects as the user sonmar: in plain text, or with the credentials that {@code sonmar configure} wrote. */
public final class GatewayAccess {
    public static final GatewayAccess PLAIN_TEXT = new GatewayAccess(null, "");

    private final @Nullable Path caFile;
    private final String password;

    private GatewayAccess(@Nullable Path caFile, String password) {
        this.caFile = caFile;
        this.password = password;
    }

    public static GatewayAccess readCredentials(Path directory) throws IOException {
        return new GatewayAccess(
                directory.resolve(ClusterCredentials.CA_FILE),
                Files.readString(directory.resolve(ClusterCredentials.ADMIN_PASSWORD_FILE))
                        .strip());
    }

    HttpClient.Builder createHttpClient() {
        return caFile == null
                ? HttpClient.newBuilder()
                : HttpClient.newBuilder().sslContext(ClusterTls.createClientContext(caFile));
    }

    HttpRequest.Builder createRequest(String hostAndPath) {
        return HttpRequest.newBuilder(URI.create((caFile == null ? "http://" : "https://") + hostAndPath))
                .header(
                        "Authorization",
                        "Basic "
                                + Base64.getEncoder()
                                        .encodeToString(("sonmar:" + password).getBytes(StandardCharsets.UTF_8)));
    }

    Properties createJdbcProperties() {
        Properties properties = new Properties();
        properties.putAll(
                caFile == null
                        ? Map.of("user", "sonmar", "sslmode", "disable")
                        : Map.of(
                                "user",
                                "sonmar",
                                "password",
                                password,
                                "sslmode",
                                "verify-full",
                                "sslrootcert",
                                caFile.toString()));
        return properties;
    }
}
