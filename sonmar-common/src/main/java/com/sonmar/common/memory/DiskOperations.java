package com.sonmar.common.memory;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The running system calls on the local disk that queries wait for. A disk that hangs reports no error, so only their age shows it. Thread-safe. */
public final class DiskOperations {
    public static final DiskOperations PROCESS = new DiskOperations();

    /** Far more than the kernel delays one write of a busy disk. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

    private final Set<Operation> operations = ConcurrentHashMap.newKeySet();

    public final class Operation implements AutoCloseable {
        private final long startNanos = System.nanoTime();

        @Override
        public void close() {
            operations.remove(this);
        }
    }

    private DiskOperations() {}

    public Operation startOperation() {
        Operation operation = new Operation();
        operations.add(operation);
        return operation;
    }

    /** Returns whether an operation has been running for {@link #STALL_TIMEOUT}. */
    boolean isStalled() {
        long nowNanos = System.nanoTime();
        return operations.stream().anyMatch(operation -> nowNanos - operation.startNanos > STALL_TIMEOUT.toNanos());
    }
}
