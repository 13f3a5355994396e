package com.sonmar.keyed;

/**
 * Writes and deletes of keys, in log order.
 *
 * @param positions the log position of each change
 */
public record KeyChanges(KeyDigests keys, long[] positions) {}
