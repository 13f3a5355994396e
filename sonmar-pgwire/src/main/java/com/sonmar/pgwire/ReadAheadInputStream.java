package com.sonmar.pgwire;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReentrantLock;

/** A socket's input whose end another thread can wait for, without taking bytes from the connection's own thread. */
final class ReadAheadInputStream extends InputStream {
    private static final int END = -1;

    /** Drivers send a Terminate message before they close a connection, also after a timeout. */
    private static final byte[] TERMINATE_MESSAGE = {'X', 0, 0, 0, 4};

    private final InputStream input;
    private final ReentrantLock lock = new ReentrantLock();
    private final ByteBuffer pendingBytes =
            ByteBuffer.allocate(TERMINATE_MESSAGE.length + 1).limit(0);
    private boolean hasEnded;

    ReadAheadInputStream(InputStream input) {
        this.input = input;
    }

    /** Blocks until more than a Terminate message arrives or the input ends, and returns whether it ended. Returns false if a read is in progress. */
    boolean waitForEnd() {
        if (!lock.tryLock()) {
            return false;
        }
        try {
            while (!hasEnded
                    && (!pendingBytes.hasRemaining() || pendingBytes.equals(ByteBuffer.wrap(TERMINATE_MESSAGE)))) {
                byte[] bytes = new byte[pendingBytes.capacity() - pendingBytes.remaining()];
                int byteCount = input.read(bytes);
                hasEnded = byteCount == END;
                pendingBytes.compact().put(bytes, 0, Math.max(0, byteCount)).flip();
            }
            return hasEnded;
        } catch (IOException e) {
            hasEnded = true;
            return true;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public int available() throws IOException {
        // A TLS socket would wait for the read of waitForEnd.
        if (!lock.tryLock()) {
            return 0;
        }
        try {
            return pendingBytes.hasRemaining() || hasEnded ? pendingBytes.remaining() : input.available();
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
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the read was interrupted");
        }
        try {
            if (!pendingBytes.hasRemaining()) {
                return hasEnded && length > 0 ? END : input.read(target, offset, length);
            }
            int byteCount = Math.min(length, pendingBytes.remaining());
            pendingBytes.get(target, offset, byteCount);
            return byteCount;
        } finally {
            lock.unlock();
        }
    }
}
