package com.sonmar.logserver.wal;

import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.EntryCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a segment file: a header, then frames. Each use of a file has a random salt, which is part of every
 * frame's checksum, so that frames left from an earlier use are invalid.
 */
final class SegmentFormat {
    static final int HEADER_BYTES = 20;
    static final int FRAME_HEADER_BYTES = 28;

    /** The header, and the first frame up to its log kind. */
    static final int PREFIX_BYTES = HEADER_BYTES + Integer.BYTES + 1;

    /** A frame's header and its entry's checksum, which the header's checksum covers. */
    static final int FRAME_PREFIX_BYTES = FRAME_HEADER_BYTES + Integer.BYTES;

    /** A frame's log kind is the byte above its shard, which is 0 in format version 1. */
    private static final int SHARD_BITS = 24;

    private static final int MAGIC = 0x534E574C;
    private static final int FORMAT_VERSION = 2;
    private static final List<LogKind> KINDS = List.of(LogKind.values());
    private static final int FRAME_FIELD_BYTES = FRAME_HEADER_BYTES - Integer.BYTES;

    record FrameHeader(EntryKey key, int entryBytes) {}

    private SegmentFormat() {}

    static byte[] encodeHeader(long salt) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        return appendChecksum(header.putInt(MAGIC).putInt(FORMAT_VERSION).putLong(salt))
                .array();
    }

    /** Returns the salt, or nothing for a file that is unused or whose header is corrupt. */
    static OptionalLong decodeSalt(String fileName, ByteBuffer content) {
        if (!hasTrailingChecksum(content, HEADER_BYTES - Integer.BYTES) || content.getInt(0) != MAGIC) {
            return OptionalLong.empty();
        }
        checkVersion(fileName, content.getInt(Integer.BYTES), FORMAT_VERSION);
        return OptionalLong.of(content.getLong(2 * Integer.BYTES));
    }

    static boolean hasKeyBlocks(ByteBuffer prefix) {
        return prefix.limit() == PREFIX_BYTES && prefix.get(PREFIX_BYTES - 1) == LogKind.KEY_BLOCKS.ordinal();
    }

    static byte[] encodeFrameHeader(long salt, EntryKey key, byte[] entry) {
        ByteBuffer header = ByteBuffer.allocate(FRAME_HEADER_BYTES);
        header.putInt(entry.length)
                .putInt(key.kind().ordinal() << SHARD_BITS | key.shard())
                .putLong(key.epoch())
                .putLong(key.position());
        return header.putInt(computeFrameChecksum(salt, header, EntryCodec.getStoredChecksum(entry)))
                .array();
    }

    /** Returns null unless {@code content} starts with a frame of this salt. Its entry may be incomplete or corrupt. */
    static @Nullable FrameHeader decodeFrameHeader(long salt, ByteBuffer content) {
        ByteBuffer header = content.slice(0, FRAME_PREFIX_BYTES);
        int entryBytes = header.getInt();
        int kindAndShard = header.getInt();
        long epoch = header.getLong();
        long position = header.getLong();
        int checksum = header.getInt();
        boolean isValid = entryBytes >= EntryCodec.HEADER_BYTES
                && checksum == computeFrameChecksum(salt, content, header.getInt());
        if (!isValid) {
            return null;
        }
        int shard = kindAndShard & ((1 << SHARD_BITS) - 1);
        return new FrameHeader(
                new EntryKey(KINDS.get(kindAndShard >>> SHARD_BITS), shard, epoch, position), entryBytes);
    }

    /** Returns the entry of {@code frame}, or null if it is corrupt. */
    static byte @Nullable [] copyEntry(ByteBuffer frame) {
        byte[] entry = new byte[frame.limit() - FRAME_HEADER_BYTES];
        frame.get(FRAME_HEADER_BYTES, entry);
        return EntryCodec.hasValidChecksum(entry) ? entry : null;
    }

    static ByteBuffer appendChecksum(ByteBuffer buffer) {
        return buffer.putInt(computeChecksum(buffer, buffer.position()));
    }

    static boolean hasTrailingChecksum(ByteBuffer buffer, int contentBytes) {
        return buffer.limit() >= contentBytes + Integer.BYTES
                && buffer.getInt(contentBytes) == computeChecksum(buffer, contentBytes);
    }

    static void checkVersion(String fileName, int version, int maxVersion) {
        if (version < 1 || version > maxVersion) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "log file %s has format version %d, expected at most %d", fileName, version, maxVersion);
        }
    }

    private static int computeFrameChecksum(long salt, ByteBuffer content, int entryChecksum) {
        ByteBuffer input = ByteBuffer.allocate(Long.BYTES + FRAME_FIELD_BYTES + Integer.BYTES);
        input.putLong(salt).put(content.slice(0, FRAME_FIELD_BYTES)).putInt(entryChecksum);
        return computeChecksum(input, input.position());
    }

    private static int computeChecksum(ByteBuffer buffer, int byteCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(0, byteCount));
        return (int) checksum.getValue();
    }
}
