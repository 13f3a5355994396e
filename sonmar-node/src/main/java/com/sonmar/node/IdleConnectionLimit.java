package com.sonmar.node;

import com.sonmar.common.concurrent.Loops;
import com.sonmar.common.memory.MemoryAccount;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.time.Duration;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the buffers of a server's idle connections in an account. While they fill it, each reply has {@code Connection: close}.
 * The JDK's own limit closes a connection without that header, which fails the client's next request.
 */
final class IdleConnectionLimit extends Filter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(IdleConnectionLimit.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Set<?> idleConnections;
    private final MemoryAccount account;
    private final long connectionBytes;
    private final Thread thread;
    private long countedBytes;

    IdleConnectionLimit(HttpContext context, MemoryAccount account, long connectionBytes) {
        idleConnections = getIdleConnections(context);
        this.account = account;
        this.connectionBytes = connectionBytes;
        thread = Thread.ofVirtual().name("idle-http-connections").start(this::updateAccount);
    }

    @Override
    public void doFilter(HttpExchange exchange, Chain chain) throws IOException {
        if (getIdleBytes() >= account.getLimitBytes()) {
            exchange.getResponseHeaders().set("Connection", "close");
        }
        chain.doFilter(exchange);
    }

    @Override
    public String description() {
        return "Limits the memory of idle connections";
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private long getIdleBytes() {
        return idleConnections.size() * connectionBytes;
    }

    private void updateAccount() {
        try {
            Loops.repeatUntilInterrupted("The count of idle HTTP connections", INTERVAL, () -> {
                long idleBytes = getIdleBytes();
                account.addBytes(idleBytes - countedBytes);
                countedBytes = idleBytes;
            });
        } finally {
            account.addBytes(-countedBytes);
        }
    }

    /** Returns the server's live, synchronized set. The JDK has no public way to it, so nodes open its package. */
    private static Set<?> getIdleConnections(HttpContext context) {
        try {
            return (Set<?>) readField(readField(context, "server"), "idleConnections");
        } catch (ReflectiveOperationException | InaccessibleObjectException e) {
            LOGGER.error("Cannot count the idle HTTP connections: {}", e.toString());
            return Set.of();
        }
    }

    private static Object readField(Object target, String name) throws ReflectiveOperationException {
        Field field = target.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(target);
    }
}
