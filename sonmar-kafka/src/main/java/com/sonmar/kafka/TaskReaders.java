package com.sonmar.kafka;

import com.sonmar.kafka.client.ClientFactory;
import com.sonmar.kafka.client.RangeReader;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.client.TopicInspector;
import com.sonmar.kafka.debezium.check.CompactionGuard;
import com.sonmar.kafka.debezium.order.LateChangeFilter;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;

/** A task's connections to Kafka, which last until it stops or fails. */
record TaskReaders(
        SourceOptions options,
        TopicInspector inspector,
        PartitionReader partitions,
        RangeReader ranges,
        CompactionGuard guard,
        LateChangeFilter filter) {
    static void runWithReaders(
            TaskId task,
            ClientFactory clients,
            int maxBatchBytes,
            TaskProgress progress,
            Consumer<TaskReaders> action) {
        try (TopicInspector inspector = new TopicInspector(clients);
                PartitionReader partitions = new PartitionReader(task, inspector, clients, maxBatchBytes);
                RangeReader ranges = new RangeReader(clients, IsolationLevel.READ_COMMITTED, partitions::checkTopic)) {
            CompactionGuard guard = new CompactionGuard(
                    clients.getOptions(),
                    inspector,
                    () -> new RangeReader(clients, IsolationLevel.READ_UNCOMMITTED, partitions::checkTopic),
                    progress.unreadSinceMillis(),
                    progress.minRetentionMillis());
            action.accept(new TaskReaders(
                    clients.getOptions(),
                    inspector,
                    partitions,
                    ranges,
                    guard,
                    new LateChangeFilter(
                            inspector,
                            ranges,
                            guard::isCompacted,
                            !clients.getOptions().isChecked())));
        }
    }
}
