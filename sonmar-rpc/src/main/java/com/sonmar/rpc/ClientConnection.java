package com.sonmar.rpc;

import com.google.common.base.Throwables;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.concurrent.HandoffBatch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.rpc.RpcException.Delivery;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The calls on one connection, which is connecting, then open, then closed for good. Only {@link #send} may be called
 * from outside the event loop.
 *
 * <p>After a call times out, a ping tests the connection. No answer closes it, because TCP's own retransmission backoff
 * would keep it unusable for minutes after a partition heals.
 */
final class ClientConnection extends SimpleChannelInboundHandler<Frame> {
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);
    private static final long MIN_EXPIRY_INTERVAL_NANOS = 2_000_000;
    private static final long MAX_TIMEOUT_NANOS = Long.MAX_VALUE / 4;
    private static final int MAX_INLINE_DECODE_BYTES = 256 << 10;

    private final NodeAddress address;
    private final EventLoop eventLoop;
    private final Executor callStarter = this::submitCalls;
    private final long maxUnsentBytes;
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicLong lastCallId = new AtomicLong();
    private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
    private @Nullable FrameWriter writer;

    /** One timer serves all calls, since nearly all of them end before their deadlines. */
    private @Nullable Future<?> expiryTimer;

    private long expiryNanos;
    private @Nullable Future<?> pingTimer;
    private volatile @Nullable String closeReason;
    private volatile @Nullable Throwable connectFailure;

    private static final class Call<R> {
        final RpcMethod<?, R> method;
        final long id;
        final int requestBytes;
        final Duration timeout;
        final long deadlineNanos;
        final CompletableFuture<R> result = new CompletableFuture<>();

        /** Null once it is written to the channel. */
        Frame.@Nullable Encoded request;

        Call(RpcMethod<?, R> method, Frame frame, Duration timeout) {
            this.method = method;
            this.id = frame.callId();
            this.requestBytes = Frame.getRetainedBytes(frame.payload());
            this.request = frame.encode();
            this.timeout = timeout;
            this.deadlineNanos = System.nanoTime() + Math.min(TimeUnit.NANOSECONDS.convert(timeout), MAX_TIMEOUT_NANOS);
        }

        void complete(Frame reply) {
            try {
                if (reply.kind() == Frame.Kind.REPLY) {
                    result.complete(WireCodec.decode(reply.payload(), method.replyType()));
                } else {
                    Frame.Failure failure = MessageCodec.decode(reply.payload(), Frame.Failure.class);
                    result.completeExceptionally(new SonmarException(failure.state(), failure.message()));
                }
            } catch (RuntimeException | Error e) {
                // The call has no timeout any more, so it must end here.
                result.completeExceptionally(new RpcException(Delivery.UNKNOWN, e.toString(), e));
            }
        }
    }

    ClientConnection(NodeAddress address, EventLoop eventLoop, long maxUnsentBytes) {
        this.address = address;
        this.eventLoop = eventLoop;
        this.maxUnsentBytes = maxUnsentBytes;
    }

    boolean isClosed() {
        return closeReason != null;
    }

    <R> CompletableFuture<R> send(RpcMethod<?, R> method, int logHash, byte[] payload, Duration timeout) {
        Call<R> call = new Call<>(
                method,
                new Frame(Frame.Kind.REQUEST, lastCallId.incrementAndGet(), logHash, method.name(), payload),
                timeout);
        long queuedBytes = unsentBytes.getAndAdd(call.requestBytes);
        if (queuedBytes > maxUnsentBytes) {
            unsentBytes.addAndGet(-call.requestBytes);
            return CompletableFuture.failedFuture(RpcException.createSendQueueFull(describeFailure(
                    call, queuedBytes + " unsent bytes exceed " + RpcSettings.MAX_IN_FLIGHT_BYTES.key())));
        }
        HandoffBatch.submitTask(callStarter, () -> startCall(call));
        return call.result;
    }

    private void submitCalls(Runnable startCalls) {
        try {
            eventLoop.execute(startCalls);
        } catch (RejectedExecutionException e) {
            closeReason = "the transport is closed";
            startCalls.run();
        }
    }

    void finishConnect(ChannelFuture connect) {
        if (!connect.isSuccess()) {
            connectFailure = connect.cause();
            failAllCalls(String.valueOf(connect.cause().getMessage()));
            return;
        }
        writer = new FrameWriter(connect.channel(), byteCount -> unsentBytes.addAndGet(-byteCount));
        List.copyOf(calls.values()).forEach(this::writeRequest);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame reply) {
        Call<?> call = calls.remove(reply.callId());
        if (call == null) {
            return;
        }
        if (reply.kind() == Frame.Kind.UNKNOWN_METHOD) {
            reportFailure(call, Delivery.NOT_DELIVERED, "the node does not serve this method yet");
        } else if (reply.kind() == Frame.Kind.OTHER_LOG) {
            reportFailure(
                    call,
                    Delivery.NOT_DELIVERED,
                    "the node has another log ID: it belongs to another cluster, or one of the two processes missed a restore");
        } else if (reply.payload().length > MAX_INLINE_DECODE_BYTES) {
            Thread.startVirtualThread(() -> call.complete(reply));
        } else {
            call.complete(reply);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (pingTimer != null) {
            pingTimer.cancel(false);
            pingTimer = null;
        }
    }

    /** The server may have abandoned the connection during a partition, which a long call would not notice. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && !calls.isEmpty()) {
            sendPing();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failAllCalls("the connection was closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // BoringSSL reports a refused certificate only in the cause.
        failAllCalls(Throwables.getRootCause(cause).toString());
        context.close();
    }

    private void startCall(Call<?> call) {
        String reason = closeReason;
        if (reason != null) {
            failCall(call, reason);
            return;
        }
        calls.put(call.id, call);
        scheduleExpiry(call.deadlineNanos);
        writeRequest(call);
    }

    private void writeRequest(Call<?> call) {
        Frame.Encoded request = call.request;
        if (writer != null && request != null && !isClosed()) {
            call.request = null;
            writer.writeFrame(request);
        }
    }

    private void scheduleExpiry(long deadlineNanos) {
        if (expiryTimer == null || deadlineNanos - expiryNanos < 0) {
            cancelExpiry();
            expiryNanos = deadlineNanos;
            expiryTimer =
                    eventLoop.schedule(this::expireCalls, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void cancelExpiry() {
        if (expiryTimer != null) {
            expiryTimer.cancel(false);
            expiryTimer = null;
        }
    }

    private void expireCalls() {
        expiryTimer = null;
        long nowNanos = System.nanoTime();
        for (Call<?> call : List.copyOf(calls.values())) {
            if (call.deadlineNanos - nowNanos <= 0) {
                calls.remove(call.id);
                failCall(call, "no reply within " + call.timeout.toMillis() + " ms");
                sendPing();
            }
        }
        calls.values().stream()
                .mapToLong(call -> call.deadlineNanos - nowNanos)
                .min()
                .ifPresent(delayNanos -> scheduleExpiry(nowNanos + Math.max(delayNanos, MIN_EXPIRY_INTERVAL_NANOS)));
    }

    private void sendPing() {
        if (writer != null && pingTimer == null) {
            writer.writeFrame(new Frame(Frame.Kind.PING, 0, "", Frame.NO_PAYLOAD).encode());
            pingTimer = eventLoop.schedule(writer::closeChannel, PING_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void failAllCalls(String reason) {
        closeReason = reason;
        cancelExpiry();
        for (Call<?> call : List.copyOf(calls.values())) {
            calls.remove(call.id);
            failCall(call, reason);
        }
    }

    private void failCall(Call<?> call, String reason) {
        Frame.Encoded request = call.request;
        if (request != null) {
            call.request = null;

            unsentBytes.addAndGet(-call.requestBytes);
        }
        reportFailure(call, request == null ? Delivery.UNKNOWN : Delivery.NOT_DELIVERED, reason);
    }

    private void reportFailure(Call<?> call, Delivery delivery, String reason) {
        call.result.completeExceptionally(new RpcException(delivery, describeFailure(call, reason), connectFailure));
    }

    private String describeFailure(Call<?> call, String reason) {
        return call.method.name() + " on " + address + " failed: " + reason;
    }
}
