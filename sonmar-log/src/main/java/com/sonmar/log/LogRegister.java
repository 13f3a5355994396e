package com.sonmar.log;

import org.jspecify.annotations.Nullable;

/**
 * A small named value that changes together with a commit. A commit stores it only if the current version is {@code version - 1},
 * where an absent register has version 0.
 *
 * @param value null to delete the register
 */
public record LogRegister(String name, long version, byte @Nullable [] value) {}
