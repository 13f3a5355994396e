package com.sonmar.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ReadAheadInputStreamTest {
    /** {@link StallWatchdog} relies on this. */
    @Test
    void interruptEndsAReadWhileAnotherThreadWaitsForTheEnd() throws InterruptedException {
        CountDownLatch readStarted = new CountDownLatch(1);
        CountDownLatch inputEnded = new CountDownLatch(1);
        ReadAheadInputStream input = new ReadAheadInputStream(new InputStream() {
            @Override
            public int read() {
                throw new UnsupportedOperationException();
            }

            @Override
            public int read(byte[] target, int offset, int length) {
                readStarted.countDown();
                Uninterruptibles.awaitUninterruptibly(inputEnded);
                return -1;
            }
        });
        Thread.startVirtualThread(input::waitForEnd);
        readStarted.await();
        FutureTask<Integer> read = new FutureTask<>(input::read);

        Thread.startVirtualThread(read).interrupt();

        try {
            assertThat(read)
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableOfType(ExecutionException.class)
                    .withCauseInstanceOf(InterruptedIOException.class);
        } finally {
            inputEnded.countDown();
        }
    }
}
