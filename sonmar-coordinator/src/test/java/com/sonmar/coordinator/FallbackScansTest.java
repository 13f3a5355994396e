package com.sonmar.coordinator;

import static com.sonmar.coordinator.FallbackScans.MAX_TABLE_SCAN_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.incremental.request.CacheOutcome;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FallbackScansTest {
    private final FallbackScans scans = new FallbackScans();

    @Test
    void runsAllScansOfATableWithBoundedConcurrency() {
        AtomicInteger runningCount = new AtomicInteger();
        List<CacheOutcome> misses = Collections.nCopies(4 * MAX_TABLE_SCAN_COUNT, CacheOutcome.TOO_MANY_ROWS);

        List<Integer> counts = TaskGroup.mapConcurrently(
                misses,
                misses.size(),
                miss -> scans.runScan(1, miss, () -> {
                    runningCount.incrementAndGet();
                    Futures.sleep(Duration.ofMillis(20));
                    return runningCount.getAndDecrement();
                }));

        assertThat(counts).hasSameSizeAs(misses).allMatch(count -> count <= MAX_TABLE_SCAN_COUNT);
    }
}
