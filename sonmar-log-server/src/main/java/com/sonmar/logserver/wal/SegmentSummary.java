package com.sonmar.logserver.wal;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.codec.Checksums;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a start reads in place of a closed segment. Its file holds the length of this record, the record, and each
 * log's idempotency keys and commit records. It is derived from the segment alone, so a missing or corrupt one costs only a scan.
 *
 * @param salt ties the summary to one use of the segment's file
 */
record SegmentSummary(long salt, List<LogSummary> logs) {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentSummary.class);

    /** The JDK copies a heap buffer through a per-thread direct buffer of the write's size. */
    private static final int MAX_WRITE_BYTES = 1 << 20;

    record LogContent(LogId id, RangeSet<Long> positions, byte[] state, byte[] keys, byte[] copies) {}

    /** Commit records, which lie between the parts of a segment, and which every start reads. */
    record EntryCopies(Map<Long, byte[]> entriesByPosition) {}

    record PositionRange(long start, long end) {}

    /** {@code keysOffset} counts from the end of the record. The {@link EntryCopies}, if any, follow the keys. */
    record LogSummary(
            LogId id,
            List<PositionRange> ranges,
            byte[] state,
            int keysOffset,
            int keysBytes,
            int keysChecksum,
            int copiesBytes,
            int copiesChecksum) {
        RangeSet<Long> toPositions() {
            return ranges.stream()
                    .map(range -> Range.closedOpen(range.start, range.end))
                    .collect(ImmutableRangeSet.toImmutableRangeSet());
        }

        byte[] readKeys(Disk disk, String fileName) throws IOException {
            return readSection(disk, fileName, keysOffset, keysBytes, keysChecksum);
        }

        EntryCopies readCopies(Disk disk, String fileName) throws IOException {
            return MessageCodec.decode(
                    readSection(disk, fileName, keysOffset + keysBytes, copiesBytes, copiesChecksum),
                    EntryCopies.class);
        }

        private byte[] readSection(Disk disk, String fileName, int offset, int byteCount, int checksum)
                throws IOException {
            byte[] section = new byte[byteCount];
            disk.read(
                    fileName,
                    (long) Integer.BYTES + readRecordLength(disk, fileName) + offset,
                    ByteBuffer.wrap(section));
            if (Checksums.computeCrc32c(section, 0, section.length) != checksum) {
                throw SqlState.DATA_CORRUPTED.toException("a section of %s in %s has a wrong checksum", id, fileName);
            }
            return section;
        }
    }

    static byte[] encodeFile(long salt, List<LogContent> contents) {
        List<LogSummary> logs = new ArrayList<>();
        int keysEnd = 0;
        for (LogContent content : contents) {
            List<PositionRange> ranges = content.positions.asRanges().stream()
                    .map(range -> new PositionRange(range.lowerEndpoint(), range.upperEndpoint()))
                    .toList();
            int checksum = Checksums.computeCrc32c(content.keys, 0, content.keys.length);
            logs.add(new LogSummary(
                    content.id,
                    ranges,
                    content.state,
                    keysEnd,
                    content.keys.length,
                    checksum,
                    content.copies.length,
                    Checksums.computeCrc32c(content.copies, 0, content.copies.length)));
            keysEnd += content.keys.length + content.copies.length;
        }
        byte[] summary = ChecksummedCodec.encodeObject(new SegmentSummary(salt, logs));
        ByteBuffer file = ByteBuffer.allocate(Integer.BYTES + summary.length + keysEnd);
        file.putInt(summary.length).put(summary);
        contents.forEach(content -> file.put(content.keys).put(content.copies));
        return file.array();
    }

    static SegmentSummary readFile(Disk disk, String fileName) throws IOException {
        byte[] summary = new byte[readRecordLength(disk, fileName)];
        disk.read(fileName, Integer.BYTES, ByteBuffer.wrap(summary));
        return ChecksummedCodec.decodeObject(fileName, summary, SegmentSummary.class);
    }

    /**
     * Overwrites the summary of the segment's previous use, whose excess bytes nothing refers to. After a failure the
     * next start scans the segment.
     */
    static void writeFile(Disk disk, String fileName, byte[] content) {
        try {
            disk.createFile(fileName);
            for (int offset = 0; offset < content.length; offset += MAX_WRITE_BYTES) {
                disk.write(
                        fileName,
                        offset,
                        ByteBuffer.wrap(content, offset, Math.min(MAX_WRITE_BYTES, content.length - offset)));
            }
            disk.force(fileName);
        } catch (IOException e) {
            LOGGER.warn("cannot write {}: {}", fileName, e.toString());
        }
    }

    private static int readRecordLength(Disk disk, String fileName) throws IOException {
        ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES);
        disk.read(fileName, 0, prefix);
        int length = prefix.getInt(0);
        if (length < 0 || length > disk.getFileBytes(fileName)) {
            throw SqlState.DATA_CORRUPTED.toException("%s has the invalid record length %d", fileName, length);
        }
        return length;
    }
}
