package com.sonmar.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.settings.Settings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** S3 refuses a signature whose time is over 15 minutes from its own. The JDK's HTTP server cannot send another {@code Date}. */
class ObjectStoreClockTest {
    private static final DateTimeFormatter SIGNATURE_TIME = DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX");

    private volatile Duration serverOffset = Duration.ZERO;

    @Test
    void requestsSucceedWhileTheLocalClockIsWrongAndAfterItHasRecovered() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                ObjectStore store = new ObjectStore(
                        new Settings(Map.of("object-store.endpoints", "http://127.0.0.1:" + server.getLocalPort())))) {
            Thread.startVirtualThread(() -> serveRequests(server));
            for (Duration offset : List.of(Duration.ofMinutes(20), Duration.ofDays(-2), Duration.ZERO)) {
                serverOffset = offset;

                store.write(store.toLocation("key"), new byte[0]);

                assertThat(store.read(store.toLocation("key"))).isEmpty();
            }
        }
    }

    private void serveRequests(ServerSocket server) {
        while (!server.isClosed()) {
            try (Socket socket = server.accept()) {
                Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
                new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                        .lines()
                        .skip(1)
                        .takeWhile(line -> !line.isEmpty())
                        .map(line -> line.split(": ", 2))
                        .forEach(header -> headers.put(header[0], header[1]));
                String response = formatResponse(requireNonNull(headers.get("X-Amz-Date")));
                socket.getOutputStream().write(response.getBytes(US_ASCII));
            } catch (IOException e) {
                return;
            }
        }
    }

    private String formatResponse(String signatureTime) {
        ZonedDateTime now = ZonedDateTime.now(ZoneOffset.UTC).plus(serverOffset);
        Duration skew = Duration.between(now, ZonedDateTime.parse(signatureTime, SIGNATURE_TIME));
        boolean isAccepted = skew.abs().toMinutes() < 15;
        String body = isAccepted ? "" : "<Error><Code>RequestTimeTooSkewed</Code></Error>";
        return "HTTP/1.1 %s\r\nDate: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(
                        isAccepted ? "200 OK" : "403 Forbidden",
                        DateTimeFormatter.RFC_1123_DATE_TIME.format(now),
                        body.length(),
                        body);
    }
}
