package com.sonmar.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.net.PortRange;
import com.sonmar.common.settings.Settings;
import com.sonmar.rpc.RpcException.Delivery;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NettyTransportTest {
    private static final RpcMethod<Message, Message> ECHO = new RpcMethod<>("echo", Message.class, Message.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Message SMALL = new Message(0, new byte[0]);
    private static final Settings SETTINGS = new Settings(Map.of("rpc.max-in-flight-bytes", "1MiB"));

    private final PortRange ports = PortRange.reserve();
    private final NodeAddress address = new NodeAddress("127.0.0.1", ports.getBasePort());
    private final NettyTransport client = new NettyTransport(SETTINGS);
    private final NettyTransport server = new NettyTransport(SETTINGS);

    record Message(int sequence, byte[] bytes) {}

    @AfterEach
    void closeTransports() {
        client.close();
        server.close();
        ports.close();
    }

    @Test
    void requestsOfOneThreadArriveInOrder() {
        List<Integer> arrivals = Collections.synchronizedList(new ArrayList<>());
        startServer(request -> {
            arrivals.add(request.sequence());
            return CompletableFuture.supplyAsync(() -> request);
        });

        List<Integer> sequences = IntStream.range(0, 2000).boxed().toList();
        List<CompletableFuture<Message>> replies = sequences.stream()
                .map(sequence -> sendRequest(new Message(sequence, new byte[10])))
                .toList();

        assertThat(replies.stream().map(reply -> reply.join().sequence())).isEqualTo(sequences);
        assertThat(arrivals).isEqualTo(sequences);
    }

    @Test
    void carriesMessagesUpToTheFrameLimit() {
        startServer(CompletableFuture::completedFuture);
        byte[] bytes = new byte[Frame.MAX_PAYLOAD_BYTES - 100];
        new Random(1).nextBytes(bytes);

        assertThat(Arrays.equals(sendRequest(new Message(0, bytes)).join().bytes(), bytes))
                .isTrue();
        assertThat(getFailure(sendRequest(new Message(0, new byte[Frame.MAX_PAYLOAD_BYTES])))
                        .getState())
                .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    }

    @Test
    void handlerFailureKeepsItsStateAndMessage() {
        startServer(request -> switch (request.sequence()) {
            case 0 -> throw SqlState.DIVISION_BY_ZERO.toException("division by zero");
            case 1 -> CompletableFuture.failedFuture(new RpcException(Delivery.NOT_DELIVERED, "nested call", null));
            default -> CompletableFuture.completedFuture(new Message(0, new byte[Frame.MAX_PAYLOAD_BYTES]));
        });

        SonmarException thrown = getFailure(sendRequest(SMALL));
        assertThat(thrown.getState()).isEqualTo(SqlState.DIVISION_BY_ZERO);
        assertThat(thrown).hasMessage("division by zero");
        assertThat(getFailure(sendRequest(new Message(1, new byte[0])))).isExactlyInstanceOf(SonmarException.class);
        assertThat(getFailure(sendRequest(new Message(2, new byte[0]))).getState())
                .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    }

    @Test
    void requestIsNotDeliveredUntilAServerHasAHandler() {
        assertDelivery(sendRequest(SMALL), Delivery.NOT_DELIVERED);
        assertThat(getFailure(sendRequest(SMALL))).hasCauseInstanceOf(ConnectException.class);
        server.listen(address);
        assertDelivery(sendRequest(SMALL), Delivery.NOT_DELIVERED);

        server.register(ECHO, CompletableFuture::completedFuture);
        assertThat(sendRequest(SMALL).join().sequence()).isZero();
    }

    @Test
    void deliveryIsUnknownAfterATimeoutOrALostConnection() {
        AtomicInteger arrivalCount = new AtomicInteger();
        startServer(_ -> {
            arrivalCount.incrementAndGet();
            return new CompletableFuture<>();
        });
        CompletableFuture<Message> unanswered = sendRequest(SMALL);
        await().until(() -> arrivalCount.get() == 1);

        assertDelivery(client.call(address, ECHO, SMALL, Duration.ofMillis(50)), Delivery.UNKNOWN);
        assertThat(unanswered).isNotDone();
        server.close();
        assertDelivery(unanswered, Delivery.UNKNOWN);
    }

    @Test
    void timeoutClosesAConnectionThatAnswersNoPing() throws IOException {
        try (ServerSocket silent = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<Message> unanswered = sendRequest(SMALL);
            try (Socket accepted = silent.accept()) {
                accepted.getInputStream().read();
                assertDelivery(client.call(address, ECHO, SMALL, Duration.ofMillis(50)), Delivery.UNKNOWN);

                assertThat(getFailure(unanswered)).hasMessageContaining("the connection was closed");
            }
        }
    }

    @Test
    void longCallFailsWhenItsConnectionIsSilent() throws IOException {
        try (ServerSocket silent = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<Message> call = client.call(address, ECHO, SMALL, Duration.ofHours(1));
            try (Socket accepted = silent.accept()) {
                accepted.getInputStream().read();

                assertThat(call)
                        .failsWithin(Duration.ofSeconds(50))
                        .withThrowableThat()
                        .withMessageContaining("the connection was closed");
            }
        }
    }

    @Test
    void slowServerMakesTheClientRefuseCallsAndThenRecovers() {
        CompletableFuture<Message> gate = new CompletableFuture<>();
        AtomicInteger arrivalCount = new AtomicInteger();
        startServer(_ -> {
            arrivalCount.incrementAndGet();
            return gate;
        });
        Message large = new Message(0, new byte[2 << 20]);
        List<CompletableFuture<Message>> accepted = new ArrayList<>(List.of(sendRequest(large)));
        await().until(() -> arrivalCount.get() == 1);

        CompletableFuture<Message> last = sendRequest(large);
        while (!last.isDone()) {
            accepted.add(last);
            last = sendRequest(large);
        }
        assertDelivery(last, Delivery.NOT_DELIVERED);
        assertThat(((RpcException) getFailure(last)).mayBeDelay()).isTrue();
        assertThat(arrivalCount).hasValue(1);

        gate.complete(SMALL);
        accepted.forEach(CompletableFuture::join);
        assertThat(arrivalCount).hasValue(accepted.size());
        assertThat(sendRequest(large).join().sequence()).isZero();
    }

    private void startServer(Function<Message, CompletableFuture<Message>> handler) {
        server.register(ECHO, handler);
        server.listen(address);
    }

    private CompletableFuture<Message> sendRequest(Message request) {
        return client.call(address, ECHO, request, TIMEOUT);
    }

    private static SonmarException getFailure(CompletableFuture<Message> reply) {
        return catchThrowableOfType(SonmarException.class, () -> Futures.getResult(reply));
    }

    private static void assertDelivery(CompletableFuture<Message> reply, Delivery expected) {
        assertThat(getFailure(reply))
                .isInstanceOfSatisfying(
                        RpcException.class,
                        failure -> assertThat(failure.getDelivery()).isEqualTo(expected));
    }
}
