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

    private static final int CHUNK_CELL_COUNT = 1024;

    /** By rank, and then by register. */
    private char[][] denseCounts = {};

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
        char[][] countsByRank = denseCounts;
        int addedCellCount = 0;
        int row = start;
        for (; row < end; row++) {
            long hash = HyperLogLog.getHash(hashes, row);
            int rankIndex = HyperLogLog.getRank(hash) - 1;
            int register = HyperLogLog.getRegister(hash);
            if (rankIndex >= countsByRank.length || countsByRank[rankIndex][register] == Character.MAX_VALUE) {
                break;
            }
            addedCellCount += (countsByRank[rankIndex][register]++ - 1) >>> (Integer.SIZE - 1);
        }
        denseCellCount += addedCellCount;
        return row;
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
        int[] entries = new int[CHUNK_CELL_COUNT];
        ByteBuffer bytes = ByteBuffer.allocate((Integer.BYTES + Long.BYTES) * CHUNK_CELL_COUNT);
        for (int firstCell = 0; firstCell < getDenseEnd(); firstCell += CHUNK_CELL_COUNT) {
            int entryCount = listInlineEntries(firstCell, entries);
            if (entryCount >= 0) {
                bytes.asIntBuffer().put(entries, 0, entryCount);
                bytes.position(Integer.BYTES * entryCount);
            } else {
                for (int cell = firstCell; cell < firstCell + CHUNK_CELL_COUNT; cell++) {
                    writeCell(cell, getDenseCount(cell), bytes);
                }
            }
            flushBytes(bytes, output);
        }
        sparseCounts.forEachCount((cell, count) -> {
            if (bytes.remaining() < Integer.BYTES + Long.BYTES) {
                flushBytes(bytes, output);
            }
            writeCell((int) cell, count, bytes);
        });
        flushBytes(bytes, output);
    }

    private static void flushBytes(ByteBuffer bytes, ByteArrayDataOutput output) {
        output.write(bytes.array(), 0, bytes.position());
        bytes.clear();
    }

    /** Lists the cells with values of the chunk at {@code firstCell}, without a branch for each. Returns their number, or -1 if a count is too large. */
    private int listInlineEntries(int firstCell, int[] entries) {
        char[] counts = denseCounts[firstCell / REGISTER_COUNT];
        int firstRegister = firstCell % REGISTER_COUNT;
        int entryCount = 0;
        int countBits = 0;
        for (int index = 0; index < CHUNK_CELL_COUNT; index++) {
            int count = counts[firstRegister + index];
            entries[entryCount] = (firstCell + index) << COUNT_BIT_COUNT | count;
            entryCount += -count >>> (Integer.SIZE - 1);
            countBits |= count;
        }
        return countBits > MAX_INLINE_COUNT ? -1 : entryCount;
    }

    private static void writeCell(int cell, long count, ByteBuffer output) {
        if (count > MAX_INLINE_COUNT) {
            output.putInt(cell << COUNT_BIT_COUNT).putLong(count);
        } else if (count != 0) {
            output.putInt(cell << COUNT_BIT_COUNT | (int) count);
        }
    }

    /** Returns the number of cells that have values. */
    int getCellCount() {
        return denseCellCount + sparseCounts.size();
    }

    /** Returns an array that later changes update. */
    byte[] getRegisters() {
        if (registers == null) {
            byte[] ranks = new byte[REGISTER_COUNT];
            for (int rankIndex = 0; rankIndex < denseCounts.length; rankIndex++) {
                raiseRegisters(denseCounts[rankIndex], rankIndex + 1, ranks);
            }
            sparseCounts.forEachCount((cell, count) -> updateRegister(ranks, (int) cell, count));
            registers = ranks;
        }
        return registers;
    }

    long getSizeInBytes() {
        return (long) Character.BYTES * getDenseEnd()
                + excessCounts.getSizeInBytes()
                + sparseCounts.getSizeInBytes()
                + REGISTER_COUNT;
    }

    private void addCount(int cell, long addend) {
        long count = cell < getDenseEnd() ? addDenseCount(cell, addend) : addSparseCount(cell, addend);
        if (registers != null) {
            updateRegister(registers, cell, count);
        }
    }

    private long addDenseCount(int cell, long addend) {
        long previous = getDenseCount(cell);
        long count = previous + addend;
        denseCounts[cell / REGISTER_COUNT][cell % REGISTER_COUNT] = (char) count;
        if ((previous | count) > Character.MAX_VALUE) {
            denseCounts[cell / REGISTER_COUNT][cell % REGISTER_COUNT] = (char) Math.min(count, Character.MAX_VALUE);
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
            denseCounts = Arrays.copyOf(denseCounts, denseCounts.length + 1);
            denseCounts[denseCounts.length - 1] = new char[REGISTER_COUNT];
            // Moving counts changes no register, and must not reenter this method.
            previous.forEachCount((movedCell, movedCount) -> {
                if (movedCell < getDenseEnd()) {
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
        return cell < getDenseEnd() ? getDenseCount(cell) : sparseCounts.getCount(cell);
    }

    private long getDenseCount(int cell) {
        char count = denseCounts[cell / REGISTER_COUNT][cell % REGISTER_COUNT];
        return count < Character.MAX_VALUE ? count : count + excessCounts.getCount(cell);
    }

    /** Returns the first cell that is not in {@link #denseCounts}. */
    private int getDenseEnd() {
        return denseCounts.length * REGISTER_COUNT;
    }

    private static void raiseRegisters(char[] counts, int rank, byte[] ranks) {
        for (int register = 0; register < REGISTER_COUNT; register++) {
            ranks[register] = (byte) Math.max(ranks[register], rank & -counts[register] >> (Integer.SIZE - 1));
        }
    }
}
