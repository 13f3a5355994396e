package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.log.LogRegister;
import com.sonmar.metadata.RegisterCopy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A task's progress in the log, as this gateway last read or committed it. A commit succeeds only if no other has changed the progress,
 * and no ALTER or DROP the source.
 */
public final class ProgressRegister {
    private static final WriteOptions WRITE_OPTIONS = new WriteOptions("UTC", null);

    private final TaskId task;
    private final TaskServices services;
    private volatile @Nullable TaskProgress stored;
    private long version;

    ProgressRegister(TaskId task, TaskServices services) {
        this.task = task;
        this.services = services;
    }

    /** Returns whether a copy of any register of a source has no pending batch of an earlier release. */
    public static boolean isIdle(RegisterCopy register) {
        return register.name().contains(MetadataRegisters.LAYOUT_INFIX)
                || MessageCodec.decode(register.value(), MetadataRegisters.LegacyProgress.class)
                                .pendingBatch()
                        == null;
    }

    /** Returns the progress of those {@code tasks} that have one, and writes nothing. */
    static Map<TaskId, TaskProgress> readProgresses(TaskServices services, List<TaskId> tasks) {
        Map<String, LogRegister> registersByName =
                Maps.uniqueIndex(Futures.getResult(services.log().readState()).registers(), LogRegister::name);
        Map<TaskId, TaskProgress> progresses = new HashMap<>();
        for (TaskId task : tasks) {
            // The task may move its progress to the log between the first two reads.
            Optional.ofNullable(registersByName.get(task.getName()))
                    .map(ProgressRegister::decodeProgress)
                    .or(() -> new MetadataRegisters(task, services).readProgress())
                    .or(() -> Futures.getResult(services.log().readRegister(task.getName()))
                            .map(ProgressRegister::decodeProgress))
                    .ifPresent(progress -> progresses.put(task, progress));
        }
        return progresses;
    }

    private static TaskProgress decodeProgress(LogRegister register) {
        return MessageCodec.decode(requireNonNull(register.value()), TaskProgress.class);
    }

    /** Commits {@code registers} without rows, and whatever the catalog has. */
    static void commitRegisters(TaskServices services, List<LogRegister> registers) {
        try (WriteTransaction transaction = services.writer().beginTransaction()) {
            registers.forEach(transaction::addRegister);
            transaction.commit(0);
        }
    }

    /** Reads the progress. If the metadata service has it, it is moved to the log. */
    Optional<TaskProgress> readProgress() {
        stored = null;
        Optional<LogRegister> register = Futures.getResult(services.log().readRegister(task.getName()));
        version = register.map(LogRegister::version).orElse(0L);
        stored = register.map(ProgressRegister::decodeProgress).orElse(null);
        if (stored == null) {
            MetadataRegisters metadata = new MetadataRegisters(task, services);
            metadata.readProgress().ifPresent(progress -> {
                commitProgress(progress);
                metadata.deleteRegisters();
            });
        }
        return findProgress();
    }

    Optional<TaskProgress> findProgress() {
        return Optional.ofNullable(stored);
    }

    /** Does nothing if {@code progress} is the stored one. */
    void commitProgress(TaskProgress progress) {
        if (!progress.equals(stored)) {
            commitRows(progress, List.of());
        }
    }

    /** Stores {@code writes} and {@code progress}, or neither. SQLSTATE 40001 means that the task must read its progress and the catalog again. */
    void commitRows(TaskProgress progress, List<WriteCommand.Rows> writes) {
        commitRows(services.writer().beginTransaction(), progress, writes);
    }

    /** Does the same in {@code transaction}, and closes that. */
    void commitRows(WriteTransaction transaction, TaskProgress progress, List<WriteCommand.Rows> writes) {
        try (transaction) {
            writes.stream()
                    .filter(write -> !write.batches().isEmpty())
                    .forEach(write -> transaction.add(write, WRITE_OPTIONS));
            transaction.addRegister(new LogRegister(task.getName(), version + 1, MessageCodec.encode(progress)));
            transaction.addCatalogCheck(task::checkUnchanged);
            transaction.commit(0);
        }
        version++;
        stored = progress;
    }

    /** The barrier of the source's removal must be in the log. */
    void deleteRegisters() {
        new MetadataRegisters(task, services).deleteRegisters();
        Futures.getResult(services.log().readRegister(task.getName()))
                .ifPresent(register -> commitRegisters(
                        services, List.of(new LogRegister(task.getName(), register.version() + 1, null))));
    }
}
