package com.sonmar.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.common.hash.Hashing;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.metadata.RegisterStore;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A task's progress, as this gateway last read or wrote it. The layout of its batches is far larger and rarely changes, so the
 * progress only names it. Each layout is an immutable register, which is deleted once the progress names another.
 */
public final class ProgressRegister {
    private static final String LAYOUT_INFIX = "-layout-";

    private final RegisterStore registers;
    private final String name;
    private volatile RegisterStore.@Nullable Versioned<TaskProgress> stored;
    private @Nullable BatchLayout storedLayout;

    /** The faults of a Debezium source after which format version 2 continued. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Version2Faults(
            @Nullable String duplicateKeyError, @Nullable Map<String, Object> snapshotCheck) {
        Optional<String> findFault() {
            return Optional.ofNullable(duplicateKeyError)
                    .or(() -> Optional.ofNullable(snapshotCheck).map(check -> (String) check.get("error")));
        }
    }

    ProgressRegister(RegisterStore registers, TaskId task) {
        this.registers = registers;
        name = task.getName();
    }

    /** Returns whether a copy of any register of a source has no pending batch. */
    public static boolean isIdle(RegisterCopy register) {
        return register.name().contains(LAYOUT_INFIX)
                || MessageCodec.decode(register.value(), TaskProgress.class).pendingBatch() == null;
    }

    Optional<TaskProgress> readProgress() {
        stored = null;
        storedLayout = null;
        stored = registers.readRegister(name, TaskProgress.class).orElse(null);
        if (stored instanceof RegisterStore.Versioned<TaskProgress>(int version, TaskProgress progress)
                && progress.formatVersion() == 2) {
            registers
                    .readRegister(name, Version2Faults.class)
                    .flatMap(faults -> faults.value().findFault())
                    .ifPresent(
                            fault -> stored = new RegisterStore.Versioned<>(version, progress.withStopReason(fault)));
        }
        return findProgress();
    }

    Optional<TaskProgress> findProgress() {
        return Optional.ofNullable(stored).map(RegisterStore.Versioned::value);
    }

    /** Returns the layout of the last batch. A backup that was taken while the layout changed may lack it. */
    Optional<BatchLayout> readLayout() {
        RegisterStore.Versioned<TaskProgress> current = requireNonNull(stored);
        TaskProgress.PendingBatch batch = current.value().pendingBatch();
        if (batch != null && batch.table() != null) {
            return Optional.of(
                    new BatchLayout(batch.table(), requireNonNull(batch.errorTable()), batch.ignoresUnknownFields()));
        }
        String layoutName = current.value().layoutName();
        if (storedLayout == null && layoutName != null) {
            storedLayout = registers
                    .readRegister(layoutName, BatchLayout.class)
                    .map(RegisterStore.Versioned::value)
                    .orElse(null);
            if (storedLayout == null) {
                // Fails if another gateway has replaced the layout.
                writeRegister(current.value());
            }
        }
        return Optional.ofNullable(storedLayout);
    }

    /** Keeps the stored layout's name. */
    void storeProgress(TaskProgress progress) {
        TaskProgress named = progress.withLayoutName(getLayoutName());
        if (!named.equals(requireNonNull(stored).value())) {
            writeRegister(named);
        }
    }

    /** Stores the same value as a new version, so that no write succeeds that is based on an earlier read. */
    void fenceWriters() {
        writeRegister(requireNonNull(stored).value());
    }

    /** Stores {@code progress}, whose pending batch has {@code layout}. */
    void storeBatch(TaskProgress progress, BatchLayout layout) {
        if (readLayout().equals(Optional.of(layout))) {
            storeProgress(progress);
            return;
        }
        // Attempts of one batch share a register, and no later batch has its name.
        String layoutName = name + LAYOUT_INFIX + progress.sequence() + "-"
                + Hashing.murmur3_128().hashBytes(MessageCodec.encode(layout));
        String previousName = getLayoutName();
        registers.createRegister(layoutName, layout);
        writeRegister(progress.withLayoutName(layoutName));
        storedLayout = layout;
        if (previousName != null) {
            registers.deleteRegister(previousName);
        }
    }

    void deleteRegisters() {
        Optional<String> layoutName = readProgress().map(TaskProgress::layoutName);
        registers.deleteRegister(name);
        layoutName.ifPresent(registers::deleteRegister);
    }

    private @Nullable String getLayoutName() {
        return requireNonNull(stored).value().layoutName();
    }

    private void writeRegister(TaskProgress progress) {
        int version = requireNonNull(stored).version();
        if (!registers.compareAndSet(name, version, progress)) {
            stored = null;
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "another gateway has advanced the task, or the source was dropped");
        }
        stored = new RegisterStore.Versioned<>(version + 1, progress);
    }
}
