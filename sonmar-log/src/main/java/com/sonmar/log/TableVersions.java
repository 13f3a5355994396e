package com.sonmar.log;

import java.util.Collections;
import java.util.List;

/**
 * Shows which tables have no new entries. If two cut rounds of one client give a table the same version, no shard has an entry
 * of that table between their positions. The converse does not hold: tables share slots, and a new epoch advances all of them.
 */
public record TableVersions(List<Long> versionsBySlot) {
    public static final int SLOT_COUNT = Long.SIZE;

    public static TableVersions ofAll(long version) {
        return new TableVersions(Collections.nCopies(SLOT_COUNT, version));
    }

    public static int getSlot(long tableId) {
        return Math.floorMod(tableId, SLOT_COUNT);
    }

    public long getVersion(long tableId) {
        return versionsBySlot.get(getSlot(tableId));
    }

    /** Returns these versions with a higher one in each slot whose bit is set in {@code slotMask}. */
    public TableVersions advanceSlots(long slotMask) {
        Long[] versions = versionsBySlot.toArray(Long[]::new);
        for (long remaining = slotMask; remaining != 0; remaining &= remaining - 1) {
            versions[Long.numberOfTrailingZeros(remaining)]++;
        }
        return new TableVersions(List.of(versions));
    }
}
