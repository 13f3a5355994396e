package com.sonmar.logserver.wal;

import java.time.Duration;

/**
 * The sizes and intervals of a write-ahead log.
 *
 * @param maxSpareBytes reclaimed segments beyond this are deleted instead of reused
 * @param minFreeBytes the reserve for control entries, recovery and the disk's other users
 * @param maxQueuedBytes the entries that may wait in memory for the disk
 */
public record WalOptions(
        int segmentBytes, long maxSpareBytes, long minFreeBytes, long maxQueuedBytes, Duration scrubInterval) {}
