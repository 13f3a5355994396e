package com.sonmar.metadata.zookeeper;

import com.sonmar.rpc.NodeAddress;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** A TCP proxy in front of one metadata server that can lose the reply to a chosen request. */
final class ReplyDroppingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
    private final AtomicReference<String> trigger = new AtomicReference<>();
    private final AtomicInteger droppedReplyCount = new AtomicInteger();
    private volatile boolean closeAfterDrop;

    ReplyDroppingProxy(NodeAddress server) throws IOException {
        int clientPort = new Ensemble(List.of(server)).getClientAddress(0).getPort();
        Thread.startVirtualThread(() -> ignoreDisconnect(() -> {
            while (true) {
                forwardConnection(listener.accept(), new Socket(server.host(), clientPort));
            }
        }));
    }

    private interface SocketAction {
        void run() throws IOException;
    }

    /** Returns the value of {@code metadata.servers} that leads through the proxy. */
    String getServersText() {
        return "127.0.0.1:" + (listener.getLocalPort() - 1);
    }

    /** Forwards the next request that contains {@code text}, and closes the connection in place of its reply. */
    void dropReplyTo(String text) {
        trigger.set(text);
    }

    /** Is like {@link #dropReplyTo}, and then refuses all connections. */
    void dropReplyAndClose(String text) {
        closeAfterDrop = true;
        trigger.set(text);
    }

    int getDroppedReplyCount() {
        return droppedReplyCount.get();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void forwardConnection(Socket client, Socket server) {
        AtomicBoolean dropping = new AtomicBoolean();
        startCopy(client, server, chunk -> {
            String text = trigger.get();
            if (text != null && chunk.contains(text) && trigger.compareAndSet(text, null)) {
                dropping.set(true);
            }
            return true;
        });
        startCopy(server, client, _ -> {
            if (dropping.get()) {
                droppedReplyCount.incrementAndGet();
                if (closeAfterDrop) {
                    ignoreDisconnect(this::close);
                }
            }
            return !dropping.get();
        });
    }

    private static void startCopy(Socket source, Socket target, Predicate<String> shouldForward) {
        Thread.startVirtualThread(() -> ignoreDisconnect(() -> {
            try (source;
                    target) {
                InputStream input = source.getInputStream();
                byte[] buffer = new byte[65_536];
                int length = input.read(buffer);
                while (length > 0 && shouldForward.test(new String(buffer, 0, length, StandardCharsets.ISO_8859_1))) {
                    target.getOutputStream().write(buffer, 0, length);
                    length = input.read(buffer);
                }
            }
        }));
    }

    private static void ignoreDisconnect(SocketAction action) {
        try {
            action.run();
        } catch (IOException e) {
            LoggerFactory.getLogger(ReplyDroppingProxy.class).debug("A socket was closed", e);
        }
    }
}
