package com.sonmar.gateway.http;

import com.sonmar.execution.memory.MemoryBudget;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The body of a query's response, in memory as far as the budget allows and otherwise in the budget's spill file. */
final class ResultBuffer extends OutputStream {
    private static final int BLOCK_BYTES = 64 << 10;
    private static final double MAX_LIMIT_FRACTION = 0.1;

    private final MemoryBudget budget;
    private final MemoryBudget.Reservation memory;
    private final List<Supplier<byte[]>> blocks = new ArrayList<>();
    private final ByteArrayOutputStream lastBlock = new ByteArrayOutputStream();
    private long sizeInBytes;

    /** The caller closes {@code budget} once the reply is sent. */
    ResultBuffer(MemoryBudget budget) {
        this.budget = budget;
        memory = budget.createReservation();
    }

    long getSizeInBytes() {
        return sizeInBytes;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        lastBlock.write(bytes, offset, length);
        sizeInBytes += length;
        if (lastBlock.size() >= BLOCK_BYTES) {
            byte[] block = lastBlock.toByteArray();
            lastBlock.reset();
            blocks.add(
                    memory.tryResize(memory.getSizeInBytes() + block.length, MAX_LIMIT_FRACTION)
                            ? () -> block
                            : budget.spillBytes(block));
        }
    }

    HttpReply toReply() {
        List<Supplier<byte[]>> parts = new ArrayList<>(blocks);
        parts.add(lastBlock::toByteArray);
        return new HttpReply(HttpURLConnection.HTTP_OK, HttpReply.JSON, sizeInBytes, parts);
    }
}
