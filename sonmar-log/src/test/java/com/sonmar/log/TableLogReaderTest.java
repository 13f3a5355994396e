package com.sonmar.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TableLogReaderTest {
    private static final int READER_COUNT = 100;

    @Test
    void repliesWithLargeEntriesFitOnTheHeap() {
        InMemoryLogClient log = new InMemoryLogClient(1);
        byte[] payload = new byte[LogClient.MAX_PAYLOAD_BYTES];
        log.commitParts(1, new LogPart(0, 1, 1, payload));
        log.commitParts(1, new LogPart(0, 1, 1, payload));
        AtomicLong heldBytes = new AtomicLong();
        AtomicLong maxHeldBytes = new AtomicLong();

        List<List<Long>> positions = TaskGroup.mapConcurrently(
                Collections.nCopies(READER_COUNT, new TableLogReader(log, 1, 0)), READER_COUNT, reader -> {
                    List<Long> readPositions = new ArrayList<>();
                    reader.readRange(0, 2, Long.MAX_VALUE, result -> {
                        maxHeldBytes.accumulateAndGet(heldBytes.addAndGet(payload.length), Math::max);
                        Futures.sleep(Duration.ofMillis(100));
                        result.entries().forEach(entry -> readPositions.add(entry.position()));
                        heldBytes.addAndGet(-payload.length);
                    });
                    return readPositions;
                });

        assertThat(positions).containsOnly(List.of(0L, 1L));
        assertThat(maxHeldBytes.get()).isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() / 8);
    }
}
