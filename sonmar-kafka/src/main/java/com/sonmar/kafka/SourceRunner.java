package com.sonmar.kafka;

import com.google.common.util.concurrent.MoreExecutors;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.Subscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the tasks that are assigned to one gateway. */
public final class SourceRunner implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
    private static final TaskProgress MISSING_PROGRESS = TaskProgress.EMPTY.toBuilder()
            .addStopReason(
                    "the source has no offsets, because it was dropped or restored from a backup; create it again")
            .buildProgress();

    private final MetadataClient metadata;
    private final String gatewayName;
    private final TaskServices services;
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("kafka-source-", 0).daemon().factory());
    private final Map<TaskId, SourceTask> tasks = new ConcurrentHashMap<>();
    private final List<Subscription> subscriptions = new ArrayList<>();

    /** {@code gatewayName} is null while the source is paused. */
    public record TaskStatus(
            String sourceName,
            TableDefinition table,
            int taskIndex,
            @Nullable String gatewayName,
            TaskProgress progress,
            SourceOptions options,
            boolean mayReadTable) {
        /** An error can quote a row, and the addresses of the source. */
        public @Nullable String getError() {
            String error = progress.error() != null ? progress.error() : progress.stopReason();
            return error != null && !mayReadTable ? "the error is shown with the table's READ privilege" : error;
        }

        /** Returns null while the source is paused, or the brokers have not reported it. */
        public @Nullable Long getLag() {
            return options.isPaused() ? null : progress.lag();
        }

        /** Returns null unless the source reads Debezium events. */
        public @Nullable Boolean isChecked() {
            return options.isDebezium() ? options.isChecked() : null;
        }
    }

    public SourceRunner(MetadataClient metadata, String gatewayName, TaskServices services) {
        this.metadata = metadata;
        this.gatewayName = gatewayName;
        this.services = services;
        subscriptions.add(metadata.getCatalogStore().addListener(_ -> assignTasks()));
        subscriptions.add(metadata.getMembership().addListener(Role.GATEWAY, _ -> assignTasks()));
    }

    /** Returns the stored state of the tasks of all gateways. */
    public List<TaskStatus> readStatuses(Catalog catalog, Predicate<TableDefinition> mayRead) {
        List<Member> gateways = metadata.getMembership().getMembers(Role.GATEWAY);
        Map<TaskId, TaskProgress> progresses =
                ProgressRegister.readProgresses(services, streamTasks(catalog).toList());
        return streamTasks(catalog)
                .map(task -> new TaskStatus(
                        task.source().name(),
                        catalog.getTable(task.source().tableId()).definition(),
                        task.index(),
                        task.isPaused() ? null : task.selectGateway(gateways),
                        progresses.getOrDefault(task, MISSING_PROGRESS),
                        new SourceOptions(task.source().options()),
                        mayRead.test(catalog.getTable(task.source().tableId()).definition())))
                .toList();
    }

    /** Sums {@code measure} over this gateway's running tasks, from memory. */
    public long sumProgress(ToLongFunction<TaskProgress> measure) {
        return tasks.entrySet().stream()
                .filter(entry -> !entry.getKey().isPaused())
                .flatMap(entry -> entry.getValue().findProgress().stream())
                .mapToLong(measure)
                .sum();
    }

    @Override
    public void close() {
        subscriptions.forEach(Subscription::close);
        synchronized (this) {
            threads.shutdown();
            tasks.values().forEach(SourceTask::requestStop);
        }
        MoreExecutors.shutdownAndAwaitTermination(threads, STOP_TIMEOUT);
    }

    private synchronized void assignTasks() {
        if (threads.isShutdown()) {
            return;
        }
        List<Member> gateways = metadata.getMembership().getMembers(Role.GATEWAY);
        Set<TaskId> assigned = streamTasks(metadata.getCatalogStore().getCached())
                .filter(task -> gatewayName.equals(task.selectGateway(gateways)))
                .collect(Collectors.toSet());
        tasks.forEach((id, task) -> {
            if (!assigned.remove(id)) {
                tasks.remove(id);
                task.requestStop();
            }
        });
        assigned.forEach(id -> tasks.put(id, new SourceTask(id, services, tasks::size)));
        assigned.forEach(id -> threads.execute(tasks.get(id)));
    }

    private static Stream<TaskId> streamTasks(Catalog catalog) {
        return catalog.getKafkaSources().stream().flatMap(source -> TaskId.listTasks(source).stream());
    }
}
