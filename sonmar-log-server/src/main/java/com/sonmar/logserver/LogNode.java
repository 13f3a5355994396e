package com.sonmar.logserver;

import com.sonmar.common.concurrent.HandoffBatch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.runtime.ThreadEventLoop;
import com.sonmar.logserver.wal.FileDisk;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import com.sonmar.node.NodeContext;
import com.sonmar.node.RoleService;
import com.sonmar.rpc.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log role: runs a {@link LogServer} on real threads, files and connections. A cluster needs at least three. */
public final class LogNode implements RoleService {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogNode.class);
    private static final int WRITE_THREAD_COUNT = 3;
    private static final int READ_THREAD_COUNT = 4;

    private final ThreadEventLoop loop = new ThreadEventLoop("log-server", this::stopAfterFailure);
    private final ExecutorService writeExecutor = createExecutor("log-write-", WRITE_THREAD_COUNT);
    private final ExecutorService readExecutor = createExecutor("log-read-", READ_THREAD_COUNT);
    private final FileDisk disk;
    private final LogServer server;

    private LogNode(NodeContext context) throws IOException {
        disk = new FileDisk(getWalDirectory(context));
        Membership membership = context.metadata().getMembership();
        Supplier<List<NodeAddress>> memberAddresses = () ->
                membership.getMembers(Role.LOG).stream().map(Member::rpcAddress).toList();
        // Only the first call blocks, which the event loop must not do.
        LOGGER.info("registered log nodes: {}", memberAddresses.get());
        ServerEnvironment environment = new ServerEnvironment(
                loop,
                new SecureRandom(),
                context.rpcClient(),
                context.rpcServer(),
                context.metadata().getEpochStore(),
                disk,
                task -> writeExecutor.execute(() -> HandoffBatch.runBurst(task)),
                readExecutor,
                memberAddresses,
                context.meterRegistry());
        server = new LogServer(
                environment,
                context.self(),
                context.metadata().getClusterInfo(),
                context.metadata().readMinPositions(),
                context.settings());
    }

    /** Replays the write-ahead log and starts serving. */
    public static LogNode start(NodeContext context) {
        try {
            LogNode node = new LogNode(context);
            node.server.start();
            return node;
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.IO_ERROR, "cannot open the log in " + context.dataDirectory() + ": " + e, e);
        }
    }

    public static Path getWalDirectory(NodeContext context) {
        return context.dataDirectory().resolve("wal");
    }

    private static ExecutorService createExecutor(String threadName, int threadCount) {
        return Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name(threadName, 0).daemon().factory());
    }

    /** After a broken invariant the state in memory cannot be trusted, so the node acts as if it had crashed. */
    private void stopAfterFailure(Throwable failure) {
        LOGGER.error("the log server has failed and needs a restart", failure);
        server.stop();
    }

    @Override
    public boolean isReady() {
        return server.isReady() && !server.isIsolated();
    }

    @Override
    public boolean isReadOnly() {
        return !server.isWritable();
    }

    @Override
    public void startDrain() {
        server.startDrain();
    }

    @Override
    public boolean isDrained() {
        return server.isDrained();
    }

    @Override
    public void close() {
        loop.execute(server::stop);
        loop.close();
        writeExecutor.close();
        readExecutor.close();
        try {
            disk.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
