package com.sonmar.gateway.http;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The web console's static files: {@code /} and {@code /console/{name}}. */
final class ConsoleFiles {
    private static final Pattern PATH = Pattern.compile("/(console/[a-z-]+\\.(html|css|js))");
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

    private ConsoleFiles() {}

    static Optional<HttpReply> findFile(String path) throws IOException {
        Matcher matcher = PATH.matcher(path.equals("/") ? "/console/index.html" : path);
        try (InputStream file = matcher.matches() ? ConsoleFiles.class.getResourceAsStream(matcher.group(1)) : null) {
            return file == null
                    ? Optional.empty()
                    : Optional.of(new HttpReply(
                            HttpURLConnection.HTTP_OK,
                            CONTENT_TYPES.get(matcher.group(2)) + "; charset=utf-8",
                            file.readAllBytes()));
        }
    }
}
