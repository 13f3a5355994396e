package com.sonmar.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MessageReaderTest {
    private static final int MESSAGE_COUNT = 8000;
    private static final int MESSAGE_BYTES = 9;

    @Test
    void aPipelineThatHasArrivedTakesTwoReads() {
        ByteBuffer messages = ByteBuffer.allocate(MESSAGE_COUNT * MESSAGE_BYTES);
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            messages.put((byte) 'B').putInt(MESSAGE_BYTES - 1).putInt(index);
        }
        AtomicInteger readCount = new AtomicInteger();
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            MessageReader reader = new MessageReader(
                    new ReadAheadInputStream(new ByteArrayInputStream(messages.array())),
                    new ConnectionCanceler(timer),
                    readCount::incrementAndGet);
            for (int index = 0; index < MESSAGE_COUNT; index++) {
                assertThat(reader.readHeader()).isEqualTo('B');
                assertThat(reader.readBody(MESSAGE_BYTES).readInt()).isEqualTo(index);
            }
        }
        assertThat(readCount).hasValue(2);
    }
}
