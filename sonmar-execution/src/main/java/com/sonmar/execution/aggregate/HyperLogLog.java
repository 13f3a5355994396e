package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorHashes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * {@code approx_count_distinct} over 64-bit hashes. Up to 512 distinct hashes are kept and counted exactly. Beyond that
 * there are 2^14 registers, read with Ertl's estimator (arXiv:1702.01284), for a standard error of 0.8%. The state is
 * a function of the set of hashes alone.
 */
final class HyperLogLog implements GroupState {
    private static final int INDEX_BIT_COUNT = 14;
    static final int REGISTER_COUNT = 1 << INDEX_BIT_COUNT;
    private static final int MAX_RANK = Long.SIZE - INDEX_BIT_COUNT + 1;
    static final int MAX_EXACT_COUNT = 512;
    private static final long FIXED_BYTES = 64;
    private static final int SPARSE_REGISTER_BYTES = Short.BYTES + Byte.BYTES;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A hash table in which 0 is an empty slot; in use while there are no registers. */
    private long[] hashes = {};

    private int hashCount;
    private byte[] registers = {};

    /** Returns the input of the states. */
    static Vector hashValues(Vector values) {
        return new LongVector(
                VectorHashes.hashRows(List.of(values), values.size(), SharedArrays.getPool()), null, values.size());
    }

    /** Returns a row's hash, with 1 in place of 0. */
    static long getHash(Vector hashes, int row) {
        long hash = ((LongVector) hashes).values()[row];
        return hash == 0 ? 1 : hash;
    }

    static int getRegister(long hash) {
        return (int) (hash >>> (Long.SIZE - INDEX_BIT_COUNT));
    }

    static int getRank(long hash) {
        return Math.min(Long.numberOfLeadingZeros(hash << INDEX_BIT_COUNT) + 1, MAX_RANK);
    }

    /** Returns a state for {@link #mergeState} with the keys of {@code hashes}, which are fewer than a third of the registers. */
    static byte[] encodeHashes(LongCounts hashes) {
        if (hashes.size() <= MAX_EXACT_COUNT) {
            ByteBuffer exact = ByteBuffer.allocate(Long.BYTES * hashes.size());
            hashes.forEachCount((hash, _) -> exact.putLong(hash));
            return exact.array();
        }
        ByteBuffer sparse = ByteBuffer.allocate(padSparseLength(SPARSE_REGISTER_BYTES * hashes.size()));
        hashes.forEachCount(
                (hash, _) -> sparse.putShort((short) getRegister(hash)).put((byte) getRank(hash)));
        return sparse.array();
    }

    private static int padSparseLength(int length) {
        return length + (length % Long.BYTES == 0 ? 1 : 0);
    }

    @Override
    public void addValue(Vector values, int row) {
        addHash(getHash(values, row));
    }

    @Override
    public boolean tryAddRange(Vector values, int start, int end) {
        for (int row = start; row < end; row++) {
            addHash(getHash(values, row));
        }
        return true;
    }

    @Override
    public void mergeState(ByteBuffer input) {
        if (input.remaining() == REGISTER_COUNT) {
            allocateRegisters();
            mergeRegisters(registers, input.array(), input.arrayOffset() + input.position());
        } else if (input.remaining() % Long.BYTES == 0) {
            while (input.hasRemaining()) {
                addHash(input.getLong());
            }
        } else {
            allocateRegisters();
            while (input.remaining() >= SPARSE_REGISTER_BYTES) {
                int index = input.getShort();
                registers[index] = (byte) Math.max(registers[index], input.get());
            }
        }
    }

