package com.sonmar.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LiveIngestTest {
    private static final int RATE = 1000;
    private static final int BACKLOG_SECONDS = 5;

    @Test
    void sendsEachDueEventOnce() {
        long nowMicros = Micros.readClock();
        long startMicros = nowMicros - BACKLOG_SECONDS * Micros.SECOND;
        Dataset dataset = new Dataset(1, new Dataset.Size(1, 0, 1, RATE), startMicros, startMicros, 12);
        RecordingTarget target = new RecordingTarget();
        try (LiveIngest ingest = new LiveIngest(target, dataset)) {
            ingest.waitUntilAcknowledged(nowMicros + Micros.SECOND / 2, Long.MAX_VALUE);
        }
        List<Long> expectedKeys = LongStream.range(
                        0, (long) (BACKLOG_SECONDS * dataset.getEventStream().rowsPerSecond()))
                .mapToObj(dataset.getEventStream()::getKey)
                .toList();
        assertThat(expectedKeys).hasSizeGreaterThan(RATE);
        assertThat(target.eventKeys.stream().sorted().toList())
                .doesNotHaveDuplicates()
                .startsWith(expectedKeys.toArray(Long[]::new));
    }

    private static final class RecordingTarget implements Target {
        private final Queue<Long> eventKeys = new ConcurrentLinkedQueue<>();

        @Override
        public Runnable prepareWrite(Rows rows, String requestId) {
            return () -> {
                if (rows.getTable() == Table.EVENTS) {
                    Arrays.stream(rows.getColumn(Table.EVENTS.getKeyField()), 0, rows.getRowCount())
                            .forEach(eventKeys::add);
                }
            };
        }

        @Override
        public void loadHistory(Dataset dataset) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Session openSession(long deadlineMicros) {
            throw new UnsupportedOperationException();
        }
    }
}
