package com.sonmar.pgwire;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryReservation;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Splits the client's byte stream into messages. A body that the caller does not read is skipped. A failed socket or
 * invalid framing gives {@link ConnectionLostException}, which ends the connection.
 */
final class MessageReader {
    private static final int BUFFER_BYTES = 16 * 1024;
    private static final int MIN_PREFIX_BYTES = 1024;

    private final InputStream input;
    private final ConnectionCanceler cancellation;
    private final Runnable beforeSocketRead;
    private final byte[] smallBuffer = new byte[BUFFER_BYTES];
    private byte[] buffer = smallBuffer;
    private int position;
    private int limit;
    private int remainingBodyBytes;

    MessageReader(InputStream input, ConnectionCanceler cancellation, Runnable beforeSocketRead) {
        this.input = input;
        this.cancellation = cancellation;
        this.beforeSocketRead = beforeSocketRead;
    }

    /** Moves to the next message and returns its type. */
    char readHeader() {
        while (remainingBodyBytes > 0) {
            int count = Math.min(remainingBodyBytes, fillBuffer());
            position += count;
            remainingBodyBytes -= count;
        }
        char type = (char) readByte();
        readLength();
        return type;
    }

    /** Reads a length field, which is the whole header of a start-up message. */
    void readLength() {
        int length = readByte() << 24 | readByte() << 16 | readByte() << 8 | readByte();
        if (length < Integer.BYTES) {
            throw new ConnectionLostException(new IOException("invalid message length " + length));
        }
        remainingBodyBytes = length - Integer.BYTES;
    }

    /**
     * Waits until the heap has room for the body, unless {@link #readBody} will refuse it for exceeding {@code maxBytes}.
     * Before that, {@code largeBodyListener} gets the length of a large body and whether it is a read, and may wait too.
     *
     * @param readCheck tells from the first bytes of a large body whether it is a read
     */
    MemoryReservation reserveBodyMemory(
            int maxBytes,
            boolean mayOvercommit,
            Predicate<byte[]> readCheck,
            BiConsumer<Integer, BooleanSupplier> largeBodyListener) {
        if (remainingBodyBytes > MessageMemory.MAX_UNRESERVED_BYTES) {
            // The session must not wait while it holds memory for earlier messages.
            beforeSocketRead.run();
            if (remainingBodyBytes <= maxBytes) {
                byte[] prefix = peekLargeBody();
                BooleanSupplier isRead = () -> readCheck.test(prefix);
                largeBodyListener.accept(remainingBodyBytes, isRead);
                return MessageMemory.reserveForMessage(remainingBodyBytes, mayOvercommit, isRead);
            }
        }
        return () -> {};
    }

    /** Returns at least {@link #MIN_PREFIX_BYTES} of a body that exceeds the buffer, without consuming them. */
    private byte[] peekLargeBody() {
        System.arraycopy(buffer, position, buffer, 0, limit - position);
        limit -= position;
        position = 0;
        while (limit < MIN_PREFIX_BYTES) {
            appendToBuffer();
        }
        return Arrays.copyOf(buffer, limit);
    }

    /** Reads the whole body. Memory grows with the bytes received, not with the declared length. */
    MessageBody readBody(int maxBytes) {
        int length = remainingBodyBytes;
        if (length > maxBytes) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "the message of %d bytes exceeds the limit of %d bytes", length, maxBytes);
        }
        if (length <= MessageMemory.MAX_UNRESERVED_BYTES) {
            return receiveBody(() -> {});
        }
        try (StallWatchdog watchdog = MessageMemory.watchMessage()) {
            return receiveBody(watchdog::recordProgress);
        }
    }

    private MessageBody receiveBody(Runnable progressListener) {
        int length = remainingBodyBytes;
        byte[] body = new byte[Math.min(length, BUFFER_BYTES)];
        int size = 0;
        while (size < length) {
            if (size == body.length) {
                body = Arrays.copyOf(body, (int) Math.min(length, 4L * size));
            }
            size += readBodyPart(body, size, body.length - size);
            progressListener.run();
        }
        return new MessageBody(body);
    }

    /** Reads up to {@code length} bytes of the body and returns their count, which is 0 at the body's end. */
    int readBodyPart(byte[] target, int offset, int length) {
        if (remainingBodyBytes == 0) {
            return 0;
        }
        int count = Math.min(Math.min(length, remainingBodyBytes), fillBuffer());
        System.arraycopy(buffer, position, target, offset, count);
        position += count;
        remainingBodyBytes -= count;
        return count;
    }

    /** Returns the next byte without consuming it. */
    int peekByte() {
        fillBuffer();
        return buffer[position] & 0xff;
    }

    /** Returns whether the next message has arrived and is of {@code type}. It does not block. */
    boolean hasBufferedMessage(char type) {
        return position < limit && buffer[position] == type;
    }

    private int readByte() {
        fillBuffer();
        return buffer[position++] & 0xff;
    }

    /** Returns the number of buffered bytes, after blocking until there is one. */
    private int fillBuffer() {
        if (position == limit) {
            buffer = limit >= BUFFER_BYTES ? selectBuffer() : smallBuffer;
            position = 0;
            limit = 0;
            appendToBuffer();
        }
        return limit - position;
    }

    /** Each socket read costs a pipeline of writes a cut round, so one read takes all that has arrived. An idle session has the small buffer. */
    private byte[] selectBuffer() {
        try {
            int byteCount = Math.min(input.available(), MessageMemory.MAX_UNRESERVED_BYTES);
            if (byteCount <= BUFFER_BYTES) {
                return smallBuffer;
            }
            return byteCount <= buffer.length ? buffer : new byte[byteCount];
        } catch (IOException e) {
            throw new ConnectionLostException(e);
        }
    }

    private void appendToBuffer() {
        beforeSocketRead.run();
        cancellation.enterSocketCall();
        try {
            int count = input.read(buffer, limit, buffer.length - limit);
            if (count < 0) {
                throw new EOFException("the client closed the connection");
            }
            limit += count;
        } catch (IOException e) {
            throw new ConnectionLostException(e);
        } finally {
            cancellation.exitSocketCall();
        }
    }
}
