package com.sonmar.rpc;

import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.concurrent.HandoffBatch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dispatches one connection's requests. It stops reading while unanswered requests and unsent replies exceed {@code
 * maxInFlightBytes}, so that TCP pushes back on the client.
 */
final class ServerConnection extends SimpleChannelInboundHandler<Frame> {
    private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);

    private final Channel channel;
    private final FrameWriter writer;
    private final Map<String, Handler<?, ?>> handlers;
    private final IntSupplier logHash;
    private final Executor replyWriter = this::submitWrites;
    private final long maxInFlightBytes;
    private final ReplyBudget.Account replyAccount;
    private long inFlightBytes;

    record Handler<Q, R>(
            RpcMethod<Q, R> method,
            boolean needsReservation,
            BiFunction<Q, ReplyReservation, CompletableFuture<R>> function) {
        CompletableFuture<byte[]> handleRequest(byte[] payload, ReplyReservation reservation) {
            try {
                return function.apply(WireCodec.decode(payload, method.requestType()), reservation)
                        .thenApply(reply -> Frame.encodePayload(reply, method.replyType()));
            } catch (RuntimeException | StackOverflowError e) {
                return CompletableFuture.failedFuture(e);
            }
        }
    }

    ServerConnection(
            Channel channel,
            Map<String, Handler<?, ?>> handlers,
            IntSupplier logHash,
            long maxInFlightBytes,
            ReplyBudget replyBudget) {
        this.channel = channel;
        writer = new FrameWriter(channel, byteCount -> addInFlightBytes(-byteCount));
        this.handlers = handlers;
        this.logHash = logHash;
        this.maxInFlightBytes = maxInFlightBytes;
        replyAccount = replyBudget.createAccount(this::closeStalledChannel);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame request) {
        // The callback captures these values and not the request, whose payload can then be collected.
        long callId = request.callId();
        String methodName = request.methodName();
        int requestBytes = Frame.getRetainedBytes(request.payload());
        addInFlightBytes(requestBytes);
        Handler<?, ?> handler = handlers.get(methodName);
        if (handler == null) {
            Frame.Kind kind = request.kind() == Frame.Kind.PING ? Frame.Kind.PONG : Frame.Kind.UNKNOWN_METHOD;
            sendReply(new Frame(kind, callId, "", Frame.NO_PAYLOAD), requestBytes, null);
            return;
        }
        int expectedHash = logHash.getAsInt();
        if (request.logHash() != expectedHash && request.logHash() != Frame.NO_LOG && expectedHash != Frame.NO_LOG) {
            sendReply(new Frame(Frame.Kind.OTHER_LOG, callId, "", Frame.NO_PAYLOAD), requestBytes, null);
            return;
        }
        ReplyBudget.Reservation reservation = handler.needsReservation() ? replyAccount.createReservation() : null;
        handler.handleRequest(request.payload(), reservation == null ? ReplyReservation.UNLIMITED : reservation)
                .whenComplete((payload, failure) -> sendReply(
                        failure == null
                                ? new Frame(Frame.Kind.REPLY, callId, "", payload)
                                : new Frame(Frame.Kind.FAILURE, callId, "", encodeFailure(methodName, failure)),
                        requestBytes,
                        reservation));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        replyAccount.cancelWaiters();
    }

    private void closeStalledChannel() {
        LOG.warn(
                "Closing the connection from {}: it has received no reply for {} ms, and other replies need the memory",
                channel.remoteAddress(),
                ReplyBudget.STALL_TIMEOUT.toMillis());
        // This skips the TLS handler, which would wait for the peer to receive its close_notify.
        if (channel.pipeline().firstContext() instanceof ChannelHandlerContext context) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    private static byte[] encodeFailure(String methodName, Throwable failure) {
        SonmarException exception = SonmarException.from(failure);
        if (exception.getState() == SqlState.INTERNAL_ERROR) {
            LOG.error("The handler of {} failed", methodName, exception);
        }
        return MessageCodec.encode(new Frame.Failure(exception.getState(), exception.getMessage()));
    }

    private void sendReply(Frame reply, int requestBytes, ReplyBudget.@Nullable Reservation reservation) {
        Frame.Encoded encoded = reply.encode();
        int replyBytes = Frame.getRetainedBytes(reply.payload());
        Runnable write = () -> {
            addInFlightBytes(replyBytes - requestBytes);
            if (reservation == null) {
                writer.writeFrame(encoded);
            } else {
                reservation.markSending();
                writer.writeFrame(encoded, reservation::releaseBytes);
            }
        };
        if (channel.eventLoop().inEventLoop()) {
            write.run();
        } else {
            HandoffBatch.submitTask(replyWriter, write);
        }
    }

    private void submitWrites(Runnable writes) {
        try {
            channel.eventLoop().execute(writes);
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropping replies to {}: the transport is closed", channel.remoteAddress());
        }
    }

    private void addInFlightBytes(int byteCount) {
        inFlightBytes += byteCount;
        channel.config().setAutoRead(inFlightBytes < maxInFlightBytes);
    }
}
