package com.sonmar.gateway.system;

import com.google.common.base.Joiner;
import com.sonmar.common.type.DataType;
import com.sonmar.kafka.SourceRunner;
import com.sonmar.kafka.SourceRunner.TaskStatus;
import com.sonmar.kafka.TaskProgress;
import com.sonmar.metadata.Catalog;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The system table and the metrics of Kafka sources. */
public final class KafkaMonitoring {
    private KafkaMonitoring() {}

    public static void registerSources(SourceRunner runner, SystemTables tables, MeterRegistry meters) {
        tables.register(new SystemTable<>("sonmar.kafka_tasks", context -> readStatuses(runner, context))
                .addColumn("source_name", DataType.TEXT, TaskStatus::sourceName)
                .addColumn("table_name", DataType.TEXT, task -> task.table().name())
                .addColumn("topic", DataType.TEXT, task -> task.options().getTopic())
                .addColumn("task", DataType.INTEGER, TaskStatus::taskIndex)
                .addColumn("gateway", DataType.TEXT, TaskStatus::gatewayName)
                .addColumn(
                        "offsets",
                        DataType.TEXT,
                        task -> Joiner.on(",")
                                .withKeyValueSeparator(":")
                                .join(new TreeMap<>(task.progress().offsets())))
                .addColumn(
                        "batch_pending",
                        DataType.BOOLEAN,
                        task -> !task.progress().partialBatches().isEmpty())
                .addColumn(
                        "record_count", DataType.BIGINT, task -> task.progress().recordCount())
                .addColumn(
                        "rejected_count",
                        DataType.BIGINT,
                        task -> task.progress().rejectedCount())
                .addColumn("lag", DataType.BIGINT, TaskStatus::getLag)
                .addColumn("error", DataType.TEXT, TaskStatus::getError)
                .addColumn("state", DataType.TEXT, task -> task.progress().getState())
                .addColumn("checked", DataType.BOOLEAN, TaskStatus::isChecked));
        Map<String, ToLongFunction<TaskProgress>> measures = Map.of(
                "sonmar.kafka.lag", progress -> Objects.requireNonNullElse(progress.lag(), 0L),
                "sonmar.kafka.rejected.records", TaskProgress::rejectedCount,
                "sonmar.kafka.failing.tasks", progress -> progress.error() == null ? 0 : 1);
        measures.forEach((name, measure) ->
                Gauge.builder(name, () -> runner.sumProgress(measure)).register(meters));
    }

    private static List<TaskStatus> readStatuses(SourceRunner runner, SystemContext context) {
        Catalog catalog = context.getCut().getCatalog();
        return runner.readStatuses(catalog, context.getPermissions()::canReadAll);
    }
}
