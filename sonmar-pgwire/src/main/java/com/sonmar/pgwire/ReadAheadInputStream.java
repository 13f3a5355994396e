package com.sonmar.pgwire;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.locks.ReentrantLock;

/** A socket's input whose end another thread can wait for, without taking bytes from the connection's own thread. */
final class ReadAheadInputStream extends InputStream {
    private static final int END = -1;
    private static final int NONE = -2;

    private final InputStream input;
    private final ReentrantLock lock = new ReentrantLock();
    private int nextByte = NONE;

    ReadAheadInputStream(InputStream input) {
        this.input = input;
    }

    /** Blocks until a byte arrives or the input ends, and returns whether it ended. Returns false if a read is in progress. */
    boolean waitForEnd() {
        if (!lock.tryLock()) {
            return false;
        }
        try {
            if (nextByte == NONE) {
                nextByte = input.read();
            }
            return nextByte == END;
        } catch (IOException e) {
            nextByte = END;
            return true;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? END : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        lock.lock();
        try {
            if (nextByte == NONE || length == 0) {
                return input.read(target, offset, length);
            }
            if (nextByte == END) {
                return END;
            }
            target[offset] = (byte) nextByte;
            nextByte = NONE;
            return 1;
        } finally {
            lock.unlock();
        }
    }
}
