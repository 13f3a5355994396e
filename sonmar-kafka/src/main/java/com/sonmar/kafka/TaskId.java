package com.sonmar.kafka;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One of a source's tasks, which reads the partitions whose number is {@code index} modulo the task count. */
record TaskId(KafkaSource source, int index) {
    static List<TaskId> listTasks(KafkaSource source) {
        return IntStream.range(0, new SourceOptions(source.options()).getTaskCount())
                .mapToObj(index -> new TaskId(source, index))
                .toList();
    }

    /** Returns the name of the task's progress register. */
    static String formatName(String streamName, int index) {
        return streamName + "-" + index;
    }

    String getName() {
        return formatName(source.streamName(), index);
    }

    /** Returns this task and those whose partitions it reads: a Debezium source of an earlier release may have had several tasks. */
    List<TaskId> listStoredTasks() {
        SourceOptions options = new SourceOptions(source.options());
        return IntStream.iterate(
                        index,
                        other -> other < options.getConfiguredTaskCount(),
                        other -> other + options.getTaskCount())
                .mapToObj(other -> new TaskId(source, other))
                .toList();
    }

    /** Throws SQLSTATE 40001 unless {@code catalog} has the source with this task's options. */
    void checkUnchanged(Catalog catalog) {
        if (!catalog.getKafkaSources().contains(source)) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "Kafka source \"%s\" was altered or dropped", source.name());
        }
    }

    boolean isPaused() {
        return new SourceOptions(source.options()).isPaused();
    }

    /**
     * Gateways may disagree while membership changes. That costs time only, because progress is a compare-and-set. A paused task
     * has a gateway too, which moves its progress to the log.
     */
    @Nullable
    String selectGateway(List<Member> gateways) {
        return gateways.isEmpty()
                ? null
                : gateways.get(Math.floorMod(source.id() + index, gateways.size()))
                        .name();
    }
}
