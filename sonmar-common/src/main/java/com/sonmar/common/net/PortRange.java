package com.sonmar.common.net;

import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Consecutive free loopback ports below the ephemeral range, so that no outgoing connection takes one. A socket on the
 * last port of each block of 100 reserves the block against other processes that use this class.
 */
public final class PortRange implements AutoCloseable {
    /** The number of usable ports in a range. */
    public static final int PORT_COUNT = 99;

    private static final int BLOCK_SIZE = PORT_COUNT + 1;
    private static final int FIRST_BLOCK = 70;
    /** The ephemeral range starts at 32,768 by default on Linux, but at 16,384 on some virtual machines. */
    private static final int END_BLOCK = 163;

    private static final int MAX_ATTEMPTS = 1000;

    private final int basePort;
    private final ServerSocket reservation;

    private PortRange(int basePort, ServerSocket reservation) {
        this.basePort = basePort;
        this.reservation = reservation;
    }

    public static PortRange reserve() {
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            Optional<PortRange> range =
                    tryReserve(ThreadLocalRandom.current().nextInt(FIRST_BLOCK, END_BLOCK) * BLOCK_SIZE);
            if (range.isPresent()) {
                return range.get();
            }
        }
        throw SqlState.INSUFFICIENT_RESOURCES.toException("no range of %d free ports was found", BLOCK_SIZE);
    }

    /** Reserves the range that starts at {@code basePort}, if it is free. */
    public static Optional<PortRange> tryReserve(int basePort) {
        Optional<PortRange> range = tryBind(basePort + PORT_COUNT).map(socket -> new PortRange(basePort, socket));
        if (range.isPresent()
                && !IntStream.range(basePort, basePort + PORT_COUNT).allMatch(PortRange::isFree)) {
            range.get().close();
            return Optional.empty();
        }
        return range;
    }

    /** Returns whether a server could listen on this loopback port now. */
    public static boolean isFree(int port) {
        Optional<ServerSocket> socket = tryBind(port);
        socket.ifPresent(PortRange::closeSocket);
        return socket.isPresent();
    }

    public int getBasePort() {
        return basePort;
    }

    @Override
    public void close() {
        closeSocket(reservation);
    }

    private static Optional<ServerSocket> tryBind(int port) {
        try {
            return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static void closeSocket(ServerSocket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
