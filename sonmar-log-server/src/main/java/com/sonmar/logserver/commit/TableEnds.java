package com.sonmar.logserver.commit;

import com.sonmar.log.TableVersions;
import java.util.Arrays;

/** For each slot of {@link TableVersions}, an index from which no commit record has a part of its tables, committed or not. */
final class TableEnds {
    private final long[] endsBySlot = new long[TableVersions.SLOT_COUNT];

    TableEnds(long epochStartIndex) {
        Arrays.fill(endsBySlot, epochStartIndex);
    }

    void addPart(long recordIndex, long tableId) {
        endsBySlot[TableVersions.getSlot(tableId)] = recordIndex + 1;
    }

    /** Returns a bit for each slot that may have a part at or after {@code recordIndex}. */
    long findChangedSlots(long recordIndex) {
        long slotMask = 0;
        for (int slot = 0; slot < endsBySlot.length; slot++) {
            slotMask |= endsBySlot[slot] > recordIndex ? 1L << slot : 0;
        }
        return slotMask;
    }
}
