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

    private interface FileReader {
        void read(String name, long offset, ByteBuffer target) throws IOException;
    }

    private final FileReader reader;
    private final int id;
    private final String fileName;
    private final long fileBytes;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private int bufferOffset;

    private SegmentScanner(FileReader reader, int id, long fileBytes) {
        this.reader = reader;
        this.id = id;
        this.fileBytes = fileBytes;
        fileName = Segment.getFileName(id);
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

    /** Reads an entry that a scan has found, without verifying it. */
    public static byte[] readEntry(Disk disk, EntryLocation location) throws IOException {
        byte[] entry = new byte[location.entryBytes()];
        disk.read(
                Segment.getFileName(location.segmentId()),
                location.offset() + SegmentFormat.FRAME_HEADER_BYTES,
                ByteBuffer.wrap(entry));
        return entry;
    }

    static ByteBuffer readPrefix(Disk disk, String fileName) throws IOException {
        ByteBuffer prefix =
                ByteBuffer.allocate((int) Math.min(SegmentFormat.PREFIX_BYTES, disk.getFileBytes(fileName)));
        disk.read(fileName, 0, prefix);
        return prefix;
    }

    static void scanSegment(Disk disk, int id, long salt, WriteAheadLog.ReplayVisitor visitor) throws IOException {
        new SegmentScanner(disk::read, id, disk.getFileBytes(Segment.getFileName(id)))
                .scanFrames(salt, SegmentFormat.HEADER_BYTES, Integer.MAX_VALUE, visitor);
    }

    /** Returns a scanner that reads the device and not the page cache, up to {@code endOffset}. */
    static SegmentScanner openUncached(Disk disk, int id, int endOffset) throws IOException {
        return new SegmentScanner(
                disk::readUncached, id, Math.min(endOffset, disk.getFileBytes(Segment.getFileName(id))));
    }

    boolean hasHeader(long salt) throws IOException {
        return ByteBuffer.wrap(SegmentFormat.encodeHeader(salt)).equals(readRange(0, SegmentFormat.HEADER_BYTES));
    }

    /** Visits the frames that start within {@code maxBytes} of {@code startOffset}, and returns the offset of any further one. */
    OptionalInt scanFrames(long salt, int startOffset, int maxBytes, WriteAheadLog.ReplayVisitor visitor)
            throws IOException {
        int offset = startOffset;
        while (readRange(offset, SegmentFormat.FRAME_PREFIX_BYTES) instanceof ByteBuffer prefix
                && SegmentFormat.decodeFrameHeader(salt, prefix) instanceof SegmentFormat.FrameHeader header
                && readRange(offset, SegmentFormat.FRAME_HEADER_BYTES + header.entryBytes())
                        instanceof ByteBuffer frame) {
            byte[] entry = SegmentFormat.copyEntry(frame);
            if (entry == null) {
                LOGGER.warn("skipping torn or corrupt {} at offset {} of {}", header.key(), offset, fileName);
            } else {
                visitor.visitEntry(header.key(), entry, new EntryLocation(id, offset, entry.length));
            }
            offset += frame.limit();
            if (offset - startOffset >= maxBytes) {
                return OptionalInt.of(offset);
            }
        }
        return OptionalInt.empty();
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
            reader.read(fileName, offset, buffer);
        }
        return buffer.slice(offset - bufferOffset, byteCount);
    }
}
