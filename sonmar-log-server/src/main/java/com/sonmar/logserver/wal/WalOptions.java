package com.sonmar.logserver.wal;

/**
 * The sizes of a write-ahead log.
 *
 * @param maxSpareBytes reclaimed segments beyond this are deleted instead of reused
 * @param minFreeBytes the reserve for control entries and recovery; below it the disk counts as full
 * @param maxQueuedBytes the entries that may wait in memory for the disk
 */
public record WalOptions(int segmentBytes, long maxSpareBytes, long minFreeBytes, long maxQueuedBytes) {}
