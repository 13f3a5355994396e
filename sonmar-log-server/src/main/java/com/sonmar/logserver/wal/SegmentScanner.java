package com.sonmar.logserver.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Visits the intact entries of segment files, and changes nothing. */
public final class SegmentScanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentScanner.class);

    private static final int READ_BYTES = 256 << 10;

    private final Disk disk;
    private final String fileName;
    private final long fileBytes;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private int bufferOffset;

    private SegmentScanner(Disk disk, String fileName) throws IOException {
        this.disk = disk;
        this.fileName = fileName;
        fileBytes = disk.getFileBytes(fileName);
    }

    public static void scanDisk(Disk disk, WriteAheadLog.ReplayVisitor visitor) throws IOException {
        for (String fileName : disk.listFiles()) {
            OptionalInt id = Segment.parseId(fileName);
            if (id.isPresent()) {
                // After a process crash the page cache still shows writes that were never forced.
                disk.force(fileName);
                OptionalLong salt = SegmentFormat.decodeSalt(fileName, readPrefix(disk, fileName));
                if (salt.isPresent()) {
                    scanSegment(disk, id.getAsInt(), salt.getAsLong(), visitor);
                }
            }
        }
    }

    static ByteBuffer readPrefix(Disk disk, String fileName) throws IOException {
        ByteBuffer prefix =
                ByteBuffer.allocate((int) Math.min(SegmentFormat.PREFIX_BYTES, disk.getFileBytes(fileName)));
        disk.read(fileName, 0, prefix);
        return prefix;
    }

    static void scanSegment(Disk disk, int id, long salt, WriteAheadLog.ReplayVisitor visitor) throws IOException {
        SegmentScanner scanner = new SegmentScanner(disk, Segment.getFileName(id));
        int offset = SegmentFormat.HEADER_BYTES;
        while (scanner.readRange(offset, SegmentFormat.FRAME_PREFIX_BYTES) instanceof ByteBuffer prefix
                && SegmentFormat.decodeFrameHeader(salt, prefix) instanceof SegmentFormat.FrameHeader header
                && scanner.readRange(offset, SegmentFormat.FRAME_HEADER_BYTES + header.entryBytes())
                        instanceof ByteBuffer frame) {
            byte[] entry = SegmentFormat.copyEntry(frame);
            if (entry == null) {
                LOGGER.warn("skipping torn or corrupt {} at offset {} of {}", header.key(), offset, scanner.fileName);
            } else {
                visitor.visitEntry(header.key(), entry, new EntryLocation(id, offset, entry.length));
            }
            offset += frame.limit();
        }
    }

    /** Returns bytes that are valid until the next call, or null if the file ends first. Offsets must not decrease. */
    private @Nullable ByteBuffer readRange(int offset, int byteCount) throws IOException {
        if (byteCount > fileBytes - offset) {
            return null;
        }
        if (offset + byteCount > bufferOffset + buffer.limit()) {
            int readBytes = (int) Math.min(Math.max(READ_BYTES, byteCount), fileBytes - offset);
            buffer = readBytes > buffer.capacity()
                    ? ByteBuffer.allocate(readBytes)
                    : buffer.clear().limit(readBytes);
            bufferOffset = offset;
            disk.read(fileName, offset, buffer);
        }
        return buffer.slice(offset - bufferOffset, byteCount);
    }
}
