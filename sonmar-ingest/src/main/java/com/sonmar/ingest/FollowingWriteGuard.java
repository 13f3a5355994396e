package com.sonmar.ingest;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Lets only one of several overlapping attempts apply the {@linkplain KeyCoverage covered} statements that follow a write with a key.
 * Each attempt that found that write incomplete has taken them for unapplied, and they have no identity in the log.
 */
final class FollowingWriteGuard {
    private final Set<Long> coveredTableIds = new HashSet<>();
    private final Map<Long, RegisteredWrite> unclaimedWritesByTableId = new HashMap<>();

    /** Call it before each write is appended. Throws 40003 if another attempt has claimed {@code write}. */
    void claimWrite(BufferedWrite write) {
        if (write instanceof RegisteredWrite keyed) {
            long tableId = keyed.getTable().id();
            if (keyed.coversPrecedingWrites()) {
                coveredTableIds.add(tableId);
            }
            if (coveredTableIds.contains(tableId) && !keyed.getParts().isEmpty()) {
                unclaimedWritesByTableId.put(tableId, keyed);
            }
        } else if (write instanceof ConditionalRun run) {
            long tableId = run.getWrites().getFirst().getTable().id();
            if (unclaimedWritesByTableId.remove(tableId) instanceof RegisteredWrite keyed) {
                keyed.claimFollowingWrites();
            }
        }
    }
}
