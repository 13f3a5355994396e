package com.sonmar.logserver.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes and forces one batch at a time, on a disk thread, through a reused direct buffer. */
final class SegmentWriter {
    private static final int MAX_BUFFER_BYTES = 1 << 20;

    private final Disk disk;
    private final ByteBuffer buffer;
    private long fileOffset;

    SegmentWriter(Disk disk, int segmentBytes) {
        this.disk = disk;
        buffer = ByteBuffer.allocateDirect(Math.min(MAX_BUFFER_BYTES, segmentBytes));
    }

    /** Writes {@code frames} from {@code offset} on, and the segment's header too if they are its first. */
    List<EntryLocation> writeBatch(Segment segment, int offset, List<WriteAheadLog.Frame> frames) throws IOException {
        buffer.clear();
        fileOffset = offset;
        if (offset == SegmentFormat.HEADER_BYTES) {
            if (segment.isNewFile) {
                disk.createFile(segment.fileName);
            }
            fileOffset = 0;
            put(segment, SegmentFormat.encodeHeader(segment.salt));
        }
        List<EntryLocation> locations = new ArrayList<>(frames.size());
        for (WriteAheadLog.Frame frame : frames) {
            locations.add(new EntryLocation(segment.id, (int) fileOffset + buffer.position(), frame.entry().length));
            put(segment, SegmentFormat.encodeFrameHeader(segment.salt, frame.key(), frame.entry()));
            put(segment, frame.entry());
        }
        flushBuffer(segment);
        disk.force(segment.fileName);
        return locations;
    }

    private void put(Segment segment, byte[] bytes) throws IOException {
        for (int offset = 0; offset < bytes.length; ) {
            if (!buffer.hasRemaining()) {
                flushBuffer(segment);
            }
            int byteCount = Math.min(buffer.remaining(), bytes.length - offset);
            buffer.put(bytes, offset, byteCount);
            offset += byteCount;
        }
    }

    private void flushBuffer(Segment segment) throws IOException {
        int byteCount = buffer.position();
        disk.write(segment.fileName, fileOffset, buffer.flip());
        fileOffset += byteCount;
        buffer.clear();
    }
}
