package com.sonmar.kafka;

import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.metadata.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One of a source's tasks, which reads the partitions whose number is {@code index} modulo the task count. */
record TaskId(KafkaSource source, int index) {
    static List<TaskId> listTasks(KafkaSource source) {
        return IntStream.range(0, new SourceOptions(source.options()).getConfiguredTaskCount())
                .mapToObj(index -> new TaskId(source, index))
                .toList();
    }

    /** Returns the name of the task's progress register and of its stream in the log. */
    static String formatName(String streamName, int index) {
        return streamName + "-" + index;
    }

    String getName() {
        return formatName(source.streamName(), index);
    }

    /** Returns whether this is an additional task of a stored Debezium source, whose partitions task 0 takes over. */
    boolean isObsolete() {
        return index >= new SourceOptions(source.options()).getTaskCount();
    }

    boolean isPaused() {
        return new SourceOptions(source.options()).isPaused();
    }

    /**
     * Gateways may disagree while membership changes. That costs time only, because progress is a compare-and-set. A paused task
     * has a gateway too, which completes its last batch.
     */
    @Nullable
    String selectGateway(List<Member> gateways) {
        return gateways.isEmpty() || isObsolete()
                ? null
                : gateways.get(Math.floorMod(source.id() + index, gateways.size()))
                        .name();
    }
}
