package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Membership;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each attempt outlasts {@code query.retry-timeout}. */
class WorkerClientTest {
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 1);
    private static final Member WORKER = new Member("worker-1", Role.WORKER, 1, "a", ADDRESS, ADDRESS, 1);
    private static final SonmarException FAILURE = SqlState.SYSTEM_ERROR.toException("the reply is late");

    private final WorkerClient client = new WorkerClient(
            Reflection.newProxy(RpcClient.class, (_, _, _) -> new CompletableFuture<>()),
            Reflection.newProxy(
                    Membership.class, (_, _, arguments) -> arguments[0] == Role.WORKER ? List.of(WORKER) : List.of()),
            1,
            new Settings(Map.of(DispatchSettings.RETRY_TIMEOUT.key(), "1ms")));
    private int attemptCount;

    @Test
    void retriesBeyondTheTimeoutOnAWorkerThatHasRepliedSinceTheFirstFailure() {
        assertThat(runAttempts(3, true)).containsExactly("result");
    }

    @Test
    void failsAfterSixAttemptsOnAWorkerThatReplies() {
        assertThatThrownBy(() -> runAttempts(Integer.MAX_VALUE, true)).hasMessage(FAILURE.getMessage());
        assertThat(attemptCount).isEqualTo(6);
    }

    @Test
    void failsAtTheTimeoutOnASilentWorker() {
        assertThatThrownBy(() -> runAttempts(3, false)).hasMessage(FAILURE.getMessage());
        assertThat(attemptCount).isLessThanOrEqualTo(2);
    }

    @Test
    void fullSendQueueDoesNotFailAWorkerThatReplies() {
        client.getDirectory().recordReply(WORKER);

        client.prepareRetry(
                WORKER, WorkerClient.Attempt.FIRST, RpcException.createSendQueueFull("too many unsent bytes"));
        assertThat(client.getDirectory().isAvailable(WORKER)).isTrue();

        client.prepareRetry(WORKER, WorkerClient.Attempt.FIRST, FAILURE);
        assertThat(client.getDirectory().isAvailable(WORKER)).isFalse();
    }

    private List<String> runAttempts(int failureCount, boolean hasReplies) {
        return client.runParts(List.of(0), (_, units) -> Map.of(WORKER, units), (worker, _, _, _) -> {
            Futures.sleep(Duration.ofMillis(2));
            if (hasReplies) {
                client.getDirectory().recordReply(worker);
            }
            if (++attemptCount <= failureCount) {
                throw FAILURE;
            }
            return "result";
        });
    }
}
