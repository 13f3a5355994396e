package com.sonmar.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.security.ClusterTls;
import com.sonmar.common.settings.Settings;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A process's RPC client and server over TCP. They share one set of I/O threads; a peer gets one lazy connection. */
public final class NettyTransport implements RpcClient, RpcServer, AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;
    private static final int IDLE_PING_SECONDS = 25;
    private static final int MAX_READ_BYTES = 1 << 20;

    static {
        // It records a stack trace for one in 128 buffers.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }

    private final EventLoopGroup eventLoops;
    private final long maxInFlightBytes;
    private final @Nullable TlsHandlerFactory tlsHandlers;
    private final Map<String, ServerConnection.Handler<?, ?>> handlers = new ConcurrentHashMap<>();
    private final Map<NodeAddress, ClientConnection> connections = new ConcurrentHashMap<>();

    private final ReplyBudget replyBudget = new ReplyBudget(HeapLimit.UNSENT_REPLIES.getBytes(), System::nanoTime);

    private final AtomicBoolean isBudgetCheckScheduled = new AtomicBoolean();
    private final ChannelGroup serverChannels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private volatile IntSupplier logHash = () -> Frame.NO_LOG;

    public NettyTransport(Settings settings) {
        tlsHandlers = ClusterTls.load(settings).map(TlsHandlerFactory::new).orElse(null);
        int threadCount = settings.get(RpcSettings.IO_THREADS);
        if (threadCount == 0) {
            threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
        }
        maxInFlightBytes = settings.get(RpcSettings.MAX_IN_FLIGHT_BYTES);
        eventLoops = new BurstEventLoopGroup(threadCount);
    }

    /** Starts serving on {@code address} and returns it, with the chosen port in place of 0. */
    public NodeAddress listen(NodeAddress address) {
        ChannelFuture bind = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childHandler(createInitializer(channel -> {
                    serverChannels.add(channel);
                    return new ServerConnection(
                            channel, handlers, () -> logHash.getAsInt(), maxInFlightBytes, replyBudget);
                }))
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!bind.isSuccess()) {
            throw SqlState.SYSTEM_ERROR.toException("cannot listen for RPC on %s: %s", address, bind.cause());
        }
        serverChannels.add(bind.channel());
        return new NodeAddress(
                address.host(), ((InetSocketAddress) bind.channel().localAddress()).getPort());
    }

    /**
     * Names the log of this process in each request, and refuses each request that names another. A process that keeps no
     * state of a log, such as a metadata node, does not call this, and can exchange requests with every process.
     */
    public void bindToLog(Supplier<String> logId) {
        logHash = () -> logId.get().hashCode();
    }

    /** Closes the port and the connections to it, so that no more replies are sent. Outgoing calls still work. */
    public void stopListening() {
        serverChannels.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        addHandler(new ServerConnection.Handler<>(method, false, (request, _) -> handler.apply(request)));
    }

    @Override
    public <Q, R> void registerWithReservation(
            RpcMethod<Q, R> method, BiFunction<Q, ReplyReservation, CompletableFuture<R>> handler) {
        addHandler(new ServerConnection.Handler<>(method, true, handler));
        if (!isBudgetCheckScheduled.getAndSet(true)) {
            long intervalNanos = ReplyBudget.CHECK_INTERVAL.toNanos();
            var _ = eventLoops.scheduleWithFixedDelay(
                    replyBudget::checkTimeouts, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void addHandler(ServerConnection.Handler<?, ?> handler) {
        String methodName = handler.method().name();
        checkState(handlers.putIfAbsent(methodName, handler) == null, "method %s already has a handler", methodName);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        try {
            return getConnection(address)
                    .send(method, logHash.getAsInt(), Frame.encodePayload(request, method.requestType()), timeout);
        } catch (SonmarException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Closes all connections, which fails their calls. */
    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private ClientConnection getConnection(NodeAddress address) {
        if (eventLoops.isShuttingDown()) {
            throw new RpcException(RpcException.Delivery.NOT_DELIVERED, "the transport is closed", null);
        }
        ClientConnection connection = connections.get(address);
        if (connection != null && !connection.isClosed()) {
            return connection;
        }
        return connections.compute(
                address, (_, current) -> current == null || current.isClosed() ? openConnection(address) : current);
    }

    private ClientConnection openConnection(NodeAddress address) {
        EventLoop eventLoop = eventLoops.next();
        ClientConnection connection = new ClientConnection(address, eventLoop, maxInFlightBytes);
        ChannelFuture connect = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(createInitializer(channel -> {
                    channel.pipeline().addFirst(new IdleStateHandler(IDLE_PING_SECONDS, 0, 0));
                    return connection;
                }))
                .connect(address.host(), address.port());
        connect.addListener(_ -> connection.finishConnect(connect));
        return connection;
    }

    private ChannelInitializer<Channel> createInitializer(Function<Channel, ChannelHandler> createHandler) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                // The default allocator frees and zeroes its chunks again and again.
                channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);
                channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(512, 8192, MAX_READ_BYTES));
                if (tlsHandlers != null) {
                    channel.pipeline().addLast(tlsHandlers.createHandler(channel));
                }
                channel.pipeline().addLast(new FrameDecoder(), createHandler.apply(channel));
            }
        };
    }
}
