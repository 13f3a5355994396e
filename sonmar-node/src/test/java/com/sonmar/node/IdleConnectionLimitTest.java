package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class IdleConnectionLimitTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** One idle connection fills the account. */
    @Test
    void countsIdleConnectionsAndClosesFurtherOnes() throws IOException {
        MemoryAccount account = new MemoryTree(1 << 20).getAccount(MemoryUse.IDLE_HTTP_CONNECTIONS);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        HttpContext context =
                server.createContext("/", exchange -> NodeHttpServer.sendResponse(exchange, 200, "text/plain", "body"));
        try (IdleConnectionLimit limit = new IdleConnectionLimit(context, account, account.getLimitBytes())) {
            context.getFilters().add(limit);
            server.start();
            try (Socket _ = sendRequest(server)) {
                await().atMost(TIMEOUT).until(() -> account.getUsedBytes() == account.getLimitBytes());
                try (Socket second = sendRequest(server)) {
                    assertThat(second.getInputStream())
                            .asString(StandardCharsets.UTF_8)
                            .contains("Connection: close")
                            .endsWith("body");
                }
            }
            await().atMost(TIMEOUT).until(() -> account.getUsedBytes() == 0);
        } finally {
            server.stop(0);
        }
    }

    private static Socket sendRequest(HttpServer server) throws IOException {
        Socket socket =
                new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
        socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        return socket;
    }
}
