package com.sonmar.execution.aggregate;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link HyperLogLog} whose values may be removed again. It counts each hash while there are few, and then each pair of register
 * and rank. The result is unknown while too few pairs remain to prove that a {@link HyperLogLog} would use registers.
 */
final class CountedHyperLogLog implements GroupState {
    /** The most that a {@link LongCounts} of 32 KiB holds. */
    private static final int MAX_HASH_COUNT = 1536;

    private static final long FIXED_BYTES = 96;

    /** Empty once there are {@link #cells}. */
    private LongCounts hashes = new LongCounts();

    private @Nullable RegisterCounts cells;

    @Override
    public void addValue(Vector values, int row) {
        addHash(HyperLogLog.getHash(values, row), 1);
    }

    @Override
    public boolean tryAddRange(Vector values, int start, int end) {
        int row = start;
        while (row < end && cells == null) {
            addValue(values, row++);
        }
        if (cells != null) {
            cells.addHashes(values, row, end);
        }
        return true;
    }

    @Override
    public void mergeState(ByteBuffer input) {
        addState(input, 1);
    }

    @Override
    public void subtractState(ByteBuffer input) {
        addState(input, -1);
    }

    @Override
    public boolean isEmpty() {
        return (cells == null ? hashes.size() : cells.getCellCount()) == 0;
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        output.writeBoolean(cells != null);
        if (cells != null) {
            cells.writeCells(output);
            return;
        }
        ByteBuffer entries = ByteBuffer.allocate(hashes.size() * (Long.BYTES + GroupState.MAX_COUNT_BYTES));
        hashes.forEachCount((hash, count) -> GroupState.writeCount(entries.putLong(hash), count));
        output.write(entries.array(), 0, entries.position());
    }

    @Override
    public boolean isKnown() {
        return cells == null || cells.getCellCount() > HyperLogLog.MAX_EXACT_COUNT;
    }

    @Override
    public void appendOriginalState(VectorBuilder states) {
        byte[] state = encodeOriginalState();
        states.appendBytes(state, 0, state.length);
    }

    @Override
    public Object getResult() {
        HyperLogLog original = new HyperLogLog();
        original.mergeState(ByteBuffer.wrap(encodeOriginalState()));
        return original.getResult();
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES + (cells == null ? hashes.getSizeInBytes() : cells.getSizeInBytes());
    }

    private byte[] encodeOriginalState() {
        return cells == null ? HyperLogLog.encodeHashes(hashes) : cells.getRegisters();
    }

    private void addState(ByteBuffer input, int sign) {
        if (input.get() != 0) {
            convertToCells().addCells(input, sign);
        }
        while (input.hasRemaining()) {
            addHash(input.getLong(), sign * GroupState.readCount(input));
        }
    }

    private void addHash(long hash, long count) {
        if (cells != null) {
            cells.addHash(hash, count);
        } else if (hashes.size() < MAX_HASH_COUNT || hashes.getCount(hash) != 0) {
            hashes.addCount(hash, count);
        } else {
            convertToCells().addHash(hash, count);
        }
    }

    private RegisterCounts convertToCells() {
        if (cells == null) {
            cells = new RegisterCounts();
            hashes.forEachCount(cells::addHash);
            hashes = new LongCounts();
        }
        return cells;
    }
}
