package com.sonmar.kafka.debezium.order;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.kafka.debezium.decode.RowChange;
import com.sonmar.kafka.debezium.decode.SourcePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionHistoryTest {
    /** All events of a snapshot have one position. */
    @Test
    void readsNoEarlierPartOfASnapshotFromKafka() {
        SourcePosition position = new SourcePosition(Map.of("lsn", "7"));
        PartitionHistory history = new PartitionHistory(0, null);
        for (long offset = 0; offset < 100; offset++) {
            history.addChange(
                    new RowChange(
                            0,
                            offset,
                            null,
                            RowChange.Kind.SNAPSHOT_READ,
                            offset,
                            position,
                            -1,
                            RowChange.SnapshotMarker.MIDDLE,
                            0,
                            0,
                            0,
                            -1,
                            false),
                    10);
        }
        List<RowChange> visited = new ArrayList<>();

        history.scanChanges(
                100,
                new PartitionHistory.Bound(100, position),
                null,
                () -> {
                    throw new AssertionError("the history asked Kafka for the partition's start");
                },
                visited::add);

        assertThat(visited).hasSize(10);
    }
}