    /** Takes the maximum of 8 registers at once. Each is below 128, so no subtraction borrows from its neighbor. */
    private static void mergeRegisters(byte[] target, byte[] source, int sourceOffset) {
        for (int index = 0; index < REGISTER_COUNT; index += Long.BYTES) {
            long left = (long) LONGS.get(target, index);
            long right = (long) LONGS.get(source, sourceOffset + index);
            long leftMask = ((((left | HIGH_BITS) - right) & HIGH_BITS) >>> (Byte.SIZE - 1)) * 0xFF;
            LONGS.set(target, index, (left & leftMask) | (right & ~leftMask));
        }
    }

    /** Writes all registers; or the hashes, which are shorter; or the nonzero registers, padded to a length that hashes cannot have. */
    @Override
    public void writeState(ByteArrayDataOutput output) {
        if (registers.length == 0) {
            ByteBuffer exact = ByteBuffer.allocate(Long.BYTES * (hashCount + 1));
            int length = 0;
            for (long hash : hashes) {
                exact.putLong(length, hash);
                length += hash == 0 ? 0 : Long.BYTES;
            }
            output.write(exact.array(), 0, length);
            return;
        }
        ByteBuffer sparse = ByteBuffer.allocate(REGISTER_COUNT / 2);
        int length = 0;
        for (int index = 0; index < REGISTER_COUNT; index++) {
            if (length + SPARSE_REGISTER_BYTES >= sparse.capacity()) {
                output.write(registers);
                return;
            }
            sparse.putShort(length, (short) index).put(length + Short.BYTES, registers[index]);
            length += Integer.signum(registers[index]) * SPARSE_REGISTER_BYTES;
        }
        output.write(sparse.array(), 0, padSparseLength(length));
    }

    @Override
    public Object getResult() {
        if (registers.length == 0) {
            return (long) hashCount;
        }
        int[] histogram = new int[MAX_RANK + 1];
        for (byte rank : registers) {
            histogram[rank]++;
        }
        // The correction for saturated registers is omitted: it matters only near 2^64 values.
        double denominator = 0;
        for (int rank = MAX_RANK; rank >= 1; rank--) {
            denominator = (denominator + histogram[rank]) / 2;
        }
        denominator += REGISTER_COUNT * computeEmptyCorrection((double) histogram[0] / REGISTER_COUNT);
        return Math.round((double) REGISTER_COUNT * REGISTER_COUNT / (2 * StrictMath.log(2) * denominator));
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES + (long) Long.BYTES * hashes.length + registers.length;
    }

    private void addHash(long hash) {
        if (registers.length > 0) {
            int index = getRegister(hash);
            registers[index] = (byte) Math.max(registers[index], getRank(hash));
        } else {
            addExactHash(hash);
        }
    }

    private void addExactHash(long hash) {
        if (hashCount * 3 >= hashes.length * 2) {
            long[] previous = hashes;
            hashes = new long[Math.max(4, 4 * previous.length)];
            hashCount = 0;
            for (long each : previous) {
                if (each != 0) {
                    insertHash(each);
                }
            }
        }
        insertHash(hash);
        if (hashCount > MAX_EXACT_COUNT) {
            allocateRegisters();
        }
    }

    private void insertHash(long hash) {
        int slot = (int) hash & (hashes.length - 1);
        while (hashes[slot] != 0 && hashes[slot] != hash) {
            slot = (slot + 1) & (hashes.length - 1);
        }
        hashCount += hashes[slot] == 0 ? 1 : 0;
        hashes[slot] = hash;
    }

    private void allocateRegisters() {
        if (registers.length == 0) {
            registers = new byte[REGISTER_COUNT];
            for (long hash : hashes) {
                if (hash != 0) {
                    addHash(hash);
                }
            }
            hashes = new long[0];
            hashCount = 0;
        }
    }

    /** Ertl's sigma function of the fraction of empty registers, which is below 1. */
    private static double computeEmptyCorrection(double emptyFraction) {
        double sum = emptyFraction;
        double weight = 1;
        for (double power = emptyFraction * emptyFraction; power > 0; power *= power) {
            sum += power * weight;
            weight *= 2;
        }
        return sum;
    }
}
