package com.sonmar.common.batch;

import com.sonmar.common.type.DataType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers distinct byte strings in order of first use. A string of up to 16 bytes is compared as two words. */
public final class DictionaryBuilder {
    /** The result of {@link #findOrAddEntry} for a new string when the dictionary has its maximum size. */
    public static final int FULL = -1;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int INLINE_BYTES = 2 * Long.BYTES;
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final int INITIAL_SLOT_COUNT = 64;

    /** A sparse table makes the first probe predictable. */
    private static final int SLOTS_PER_ENTRY = 8;

    /** An entry's key is two words of its bytes, or of its hash if it is longer, and its length. */
    private static final int KEY_WIDTH = 3;

    /** What the lookup table takes for each entry of its capacity, which is a power of 2. */
    public static final int TABLE_BYTES_PER_ENTRY = SLOTS_PER_ENTRY * Integer.BYTES + KEY_WIDTH * Long.BYTES;

    private static final long[] MASKS = new long[2 * (INLINE_BYTES + 1)];

    static {
        for (int length = 1; length <= INLINE_BYTES; length++) {
            MASKS[2 * length] = -1L >>> Byte.SIZE * Math.max(0, Long.BYTES - length);
            MASKS[2 * length + 1] = length <= Long.BYTES ? 0 : -1L >>> Byte.SIZE * (INLINE_BYTES - length);
        }
    }

    private final int maxEntryCount;
    private final VectorBuilder entries = new VectorBuilder(DataType.TEXT, INITIAL_SLOT_COUNT / SLOTS_PER_ENTRY);

    /** Open addressing; holds an entry index plus one. */
    private int[] slots = new int[INITIAL_SLOT_COUNT];

    private long[] keys = new long[KEY_WIDTH * INITIAL_SLOT_COUNT / SLOTS_PER_ENTRY];

    public DictionaryBuilder(int maxEntryCount) {
        this.maxEntryCount = maxEntryCount;
    }

    public int size() {
        return entries.size();
    }

    /** Returns the size of the lookup table, which is not part of the built vector. */
    long getTableBytes() {
        return (long) TABLE_BYTES_PER_ENTRY * (slots.length / SLOTS_PER_ENTRY);
    }

    /** Returns the entries so far, which later additions do not change. */
    public BytesVector build() {
        return (BytesVector) entries.build();
    }

    /** Returns the index of the entry that equals {@code data[start, end)}, or {@link #FULL}. */
    public int findOrAddEntry(byte[] data, int start, int end) {
        int length = end - start;
        long first;
        long second;
        if (length > INLINE_BYTES) {
            first = VectorHashes.hashBytes(data, start, end);
            second = 0;
        } else if (start <= data.length - INLINE_BYTES) {
            first = (long) LONG.get(data, start) & MASKS[2 * length];
            second = (long) LONG.get(data, start + Long.BYTES) & MASKS[2 * length + 1];
        } else {
            first = readWord(data, start, end);
            second = readWord(data, start + Long.BYTES, end);
        }
        for (int slot = computeSlot(first, second, length); slots[slot] != 0; slot = slot + 1 & slots.length - 1) {
            int entry = slots[slot] - 1;
            if (hasKey(entry, first, second, length)
                    && (length <= INLINE_BYTES || equalsEntry(entry, data, start, end))) {
                return entry;
            }
        }
        return addEntry(data, start, end, first, second);
    }

    /**
     * Writes the entry of each row of {@code values}, which has no nulls, to {@code target} from {@code targetStart} on. Returns the number
     * of rows that it has written, which is less than all if the dictionary is full.
     */
    int findOrAddEntries(BytesVector values, int[] target, int targetStart) {
        byte[] data = values.data();
        int[] offsets = values.offsets();
        int inlineEnd = values.size();
        while (inlineEnd > 0 && offsets[inlineEnd - 1] > data.length - INLINE_BYTES) {
            inlineEnd--;
        }
        int row = 0;
        while (row < values.size()) {
            int entry = findOrAddEntry(data, offsets[row], offsets[row + 1]);
            if (entry == FULL) {
                break;
            }
            target[targetStart + row] = entry;
            row = findShortEntries(values, row + 1, inlineEnd, target, targetStart);
        }
        return row;
    }

    /** Returns the first row that is long, new or not in its first slot. The loop makes no call, so its state stays in registers. */
    private int findShortEntries(BytesVector values, int startRow, int endRow, int[] target, int targetStart) {
        byte[] data = values.data();
        int[] offsets = values.offsets();
        int row = startRow;
        for (; row < endRow; row++) {
            int start = offsets[row];
            int length = offsets[row + 1] - start;
            if (length > INLINE_BYTES) {
                break;
            }
            long first = (long) LONG.get(data, start) & MASKS[2 * length];
            long second = (long) LONG.get(data, start + Long.BYTES) & MASKS[2 * length + 1];
            int entry = slots[computeSlot(first, second, length)] - 1;
            if (entry < 0 || !hasKey(entry, first, second, length)) {
                break;
            }
            target[targetStart + row] = entry;
        }
        return row;
    }

    private boolean hasKey(int entry, long first, long second, int length) {
        int key = KEY_WIDTH * entry;
        return (keys[key] ^ first | keys[key + 1] ^ second | keys[key + 2] ^ length) == 0;
    }

    private int addEntry(byte[] data, int start, int end, long first, long second) {
        int entry = size();
        if (entry == maxEntryCount) {
            return FULL;
        }
        if (KEY_WIDTH * entry == keys.length) {
            keys = Arrays.copyOf(keys, 2 * keys.length);
            slots = new int[2 * slots.length];
            for (int existing = 0; existing < entry; existing++) {
                assignSlot(existing);
            }
        }
        keys[KEY_WIDTH * entry] = first;
        keys[KEY_WIDTH * entry + 1] = second;
        keys[KEY_WIDTH * entry + 2] = end - start;
        assignSlot(entry);
        entries.appendBytes(data, start, end);
        return entry;
    }

    private void assignSlot(int entry) {
        int key = KEY_WIDTH * entry;
        int slot = computeSlot(keys[key], keys[key + 1], keys[key + 2]);
        while (slots[slot] != 0) {
            slot = slot + 1 & slots.length - 1;
        }
        slots[slot] = entry + 1;
    }

    private int computeSlot(long first, long second, long length) {
        long word = first + (second + length) * MULTIPLIER;
        return (int) ((word ^ word >>> Integer.SIZE) * MULTIPLIER >>> Long.numberOfLeadingZeros(slots.length - 1L));
    }

    private boolean equalsEntry(int entry, byte[] data, int start, int end) {
        BytesVector values = build();
        return Arrays.equals(values.data(), values.getStart(entry), values.getEnd(entry), data, start, end);
    }

    private static long readWord(byte[] data, int start, int end) {
        long word = 0;
        for (int index = Math.min(end, start + Long.BYTES) - 1; index >= start; index--) {
            word = word << Byte.SIZE | data[index] & 0xFF;
        }
        return word;
    }
}
