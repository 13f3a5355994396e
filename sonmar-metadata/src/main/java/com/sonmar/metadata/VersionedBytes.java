package com.sonmar.metadata;

/**
 * A value of the {@link EpochStore}.
 *
 * @param version 0, with empty {@code data}, before the first write; each write adds 1
 */
public record VersionedBytes(int version, byte[] data) {}
