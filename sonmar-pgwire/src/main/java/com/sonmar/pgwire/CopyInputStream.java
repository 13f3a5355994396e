package com.sonmar.pgwire;

import com.sonmar.common.error.SqlState;
import java.io.InputStream;

/** The concatenated CopyData messages of one COPY FROM STDIN. */
final class CopyInputStream extends InputStream {
    private static final int MAX_FAILURE_MESSAGE_BYTES = 64 * 1024;

    private final MessageReader reader;
    private final ConnectionCanceler cancellation;
    private boolean done;

    CopyInputStream(MessageReader reader, ConnectionCanceler cancellation) {
        this.reader = reader;
        this.cancellation = cancellation;
    }

    @Override
    public int read() {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
    }

    /** Fills the range unless the data ends, because some clients send one message per row. */
    @Override
    public int read(byte[] target, int offset, int length) {
        int size = 0;
        while (size < length && !done) {
            int count = reader.readBodyPart(target, offset + size, length - size);
            if (count == 0) {
                readNextHeader();
            }
            size += count;
        }
        return size == 0 && length > 0 ? -1 : size;
    }

    private void readNextHeader() {
        char type = reader.readHeader();
        switch (type) {
            // The protocol ignores Flush and Sync during a copy.
            case 'd', 'H', 'S' -> cancellation.throwIfCanceled();
            case 'c' -> done = true;
            case 'f' ->
                throw SqlState.QUERY_CANCELED.toException(
                        "COPY from stdin failed: %s",
                        reader.readBody(MAX_FAILURE_MESSAGE_BYTES).readString());
            default ->
                throw SqlState.PROTOCOL_VIOLATION.toException(
                        "unexpected message type 0x%02X during COPY from stdin", (int) type);
        }
    }
}
