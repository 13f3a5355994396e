package com.sonmar.logserver.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Visits the intact entries of segment files, and changes nothing. */
public final class SegmentScanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentScanner.class);

    private SegmentScanner() {}

    public static void scanDisk(Disk disk, WriteAheadLog.ReplayVisitor visitor) throws IOException {
        for (String fileName : disk.listFiles()) {
            OptionalInt id = Segment.parseId(fileName);
            if (id.isPresent()) {
                // After a process crash the page cache still shows writes that were never forced.
                disk.force(fileName);
                ByteBuffer content = ByteBuffer.wrap(disk.readFile(fileName));
                SegmentFormat.decodeSalt(fileName, content)
                        .ifPresent(salt -> scanSegment(id.getAsInt(), salt, content, visitor));
            }
        }
    }

    static void scanSegment(int id, long salt, ByteBuffer content, WriteAheadLog.ReplayVisitor visitor) {
        int offset = SegmentFormat.HEADER_BYTES;
        SegmentFormat.FrameHeader header;
        while ((header = SegmentFormat.decodeFrameHeader(salt, content, offset)) != null) {
            byte[] entry = SegmentFormat.copyEntry(content, offset, header);
            if (entry == null) {
                LOGGER.warn(
                        "skipping torn or corrupt {} at offset {} of {}",
                        header.key(),
                        offset,
                        Segment.getFileName(id));
            } else {
                visitor.visitEntry(header.key(), entry, new EntryLocation(id, offset, entry.length));
            }
            offset += SegmentFormat.FRAME_HEADER_BYTES + header.entryBytes();
        }
    }
}
