package com.sonmar.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** Writes the frames that one iteration of the event loop produces for a channel as one buffer. It is confined to that loop. */
final class FrameWriter {
    private static final int MAX_PENDING_BYTES = 256 << 10;

    private final Channel channel;
    private final IntConsumer onRelease;
    private final List<Frame.Encoded> pendingFrames = new ArrayList<>();
    private final List<Runnable> pendingCallbacks = new ArrayList<>();
    private int pendingBytes;
    private int retainedBytes;

    /** {@code onRelease} gets the retained bytes of frames that have been sent or have failed. */
    FrameWriter(Channel channel, IntConsumer onRelease) {
        this.channel = channel;
        this.onRelease = onRelease;
    }

    /** Runs {@code onCompletion} when {@code frame} has been sent or has failed. */
    void writeFrame(Frame.Encoded frame, Runnable onCompletion) {
        pendingCallbacks.add(onCompletion);
        writeFrame(frame);
    }

    void writeFrame(Frame.Encoded frame) {
        pendingFrames.add(frame);
        pendingBytes += frame.prefix().length + frame.payload().length;
        retainedBytes += Frame.getRetainedBytes(frame.payload());
        if (pendingBytes >= MAX_PENDING_BYTES || channel.eventLoop().isShuttingDown()) {
            flushFrames();
        } else if (pendingFrames.size() == 1) {
            channel.eventLoop().execute(this::flushFrames);
        }
    }

    void closeChannel() {
        channel.close();
    }

    /** Any failure closes the channel, because a later frame must not arrive without these. */
    private void flushFrames() {
        if (pendingFrames.isEmpty()) {
            return;
        }
        List<Frame.Encoded> frames = List.copyOf(pendingFrames);
        int byteCount = pendingBytes;
        int releasedBytes = retainedBytes;
        List<Runnable> callbacks = List.copyOf(pendingCallbacks);
        pendingCallbacks.clear();
        pendingFrames.clear();
        pendingBytes = 0;
        retainedBytes = 0;
        try {
            ByteBuf buffer = channel.alloc().ioBuffer(byteCount);
            for (Frame.Encoded frame : frames) {
                buffer.writeBytes(frame.prefix()).writeBytes(frame.payload());
            }
            channel.writeAndFlush(buffer).addListener(write -> {
                onRelease.accept(releasedBytes);
                callbacks.forEach(Runnable::run);
                if (!write.isSuccess()) {
                    closeChannel();
                }
            });
        } catch (OutOfMemoryError e) {
            callbacks.forEach(Runnable::run);
            channel.pipeline().fireExceptionCaught(e);
        }
    }
}
