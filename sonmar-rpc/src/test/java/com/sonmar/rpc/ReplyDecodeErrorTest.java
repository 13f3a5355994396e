package com.sonmar.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.net.PortRange;
import com.sonmar.common.settings.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReplyDecodeErrorTest {
    private static final RpcMethod<Boolean, Link> METHOD = new RpcMethod<>("links", Boolean.class, Link.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int LINK_COUNT = 300_000;
    private static final long ENCODER_STACK_BYTES = 512 << 20;

    record Link(@Nullable Link next) {}

    @Test
    void callFailsIfItsReplyOverflowsTheStack() {
        Settings settings = new Settings(Map.of());
        try (PortRange ports = PortRange.reserve();
                NettyTransport client = new NettyTransport(settings);
                NettyTransport server = new NettyTransport(settings)) {
            NodeAddress address = new NodeAddress("127.0.0.1", ports.getBasePort());
            server.register(METHOD, _ -> createDeepReply());
            server.listen(address);

            assertThat(client.call(address, METHOD, true, TIMEOUT))
                    .failsWithin(TIMEOUT.multipliedBy(2))
                    .withThrowableThat()
                    .withCauseInstanceOf(RpcException.class)
                    .withMessageContaining("StackOverflowError");
        }
    }

    /** The thread that completes the reply encodes it, once the server has attached its callback. */
    private static CompletableFuture<Link> createDeepReply() {
        CompletableFuture<Link> reply = new CompletableFuture<>();
        Thread.ofPlatform().stackSize(ENCODER_STACK_BYTES).daemon().start(() -> {
            Link link = new Link(null);
            for (int count = 0; count < LINK_COUNT; count++) {
                link = new Link(link);
            }
            while (reply.getNumberOfDependents() == 0) {
                Thread.onSpinWait();
            }
            reply.complete(link);
        });
        return reply;
    }
}
