package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.Vector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The number of values in each cell of a {@link HyperLogLog}. A cell is {@code (rank - 1) * REGISTER_COUNT + register}. Each
 * rank has half as many values as the one before, so the first ranks are an array and the others a hash table.
 */
final class RegisterCounts {
    private static final int REGISTER_COUNT = HyperLogLog.REGISTER_COUNT;

    /** A hash table of this capacity is as large as one rank in the array. Once it is half full, the next rank moves there. */
    private static final int SPARSE_CAPACITY = 2048;

    /** A written cell shares an int with its count, which is 0 if a long follows. */
    private static final int COUNT_BIT_COUNT = 12;

    private static final int MAX_INLINE_COUNT = (1 << COUNT_BIT_COUNT) - 1;

    private char[] denseCounts = {};

    /** What the counts in {@link #denseCounts} have beyond {@link Character#MAX_VALUE}. */
    private final LongCounts excessCounts = new LongCounts();

    private LongCounts sparseCounts = new LongCounts(SPARSE_CAPACITY);
    private int denseCellCount;

    /** The highest rank of each register; maintained from the first {@link #getRegisters} on. */
    private byte @Nullable [] registers;

    void addHash(long hash, long count) {
        addCount(getCell(hash), count);
    }

    void addHashes(Vector hashes, int start, int end) {
        for (int row = start; row < end; row++) {
            row = registers == null ? incrementDenseCounts(hashes, row, end) : row;
            if (row < end) {
                addHash(HyperLogLog.getHash(hashes, row), 1);
            }
        }
    }

    /** Counts hashes up to the first one that needs a hash table, and returns its row. */
    private int incrementDenseCounts(Vector hashes, int start, int end) {
        char[] counts = denseCounts;
        for (int row = start; row < end; row++) {
            int cell = getCell(HyperLogLog.getHash(hashes, row));
            if (cell >= counts.length || counts[cell] == Character.MAX_VALUE) {
                return row;
            }
            denseCellCount += (counts[cell]++ - 1) >>> (Integer.SIZE - 1);
        }
        return end;
    }

    private static int getCell(long hash) {
        return (HyperLogLog.getRank(hash) - 1) * REGISTER_COUNT + HyperLogLog.getRegister(hash);
    }

    /** Adds {@code sign} times what {@link #writeCells} wrote. */
    void addCells(ByteBuffer input, int sign) {
        while (input.hasRemaining()) {
            int entry = input.getInt();
            long count = (entry & MAX_INLINE_COUNT) == 0 ? input.getLong() : entry & MAX_INLINE_COUNT;
            addCount(entry >>> COUNT_BIT_COUNT, sign * count);
        }
    }

    void writeCells(ByteArrayDataOutput output) {
        ByteBuffer entries = ByteBuffer.allocate(REGISTER_COUNT);
        forEachCell((cell, count) -> {
            if (entries.remaining() < Integer.BYTES + Long.BYTES) {
                output.write(entries.array(), 0, entries.position());
                entries.clear();
            }
            int entry = (int) cell << COUNT_BIT_COUNT;
            if (count <= MAX_INLINE_COUNT) {
                entries.putInt(entry | (int) count);
            } else {
                entries.putInt(entry).putLong(count);
            }
        });
        output.write(entries.array(), 0, entries.position());
    }

    /** Returns the number of cells that have values. */
    int getCellCount() {
        return denseCellCount + sparseCounts.size();
    }

    /** Returns an array that later changes update. */
    byte[] getRegisters() {
        if (registers == null) {
            byte[] ranks = new byte[REGISTER_COUNT];
            forEachCell((cell, count) -> updateRegister(ranks, (int) cell, count));
            registers = ranks;
        }
        return registers;
    }

    long getSizeInBytes() {
        return (long) Character.BYTES * denseCounts.length
                + excessCounts.getSizeInBytes()
                + sparseCounts.getSizeInBytes()
                + REGISTER_COUNT;
    }

    private void addCount(int cell, long addend) {
        long count = cell < denseCounts.length ? addDenseCount(cell, addend) : addSparseCount(cell, addend);
        if (registers != null) {
            updateRegister(registers, cell, count);
        }
    }

    private long addDenseCount(int cell, long addend) {
        long previous = getDenseCount(cell);
        long count = previous + addend;
        denseCounts[cell] = (char) count;
        if ((previous | count) > Character.MAX_VALUE) {
            denseCounts[cell] = (char) Math.min(count, Character.MAX_VALUE);
            excessCounts.addCount(cell, Math.max(count, Character.MAX_VALUE) - Math.max(previous, Character.MAX_VALUE));
        }
        denseCellCount += Long.signum(count) - Long.signum(previous);
        return count;
    }

    private long addSparseCount(int cell, long addend) {
        long count = sparseCounts.addCount(cell, addend);
        if (sparseCounts.size() > SPARSE_CAPACITY / 2) {
            LongCounts previous = sparseCounts;
            sparseCounts = new LongCounts(SPARSE_CAPACITY);
            denseCounts = Arrays.copyOf(denseCounts, denseCounts.length + REGISTER_COUNT);
            // Moving counts changes no register, and must not reenter this method.
            previous.forEachCount((movedCell, movedCount) -> {
                if (movedCell < denseCounts.length) {
                    addDenseCount((int) movedCell, movedCount);
                } else {
                    sparseCounts.addCount(movedCell, movedCount);
                }
            });
        }
        return count;
    }

    private void updateRegister(byte[] ranks, int cell, long count) {
        int register = cell % REGISTER_COUNT;
        int rank = cell / REGISTER_COUNT + 1;
        if (rank > ranks[register]) {
            ranks[register] = (byte) rank;
        } else if (count == 0 && rank == ranks[register]) {
            while (rank > 0 && getCount((rank - 1) * REGISTER_COUNT + register) == 0) {
                rank--;
            }
            ranks[register] = (byte) rank;
        }
    }

    private long getCount(int cell) {
        return cell < denseCounts.length ? getDenseCount(cell) : sparseCounts.getCount(cell);
    }

    private long getDenseCount(int cell) {
        char count = denseCounts[cell];
        return count < Character.MAX_VALUE ? count : count + excessCounts.getCount(cell);
    }

    private void forEachCell(LongCounts.CountConsumer consumer) {
        for (int cell = 0; cell < denseCounts.length; cell++) {
            if (denseCounts[cell] != 0) {
                consumer.acceptCount(cell, getDenseCount(cell));
            }
        }
        sparseCounts.forEachCount(consumer);
    }
}
