package com.sonmar.logserver.replication;

import com.sonmar.log.TableVersions;
import java.util.Arrays;

/** For each slot of {@link TableVersions}, a position from which the shard has no entry of its tables, committed or not. */
final class TableEnds {
    private final long[] endsBySlot = new long[TableVersions.SLOT_COUNT];

    TableEnds(long epochStartPosition) {
        Arrays.fill(endsBySlot, epochStartPosition);
    }

    void addEntry(long position, long tableId) {
        endsBySlot[TableVersions.getSlot(tableId)] = position + 1;
    }

    /** Returns a bit for each slot that may have an entry at or after {@code position}. */
    long findChangedSlots(long position) {
        long slotMask = 0;
        for (int slot = 0; slot < endsBySlot.length; slot++) {
            slotMask |= endsBySlot[slot] > position ? 1L << slot : 0;
        }
        return slotMask;
    }
}
