package com.sonmar.gateway.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import java.io.IOException;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Interrupts the thread that created it once the client has closed its connection. Until it is closed, that thread must not read
 * from or write to the exchange.
 */
final class DisconnectWatcher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DisconnectWatcher.class);
    private static final Executor DELAYED_EXECUTOR =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Thread::startVirtualThread);

    /** The closing alerts of a TLS client, which are shorter than an encrypted request. */
    private static final int MAX_TLS_ALERT_BYTES = 80;

    private final Thread thread = Thread.currentThread();
    private @Nullable HttpExchange exchange;

    private DisconnectWatcher(HttpExchange exchange) {
        this.exchange = exchange;
    }

    static DisconnectWatcher watchClient(HttpExchange exchange) {
        DisconnectWatcher watcher = new DisconnectWatcher(exchange);
        DELAYED_EXECUTOR.execute(watcher::checkClient);
        return watcher;
    }

    @Override
    public synchronized void close() {
        exchange = null;
        Thread.interrupted();
    }

    private synchronized void checkClient() {
        if (exchange == null) {
            return;
        }
        try {
            if (hasEnded(getChannel(exchange), exchange instanceof HttpsExchange ? MAX_TLS_ALERT_BYTES : 0)) {
                thread.interrupt();
            } else {
                DELAYED_EXECUTOR.execute(this::checkClient);
            }
        } catch (IOException _) {
            thread.interrupt();
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            LOGGER.error("Cannot watch the connection of an HTTP query: {}", e.toString());
        }
    }

    /** A channel at its end is readable without having data. This consumes no byte of a pipelined request. */
    private static boolean hasEnded(SocketChannel channel, int maxUnreadBytes) throws IOException {
        channel.configureBlocking(false);
        try (Selector selector = Selector.open()) {
            channel.register(selector, SelectionKey.OP_READ);
            return selector.selectNow() > 0 && channel.socket().getInputStream().available() <= maxUnreadBytes;
        } finally {
            channel.configureBlocking(true);
        }
    }

    /** The JDK's server has no public way to the connection, so nodes open its package. */
    private static SocketChannel getChannel(HttpExchange exchange) throws ReflectiveOperationException {
        Object target = exchange;
        for (String name : List.of("getExchangeImpl", "getConnection", "getChannel")) {
            Method getter = target.getClass().getDeclaredMethod(name);
            getter.setAccessible(true);
            target = getter.invoke(target);
        }
        return (SocketChannel) target;
    }
}
