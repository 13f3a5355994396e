package com.sonmar.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.sonmar.log.CutRound;
import com.sonmar.log.TableVersions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CutRoundBatcherTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicLong logPosition = new AtomicLong();

    @Test
    void batchSharesARoundThatStartsAfterItsLastQuery() {
        CutRoundBatcher batcher = createBatcher(Duration.ofHours(1), 31, 1);

        for (long position = 1; position <= 2; position++) {
            List<CompletableFuture<CutRound>> rounds =
                    Stream.generate(batcher::joinRound).limit(9).toList();
            assertThat(rounds).noneMatch(CompletableFuture::isDone);
            logPosition.set(position);
            CutRound last = batcher.joinRound().resultNow();

            assertThat(last.positions()).containsExactly(position);
            assertThat(rounds).allSatisfy(round -> assertThat(round.resultNow()).isSameAs(last));
        }
    }

    @Test
    void incompleteBatchStartsAfterTheDelay() {
        assertThat(createBatcher(Duration.ofMillis(20), 100, 100).joinRound()).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void fewClientsOrALowRateCauseNoDelay() {
        assertThat(createBatcher(Duration.ofHours(1), 16, 1000).joinRound()).isDone();
        assertThat(createBatcher(Duration.ofMillis(70), 100, 1).joinRound()).isDone();
        assertThat(createBatcher(Duration.ZERO, 100, 100).joinRound()).isDone();
    }

    /** Returns a batcher whose last second had {@code burstCount} bursts of {@code clientCount} concurrent queries. */
    private CutRoundBatcher createBatcher(Duration maxDelay, int clientCount, int burstCount) {
        Ticker clock = new Ticker() {
            @Override
            public long read() {
                return nowNanos.get();
            }
        };
        CutRoundBatcher batcher = new CutRoundBatcher(
                () -> CompletableFuture.completedFuture(
                        new CutRound(List.of(logPosition.get()), 0, TableVersions.ofAll(0), 0)),
                maxDelay,
                clock);
        for (int burst = 0; burst < burstCount; burst++) {
            Runnable[] queryEnds = new Runnable[clientCount];
            for (int client = 0; client < clientCount; client++) {
                queryEnds[client] = batcher.startQuery();
                assertThat(batcher.joinRound()).isDone();
            }
            Stream.of(queryEnds).forEach(Runnable::run);
        }
        nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
        return batcher;
    }
}
