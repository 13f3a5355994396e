package com.sonmar.archive;

import com.sonmar.common.codec.Checksums;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Adds a checksum to a file format that has none, as a first field that other readers ignore. The field's value is the
 * CRC-32C of all bytes after it, in hexadecimal.
 */
enum EmbeddedChecksum {
    /** The first member of the top-level object, which must have other members. */
    JSON("{", "\"crc32c\":\"%08x\","),
    /** A block of one entry that begins the header's metadata map. Its count and lengths are zigzag varints. */
    AVRO("Obj\001", "\002\014crc32c\020%08x"),
    /** Parquet files and Puffin's deletion vector blobs have checksums of their own. */
    NONE("", "");

    private final String magic;
    private final String fieldFormat;

    EmbeddedChecksum(String magic, String fieldFormat) {
        this.magic = magic;
        this.fieldFormat = fieldFormat;
    }

    static EmbeddedChecksum forLocation(String location) {
        if (location.endsWith(".puffin") || location.endsWith(".parquet")) {
            return NONE;
        }
        return location.endsWith(".avro") ? AVRO : JSON;
    }

    /** Returns the number of bytes that {@link #addChecksum} adds. */
    int getFieldLength() {
        return fieldFormat.formatted(0).length();
    }

    byte[] addChecksum(byte[] content) {
        byte[] prefix = createPrefix(content, magic.length());
        int remainingLength = content.length - magic.length();
        return ByteBuffer.allocate(prefix.length + remainingLength)
                .put(prefix)
                .put(content, magic.length(), remainingLength)
                .array();
    }

    /** Returns {@code stored}, or throws SQLSTATE XX001. */
    byte[] verifyChecksum(String location, byte[] stored) {
        int prefixLength = magic.length() + getFieldLength();
        if (stored.length < prefixLength
                || !Arrays.equals(createPrefix(stored, prefixLength), Arrays.copyOf(stored, prefixLength))) {
            throw SqlState.DATA_CORRUPTED.toException("object %s is corrupt: its checksum is wrong", location);
        }
        return stored;
    }

    private byte[] createPrefix(byte[] bytes, int start) {
        int checksum = Checksums.computeCrc32c(bytes, start, bytes.length - start);
        return (magic + fieldFormat.formatted(checksum)).getBytes(StandardCharsets.US_ASCII);
    }
}
