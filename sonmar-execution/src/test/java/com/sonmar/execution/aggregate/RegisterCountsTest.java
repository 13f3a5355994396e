package com.sonmar.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.sonmar.common.batch.LongVector;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RegisterCountsTest {
    @Test
    void writtenCellsKeepSmallAndLargeCounts() {
        long[] hashes = new Random(1).longs(60_000).toArray();
        RegisterCounts counts = new RegisterCounts();
        counts.addHashes(LongVector.of(hashes), 0, hashes.length);
        byte[] expectedRegisters = new byte[HyperLogLog.REGISTER_COUNT];
        for (int index = 0; index < hashes.length; index++) {
            int register = HyperLogLog.getRegister(hashes[index]);
            expectedRegisters[register] =
                    (byte) Math.max(expectedRegisters[register], HyperLogLog.getRank(hashes[index]));
            counts.addHash(hashes[index], getAddedCount(index));
        }
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        counts.writeCells(output);
        RegisterCounts copy = new RegisterCounts();
        copy.addCells(ByteBuffer.wrap(output.toByteArray()), 1);

        assertThat(copy.getCellCount()).isEqualTo(counts.getCellCount());
        assertThat(copy.getRegisters()).isEqualTo(expectedRegisters);
        for (int index = 0; index < hashes.length; index++) {
            copy.addHash(hashes[index], -1 - getAddedCount(index));
        }
        assertThat(copy.getCellCount()).isZero();
        assertThat(copy.getRegisters()).containsOnly(0);
    }

    /** Some exceed what is written inline, and some what the array holds. */
    private static long getAddedCount(int index) {
        return index < 40 ? index * 3000L : 0;
    }
}
