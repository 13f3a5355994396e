package com.sonmar.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class LogBindingTest {
    private static final RpcMethod<String, Boolean> ADD = new RpcMethod<>("add", String.class, Boolean.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void requestOfAnotherLogNeverReachesItsHandler() {
        try (NettyTransport server = new NettyTransport(Settings.DEFAULTS);
                NettyTransport client = new NettyTransport(Settings.DEFAULTS)) {
            List<String> handledRequests = new CopyOnWriteArrayList<>();
            server.register(ADD, request -> CompletableFuture.completedFuture(handledRequests.add(request)));
            AtomicReference<String> serverLogId = new AtomicReference<>("first-log");
            server.bindToLog(serverLogId::get);
            NodeAddress address = server.listen(new NodeAddress("127.0.0.1", 0));

            Futures.getResult(client.call(address, ADD, "unbound", TIMEOUT));
            client.bindToLog(() -> "first-log");
            Futures.getResult(client.call(address, ADD, "same log", TIMEOUT));
            serverLogId.set("restored-log");

            assertThatThrownBy(() -> client.call(address, ADD, "stale", TIMEOUT).join())
                    .cause()
                    .hasMessageContaining("another log ID")
                    .isInstanceOfSatisfying(
                            RpcException.class,
                            failure ->
                                    assertThat(failure.getDelivery()).isEqualTo(RpcException.Delivery.NOT_DELIVERED));
            assertThat(handledRequests).containsExactly("unbound", "same log");
        }
    }
}
