package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.log.AppendResult;
import com.sonmar.log.RequestRegistration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IdempotentRequestTest extends WriteFixture {
    private static final String LOG_KEY = EVENTS.id() + ":" + WITH_KEY.idempotencyKey();

    @Test
    void retryOnAnotherGatewaySearchesFromThePositionsBeforeTheFirstAttempt() {
        gateway.execute(createLoad(EVENTS, 1), NO_KEY);
        List<Long> ends = cluster.runCutRound().join().positions();

        cluster.appendHandler =
                _ -> CompletableFuture.completedFuture(new AppendResult.Unknown("the request was lost"));
        assertFails(SqlState.STATEMENT_COMPLETION_UNKNOWN, () -> gateway.execute(createLoad(EVENTS, 100), WITH_KEY));
        cluster.appendHandler = cluster.log::append;
        gateway.execute(createLoad(EVENTS, 100), NO_KEY);
        try (WriteService otherGateway = startGateway(Map.of())) {
            assertThat(captureMinPositions(otherGateway)).isEqualTo(ends);
        }
        assertThat(cluster.readRows(EVENTS)).hasSize(201);
    }

    @Test
    void retryOfAVersion1RegistrationSearchesAllPositions() {
        FakeCluster otherCluster = new FakeCluster();
        otherCluster.setTables(EVENTS);
        try (WriteService writer =
                new LogWriteService(otherCluster, null, otherCluster, otherCluster, new Settings(Map.of()))) {
            writer.execute(createLoad(EVENTS, 100), WITH_KEY);
        }
        byte[] context = MessageCodec.encode(Map.of("formatVersion", 1, "attemptId", "first"));
        byte[] digest = otherCluster
                .registerRequest(LOG_KEY, new RequestRegistration(new byte[0], context))
                .join()
                .digest();
        cluster.registerRequest(LOG_KEY, new RequestRegistration(digest, context))
                .join();

        assertThat(captureMinPositions(gateway)).containsExactly(0L, 0L, 0L, 0L);
    }

    private List<Long> captureMinPositions(WriteService writer) {
        Map<Integer, Long> positionsByShard = new TreeMap<>();
        cluster.appendHandler = request -> {
            positionsByShard.put(
                    request.shard(), requireNonNull(request.idempotentPart()).minPosition());
            return cluster.log.append(request);
        };
        writer.execute(createLoad(EVENTS, 100), WITH_KEY);
        return List.copyOf(positionsByShard.values());
    }
}
