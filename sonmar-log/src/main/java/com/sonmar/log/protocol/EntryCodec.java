package com.sonmar.log.protocol;

import com.sonmar.common.codec.Checksums;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The one encoding of an entry: checksum, format version, a header of fixed size, payload. The writing client encodes
 * it, and the same bytes are replicated, stored and read, so that the checksum holds end to end.
 */
public final class EntryCodec {
    public static final int HEADER_BYTES = Integer.BYTES + 2 + 3 * Long.BYTES + WriteId.MAX_BYTES;

    private static final byte FORMAT_VERSION = 1;
    private static final List<EntryHeader.Kind> KINDS = List.of(EntryHeader.Kind.values());

    private EntryCodec() {}

    public static byte[] encode(EntryHeader header, byte[] payload) {
        byte[] entry = new byte[HEADER_BYTES + payload.length];
        ByteBuffer buffer = ByteBuffer.wrap(entry).position(Integer.BYTES);
        buffer.put(FORMAT_VERSION).put((byte) header.kind().ordinal());
        buffer.putLong(header.tableId()).putLong(header.catalogVersion()).putLong(header.rowCount());
        WriteId.write(header.writeId(), buffer);
        buffer.put(HEADER_BYTES, payload).putInt(0, computeChecksum(entry));
        return entry;
    }

    public static boolean hasValidChecksum(byte[] entry) {
        return entry.length >= HEADER_BYTES && getStoredChecksum(entry) == computeChecksum(entry);
    }

    /** Throws if the entry's checksum is wrong. */
    public static void verifyChecksum(byte[] entry) {
        if (!hasValidChecksum(entry)) {
            throw SqlState.DATA_CORRUPTED.toException("a log entry of %d bytes has a wrong checksum", entry.length);
        }
    }

    public static int getStoredChecksum(byte[] entry) {
        return ByteBuffer.wrap(entry).getInt();
    }

    public static EntryHeader decodeHeader(byte[] entry) {
        ByteBuffer buffer = ByteBuffer.wrap(entry).position(Integer.BYTES);
        byte version = buffer.get();
        if (version != FORMAT_VERSION) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "log entry has format version %d, expected %d", version, FORMAT_VERSION);
        }
        return new EntryHeader(
                KINDS.get(buffer.get()), buffer.getLong(), buffer.getLong(), buffer.getLong(), WriteId.read(buffer));
    }

    public static byte[] copyPayload(byte[] entry) {
        return Arrays.copyOfRange(entry, HEADER_BYTES, entry.length);
    }

    private static int computeChecksum(byte[] entry) {
        return Checksums.computeCrc32c(entry, Integer.BYTES, entry.length - Integer.BYTES);
    }
}
