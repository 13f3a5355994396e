package com.sonmar.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScanAdmissionTest {
    private static final long MEDIUM_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LONG_NANOS = Duration.ofMinutes(1).toNanos();

    @Test
    void refusesOnlyTheLevelThatIsFull() {
        ScanAdmission admission = new ScanAdmission(1, Duration.ZERO);
        ScanAdmission.Ticket longScan = admission.new Ticket();
        longScan.awaitAdmission(LONG_NANOS);
        ScanAdmission.Ticket mediumScan = admission.new Ticket();
        mediumScan.awaitAdmission(MEDIUM_NANOS);
        ScanAdmission.Ticket shortScan = admission.new Ticket();
        shortScan.awaitAdmission(1000);

        assertThatThrownBy(() -> shortScan.awaitAdmission(MEDIUM_NANOS)).hasMessageContaining("worker.max-long-scans");
        assertThatThrownBy(() -> mediumScan.awaitAdmission(LONG_NANOS))
                .extracting("state")
                .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        longScan.close();
        shortScan.awaitAdmission(LONG_NANOS);
    }

    @Test
    void admitsQueuedScanWhenSlotIsReleased() {
        ScanAdmission admission = new ScanAdmission(1, Duration.ofMinutes(5));
        ScanAdmission.Ticket running = admission.new Ticket();
        running.awaitAdmission(MEDIUM_NANOS);
        CompletableFuture<Void> queued = CompletableFuture.runAsync(
                () -> admission.new Ticket().awaitAdmission(MEDIUM_NANOS), Thread::startVirtualThread);
        while (admission.getQueuedCount() == 0 && !queued.isDone()) {
            Futures.sleep(Duration.ofMillis(1));
        }

        assertThat(queued).isNotDone();
        running.close();
        assertThat(queued).succeedsWithin(Duration.ofMinutes(1));
    }
}
