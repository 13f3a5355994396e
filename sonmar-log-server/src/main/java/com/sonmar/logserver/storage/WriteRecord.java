package com.sonmar.logserver.storage;

import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.WriteId;

/**
 * What a leader answers to a duplicate.
 *
 * @param storedNanos when the write was stored, on this process's monotonic clock; a restart only extends retention.
 *     It is 0 in a record from a {@link KeyRun}, which expires as a whole.
 * @param registration a commit's outcome, or the payload of a registration entry; otherwise empty
 */
public record WriteRecord(WriteId id, long position, long rowCount, long storedNanos, byte[] registration) {}
