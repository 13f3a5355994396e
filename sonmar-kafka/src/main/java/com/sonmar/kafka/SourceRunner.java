package com.sonmar.kafka;

import com.google.common.util.concurrent.MoreExecutors;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.RegisterStore;
import com.sonmar.metadata.Role;
import com.sonmar.metadata.Subscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the tasks that are assigned to one gateway. */
public final class SourceRunner implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
    private static final TaskProgress MISSING_PROGRESS = TaskProgress.startAt(Map.of())
            .withError("the source has no offsets, because it was dropped or restored from a backup; create it again");

    private final MetadataClient metadata;
    private final RegisterStore taskRegisters;
    private final String gatewayName;
    private final CutResolver cuts;
    private final LogWriteService writer;
    private final ClientSecrets secrets;
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("kafka-source-", 0).daemon().factory());
    private final Map<TaskId, SourceTask> tasks = new ConcurrentHashMap<>();
    private final List<Subscription> subscriptions = new ArrayList<>();

    /** {@code gatewayName} is null while the source is paused. */
    public record TaskStatus(
            String sourceName,
            String tableName,
            String topic,
            int taskIndex,
            @Nullable String gatewayName,
            TaskProgress progress) {}

    public SourceRunner(
            MetadataClient metadata,
            RegisterStore taskRegisters,
            String gatewayName,
            CutResolver cuts,
            LogWriteService writer,
            ClientSecrets secrets) {
        this.metadata = metadata;
        this.taskRegisters = taskRegisters;
        this.gatewayName = gatewayName;
        this.cuts = cuts;
        this.writer = writer;
        this.secrets = secrets;
        subscriptions.add(metadata.getCatalogStore().addListener(_ -> assignTasks()));
        subscriptions.add(metadata.getMembership().addListener(Role.GATEWAY, _ -> assignTasks()));
    }

    /** Returns the stored state of the tasks of all gateways. */
    public List<TaskStatus> readStatuses(Catalog catalog) {
        List<Member> gateways = metadata.getMembership().getMembers(Role.GATEWAY);
        return streamTasks(catalog)
                .filter(task -> !task.isObsolete() || readProgress(task).isPresent())
                .map(task -> new TaskStatus(
                        task.source().name(),
                        catalog.getTable(task.source().tableId()).definition().name(),
                        new SourceOptions(task.source().options()).getTopic(),
                        task.index(),
                        task.selectGateway(gateways),
                        readProgress(task).orElse(MISSING_PROGRESS)))
                .toList();
    }

    /** Sums {@code measure} over this gateway's tasks, from memory. */
    public long sumProgress(ToLongFunction<TaskProgress> measure) {
        return tasks.values().stream()
                .flatMap(task -> task.findProgress().stream())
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

    private Optional<TaskProgress> readProgress(TaskId task) {
        return new ProgressRegister(metadata.getRegisterStore(), task).readProgress();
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
        for (TaskId id : assigned) {
            SourceTask task = new SourceTask(id, taskRegisters, cuts, writer, secrets);
            tasks.put(id, task);
            threads.execute(task);
        }
    }

    private static Stream<TaskId> streamTasks(Catalog catalog) {
        return catalog.getKafkaSources().stream().flatMap(source -> TaskId.listTasks(source).stream());
    }
}
