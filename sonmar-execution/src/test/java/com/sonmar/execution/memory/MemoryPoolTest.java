package com.sonmar.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryPoolTest {
    private static final long CAPACITY_BYTES = 128_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private MemoryPool pool;

    @BeforeEach
    void createPool(@TempDir Path directory) {
        pool = new MemoryPool(CAPACITY_BYTES, CAPACITY_BYTES, new SpillSpace(directory, 51_200));
    }

    @Test
    void fullPoolServesSmallQueriesAndRefreshes() {
        MemoryBudget first = reserveBytes(pool.createBudget(), 90_000);
        reserveBytes(pool.createBudget(), 38_000);
        MemoryBudget small = reserveBytes(pool.createBudget(), 1000);
        reserveBytes(pool.createRefreshBudget(), 16_000);

        assertThatThrownBy(() -> reserveBytes(small, 1000)).hasMessageContaining("queries already hold 145000");
        first.close();
        reserveBytes(small, 1000);
        assertThat(pool.getReservedBytes()).isEqualTo(56_000);
        assertThatThrownBy(() -> reserveBytes(first, 1)).extracting("state").isEqualTo(SqlState.QUERY_CANCELED);
    }

    @Test
    void queryWithoutRoomWaitsAndHoldsNothing() {
        reserveBytes(pool.createBudget(), 60_000);
        assertSecondQueryWaits(budget -> reserveBytes(reserveBytes(budget, 500), 90_000));
        assertThat(pool.getReservedBytes()).isEqualTo(60_000);
    }

    @Test
    void transientCopiesMakeAQueryWaitButNotFail() {
        assertSecondQueryWaits(budget -> {
            budget.reserveTransientBytes(2 * CAPACITY_BYTES);
            reserveBytes(budget, 90_000);
        });
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void transientCopiesCountUntilTheQueryHasRun() {
        long reservedBytes = pool.runQuery(budget -> {
            budget.reserveTransientBytes(30_000);
            budget.createPhase().reserveTransientBytes(40_000);
            budget.reserveTransientBytes(20_000);
            return pool.getReservedBytes();
        });
        assertThat(reservedBytes).isEqualTo(40_000);
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void spillingQueriesTakeTurnsWithinTheSpillLimit() {
        assertSecondQueryWaits(budget -> {
            budget.spillBytes(new byte[50]);
            budget.spillBytes(new byte[40_000]);
        });
        assertThat(pool.getSpilledBytes()).isZero();
    }

    @Test
    void queryAboveItsOwnLimitFailsWithoutWaiting() {
        assertThatThrownBy(() -> pool.runQuery(budget -> reserveBytes(budget, 100_000)))
                .hasMessageContaining("the limit is 96000 bytes");
    }

    @Test
    void interruptedThreadLeavesTheSpillFileUsable() {
        try (MemoryBudget budget = pool.createBudget()) {
            Supplier<byte[]> reader = budget.spillBytes(new byte[] {7});
            Thread.currentThread().interrupt();
            assertThatThrownBy(reader::get).extracting("state").isEqualTo(SqlState.QUERY_CANCELED);
            Thread.interrupted();
            assertThat(reader.get()).containsExactly(7);
        }
    }

    private void assertSecondQueryWaits(Consumer<MemoryBudget> query) {
        CompletableFuture<Boolean> second = pool.runQuery(budget -> {
            try (budget) {
                query.accept(budget);
                long heldBytes = pool.getReservedBytes() + pool.getSpilledBytes();
                CompletableFuture<Boolean> result = CompletableFuture.supplyAsync(
                        () -> pool.runQuery(secondBudget -> {
                            query.accept(secondBudget);
                            secondBudget.close();
                            return true;
                        }),
                        Thread::startVirtualThread);
                while (pool.getQueuedCount() == 0 && !result.isDone()) {
                    Futures.sleep(Duration.ofMillis(1));
                }
                assertThat(result).isNotDone();
                assertThat(pool.getReservedBytes() + pool.getSpilledBytes()).isEqualTo(heldBytes);
                return result;
            }
        });
        assertThat(second).succeedsWithin(TIMEOUT);
    }

    private static MemoryBudget reserveBytes(MemoryBudget budget, long sizeInBytes) {
        budget.createPhase().createReservation().resize(sizeInBytes);
        return budget;
    }
}
