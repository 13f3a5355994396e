package com.sonmar.metadata;

import java.util.List;
import java.util.Optional;

/** Named linearizable registers of at most 512 KiB. Methods block, and after a failure a write's outcome is unknown. */
public interface RegisterStore {
    /** {@code version} starts at 0, and each write adds 1. */
    record Versioned<T>(int version, T value) {}

    /** Creates a register, unless it exists. */
    void createRegister(String name, Object value);

    <T> Optional<Versioned<T>> readRegister(String name, Class<T> type);

    /** Returns false if the register has another version or does not exist. */
    boolean compareAndSet(String name, int expectedVersion, Object value);

    void deleteRegister(String name);

    /** Returns every register, each with a linearizable read. */
    List<RegisterCopy> copyRegisters();
}
