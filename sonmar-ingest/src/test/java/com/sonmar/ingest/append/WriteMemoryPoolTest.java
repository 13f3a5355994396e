package com.sonmar.ingest.append;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.memory.MemoryTree;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriteMemoryPoolTest {
    private static final long POOL_BYTES = 100;
    private static final long MAX_REQUEST_BYTES = 200;

    /** Its timeout of 0 makes each wait for memory an error. */
    private final WriteMemoryPool pool =
            new WriteMemoryPool(new MemoryTree(Long.MAX_VALUE), POOL_BYTES, MAX_REQUEST_BYTES, Duration.ZERO);

    @Test
    void anInputLeavesThePoolOnlyAfterItsPredecessorHasFinished() {
        WriteMemoryPool.Reservation first = pool.createReservation();
        first.reserveInput(POOL_BYTES, () -> {
            throw new AssertionError("an input that fits in the pool has waited");
        });
        try (WriteMemoryPool.Reservation second = pool.createReservation()) {
            second.reserveInput(POOL_BYTES + 1, () -> {
                first.createChild().reserve(1);
                first.close();
            });
            second.createChild().reserve(MAX_REQUEST_BYTES);

            assertThat(first.getSizeInBytes()).isZero();
            assertThat(second.getSizeInBytes()).isEqualTo(POOL_BYTES + 1 + MAX_REQUEST_BYTES);
        }
    }
}
