package com.sonmar.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Turns bytes into {@link Frame}s. It copies each payload once, into an array of its final size, where a cumulating
 * decoder would copy a large one several times. After a corrupt frame it discards all input.
 */
final class FrameDecoder extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Frame.Kind[] KINDS = Frame.Kind.values();
    private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

    private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
    private ByteBuffer name = EMPTY;
    private ByteBuffer payload = EMPTY;
    private Frame.Kind kind = Frame.Kind.REQUEST;
    private int checksum;
    private long callId;
    private int logHash;
    private boolean corrupt;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {

        while (input.isReadable() && !corrupt) {
            if (header.hasRemaining()) {
                if (!fillBuffer(header, input)) {
                    return;
                }
                parseHeader();
            }
            if (fillBuffer(name, input) && fillBuffer(payload, input)) {
                context.fireChannelRead(finishFrame());
            }
        }
    }

    /** Returns whether {@code target} is full. */
    private static boolean fillBuffer(ByteBuffer target, ByteBuf input) {
        int byteCount = Math.min(target.remaining(), input.readableBytes());
        input.readBytes(target.array(), target.position(), byteCount);
        return !target.position(target.position() + byteCount).hasRemaining();
    }

    private void parseHeader() {
        checksum = header.flip().getInt();
        byte version = header.get();
        int kindIndex = Byte.toUnsignedInt(header.get());
        int nameLength = header.getChar();
        int payloadLength = header.getInt();
        callId = header.getLong();
        logHash = header.getInt();
        if (version != Frame.PROTOCOL_VERSION
                || kindIndex >= KINDS.length
                || payloadLength < 0
                || payloadLength > Frame.MAX_PAYLOAD_BYTES) {
            throw markCorrupt("invalid frame header: protocol version %d, kind %d, payload length %d"
                    .formatted(version, kindIndex, payloadLength));
        }
        kind = KINDS[kindIndex];
        name = ByteBuffer.allocate(nameLength);
        payload = ByteBuffer.allocate(payloadLength);
    }

    private Frame finishFrame() {
        if (Frame.computeChecksum(header.array(), name.array(), payload.array()) != checksum) {
            throw markCorrupt("checksum mismatch in a frame with " + payload.capacity() + " payload bytes");
        }
        Frame frame =
                new Frame(kind, callId, logHash, new String(name.array(), StandardCharsets.UTF_8), payload.array());
        header.clear();
        payload = EMPTY;
        return frame;
    }

    private CorruptedFrameException markCorrupt(String message) {
        corrupt = true;
        return new CorruptedFrameException(message);
    }
}
