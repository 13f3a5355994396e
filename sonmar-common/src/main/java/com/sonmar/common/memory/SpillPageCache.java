package com.sonmar.common.memory;

import com.sonmar.common.error.LocalDiskException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A direct-mapped write-back cache of the pages of all spilled {@link SpillableLongs}. Thread-safe. */
final class SpillPageCache {
    static final int SLOT_COUNT = Math.clamp(HeapLimit.SPILLED_PAGES.getBytes() / SpillExtent.PAGE_BYTES, 1, 1 << 15);

    private static final int LONGS_PER_PAGE = SpillExtent.PAGE_BYTES / Long.BYTES;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final byte[] NO_BYTES = {};

    private final Slot[] slots = new Slot[SLOT_COUNT];

    SpillPageCache() {
        Arrays.setAll(slots, _ -> new Slot());
    }

    long getLong(SpillExtent extent, long index) {
        int page = Math.toIntExact(index / LONGS_PER_PAGE);
        return findSlot(extent, page).getLong(extent, page, (int) (index % LONGS_PER_PAGE) * Long.BYTES);
    }

    void setLong(SpillExtent extent, long index, long value) {
        int page = Math.toIntExact(index / LONGS_PER_PAGE);
        findSlot(extent, page).setLong(extent, page, (int) (index % LONGS_PER_PAGE) * Long.BYTES, value);
    }

    /** Fills {@code target} with the pages of {@code extent} from {@code firstPage} on. */
    void copyPages(SpillExtent extent, int firstPage, MemorySegment target) {
        for (int page = 0; (long) page * SpillExtent.PAGE_BYTES < target.byteSize(); page++) {
            findSlot(extent, firstPage + page)
                    .copyPage(extent, firstPage + page, target.asSlice((long) page * SpillExtent.PAGE_BYTES));
        }
    }

    private Slot findSlot(SpillExtent extent, int page) {
        return slots[Math.floorMod(extent.hashCode() + (long) page, SLOT_COUNT)];
    }

    private static final class Slot {
        /** A cached page does not keep its extent's disk space allocated. */
        private @Nullable WeakReference<SpillExtent> owner;

        private int page;
        private byte[] bytes = NO_BYTES;
        private boolean isDirty;

        synchronized long getLong(SpillExtent extent, int requestedPage, int offset) {
            loadPage(extent, requestedPage);
            return (long) LONG.get(bytes, offset);
        }

        synchronized void setLong(SpillExtent extent, int requestedPage, int offset, long value) {
            loadPage(extent, requestedPage);
            LONG.set(bytes, offset, value);
            isDirty = true;
        }

        synchronized void copyPage(SpillExtent extent, int requestedPage, MemorySegment target) {
            loadPage(extent, requestedPage);
            MemorySegment.copy(MemorySegment.ofArray(bytes), 0, target, 0, Math.min(bytes.length, target.byteSize()));
        }

        private void loadPage(SpillExtent extent, int requestedPage) {
            if (page == requestedPage && owner != null && owner.refersTo(extent)) {
                return;
            }
            if (isDirty && owner != null && owner.get() instanceof SpillExtent previous) {
                writeBack(previous);
            }
            owner = null;
            isDirty = false;
            bytes = bytes.length == 0 ? new byte[SpillExtent.PAGE_BYTES] : bytes;
            extent.readPages(requestedPage, requestedPage + 1, bytes);
            owner = new WeakReference<>(extent);
            page = requestedPage;
        }

        /** A failure concerns only the page's owner, whose next read of it fails too. */
        private void writeBack(SpillExtent extent) {
            try {
                extent.writePages(page, page + 1, bytes);
            } catch (LocalDiskException _) {
                extent.reportLoss();
            }
        }
    }
}
