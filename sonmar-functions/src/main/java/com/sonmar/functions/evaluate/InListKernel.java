package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Value;
import com.sonmar.functions.scalar.Kernel;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Tests membership in a list of constants of one type: longs and bytes by an open-addressing hash table. */
final class InListKernel implements Kernel {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final int MAX_BITMAP_RANGE = 1 << 14;

    private final boolean containsNull;
    private final boolean isEmpty;
    private final int shift;
    private final boolean[] occupied;
    /** The value itself, or the hash of the element of {@link #byteStrings} in the same slot. */
    private final long[] keys;

    private final byte[][] byteStrings;
    private final Set<Object> otherValues = new TreeSet<>(Value::compare);

    /** A bit for each long from {@link #minMember} on, the last of which is clear. Empty unless the candidates are longs in a small range. */
    private final long[] memberBits;

    private final long minMember;

    InListKernel(List<Value> candidates) {
        containsNull = candidates.stream().anyMatch(candidate -> candidate.object() == null);
        isEmpty = candidates.isEmpty();
        int capacity = Integer.highestOneBit(candidates.size() + 8) * 4;
        shift = Long.SIZE - Integer.numberOfTrailingZeros(capacity);
        occupied = new boolean[capacity];
        keys = new long[capacity];
        byteStrings = new byte[capacity][];
        for (Value candidate : new HashSet<>(candidates)) {
            switch (candidate.object()) {
                case null -> {}
                case Long value -> insertKey(value);
                case ByteString(byte[] bytes) -> byteStrings[insertKey(hashBytes(bytes, 0, bytes.length))] = bytes;
                case Object value -> otherValues.add(value);
            }
        }
        long[] members = candidates.stream()
                .map(Value::object)
                .filter(Long.class::isInstance)
                .mapToLong(Long.class::cast)
                .toArray();
        LongSummary range = LongSummary.of(LongVector.of(members));
        minMember = range.min();
        boolean isDense = members.length > 0 && Long.compareUnsigned(range.max() - minMember, MAX_BITMAP_RANGE) < 0;
        memberBits = new long[isDense ? (int) (range.max() - minMember) / Long.SIZE + 2 : 0];
        for (int i = 0; isDense && i < members.length; i++) {
            memberBits[(int) (members[i] - minMember) / Long.SIZE] |= 1L << (members[i] - minMember);
        }
    }

    @Override
    public Vector apply(Vector[] arguments, int count) {
        Vector operand = arguments[0];
        long[] results = SharedArrays.getPool().takeLongs(count);
        if (operand instanceof LongVector vector && memberBits.length > 0) {
            testMemberBits(vector.values(), results, count);
        } else if (operand instanceof LongVector vector) {
            for (int i = 0; i < count; i++) {
                results[i] = containsLong(vector.values()[i]) ? 1 : 0;
            }
        } else if (operand instanceof BinaryVector vector) {
            for (int i = 0; i < count; i++) {
                results[i] = containsBytes(vector.data(), vector.getStart(i), vector.getEnd(i)) ? 1 : 0;
            }
        } else {
            for (int i = 0; i < count; i++) {
                Object value = operand.getObject(i);
                results[i] = value != null && otherValues.contains(value) ? 1 : 0;
            }
        }
        boolean[] nulls = isEmpty ? null : operand.nulls();
        if (containsNull) {
            nulls = new boolean[count];
            for (int i = 0; i < count; i++) {
                nulls[i] = results[i] == 0 || operand.isNull(i);
            }
        }
        return new LongVector(results, nulls, count);
    }

    private void testMemberBits(long[] values, long[] results, int count) {
        long lastBit = (long) memberBits.length * Long.SIZE - 1;
        for (int i = 0; i < count; i++) {
            long offset = values[i] - minMember;
            long outsideMask = (offset | (lastBit - offset)) >> (Long.SIZE - 1);
            int bit = (int) (offset ^ ((offset ^ lastBit) & outsideMask));
            results[i] = memberBits[bit >>> 6] >>> bit & 1;
        }
    }

    private boolean containsLong(long value) {
        for (int slot = getFirstSlot(value); occupied[slot]; slot = getNextSlot(slot)) {
            if (keys[slot] == value) {
                return true;
            }
        }
        return false;
    }

    private boolean containsBytes(byte[] data, int start, int end) {
        long hash = hashBytes(data, start, end);
        for (int slot = getFirstSlot(hash); occupied[slot]; slot = getNextSlot(slot)) {
            if (keys[slot] == hash && Arrays.equals(byteStrings[slot], 0, byteStrings[slot].length, data, start, end)) {
                return true;
            }
        }
        return false;
    }

    private int insertKey(long key) {
        int slot = getFirstSlot(key);
        while (occupied[slot]) {
            slot = getNextSlot(slot);
        }
        occupied[slot] = true;
        keys[slot] = key;
        return slot;
    }

    private int getFirstSlot(long key) {
        return (int) ((key * HASH_MULTIPLIER) >>> shift);
    }

    private int getNextSlot(int slot) {
        return (slot + 1) & (keys.length - 1);
    }

    private static long hashBytes(byte[] data, int start, int end) {
        long hash = 0;
        for (int i = start; i < end; i++) {
            hash = hash * 257 + data[i];
        }
        return hash;
    }
}
