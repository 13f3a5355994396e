package com.sonmar.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    private static final Frame REQUEST = new Frame(Frame.Kind.REQUEST, 7, "method", new byte[] {1, 2, 3});
    private static final Frame PING = new Frame(Frame.Kind.PING, 0, "", Frame.NO_PAYLOAD);

    @Test
    void decodesFramesThatAreSplitAtAnyByte() {
        byte[] bytes = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(toBuffer(REQUEST), toBuffer(PING)));
        for (int split = 0; split <= bytes.length; split++) {
            EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());
            channel.writeInbound(
                    Unpooled.wrappedBuffer(bytes, 0, split),
                    Unpooled.wrappedBuffer(bytes, split, bytes.length - split));

            assertThat(channel.inboundMessages())
                    .usingRecursiveFieldByFieldElementComparator()
                    .containsExactly(REQUEST, PING);
        }
    }

    @Test
    void refusesEveryFlippedBitAndAllInputAfterIt() {
        byte[] bytes = ByteBufUtil.getBytes(toBuffer(REQUEST));
        byte[] padding = new byte[Frame.MAX_PAYLOAD_BYTES];
        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
            byte[] corrupt = bytes.clone();
            corrupt[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());

            // The padding completes a frame whose length has grown.
            assertThatThrownBy(() -> channel.writeInbound(Unpooled.wrappedBuffer(corrupt, padding)))
                    .isInstanceOf(CorruptedFrameException.class);
            channel.writeInbound(toBuffer(REQUEST));
            assertThat(channel.inboundMessages()).isEmpty();
        }
    }

    private static ByteBuf toBuffer(Frame frame) {
        return Unpooled.wrappedBuffer(frame.encode().prefix(), frame.payload());
    }
}
