package com.sonmar.benchmark.target;

import com.google.common.collect.Maps;
import com.sonmar.common.security.ClusterTls;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.localcluster.ClusterCredentials;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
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

    /** Returns {@link #PLAIN_TEXT} if {@code directory} is null. */
    public static GatewayAccess readCredentials(@Nullable Path directory) throws IOException {
        if (directory == null) {
            return PLAIN_TEXT;
        }
        return new GatewayAccess(
                directory.resolve(ClusterCredentials.CA_FILE),
                Files.readString(directory.resolve(ClusterCredentials.ADMIN_PASSWORD_FILE))
                        .strip());
    }

    public HttpClient.Builder createHttpClient() {
        return caFile == null
                ? HttpClient.newBuilder()
                : HttpClient.newBuilder().sslContext(ClusterTls.createClientContext(caFile));
    }

    public HttpRequest.Builder createRequest(String hostAndPath) {
        return HttpRequest.newBuilder(URI.create((caFile == null ? "http://" : "https://") + hostAndPath))
                .header(
                        "Authorization",
                        "Basic "
                                + Base64.getEncoder()
                                        .encodeToString(("sonmar:" + password).getBytes(StandardCharsets.UTF_8)));
    }

    public Properties createJdbcProperties() {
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

    /** Returns the options of {@code sonmar import}, which connects to the nodes with a host's key. */
    List<String> createImportOptions(GatewayAddress gateway) {
        String url = Maps.fromProperties(createJdbcProperties()).entrySet().stream()
                .filter(property -> !property.getKey().equals("password"))
                .map(property ->
                        property.getKey() + "=" + URLEncoder.encode(property.getValue(), StandardCharsets.UTF_8))
                .collect(Collectors.joining("&", "--url=" + gateway.getJdbcUrl() + "?", ""));
        return caFile == null
                ? List.of(url)
                : List.of(
                        url,
                        "--set=" + SecuritySettings.CA_FILE.key() + "=" + caFile,
                        "--set=" + SecuritySettings.KEY_STORE.key() + "="
                                + caFile.resolveSibling(ClusterCredentials.HOST_KEY_FILE));
    }
}
