package com.sonmar.incremental.segment;

import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.ByteString;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes segments to a file, and maps them again. Each is the length of its {@link Header}, that header, and its data. The checksum is
 * kept by whoever names the file, so another file of the same name fails it too.
 */
final class SegmentFile {
    private SegmentFile() {}

    /** A {@link Segment} without its data. */
    record Header(
            SegmentLayout layout,
            boolean isRemoval,
            int rowCount,
            long weight,
            long minTime,
            long maxTime,
            long[] shards,
            int dataBytes,
            List<ColumnHeader> columns,
            List<RunDirectory> directories) {}

    record ColumnHeader(
            int[] blockOffsets,
            LongSummary summary,
            boolean isPacked,
            @Nullable List<ByteString> dictionary) {
        static ColumnHeader describeColumn(SegmentColumn column) {
            return new ColumnHeader(
                    column.blockOffsets(),
                    column.summary(),
                    column.isPacked(),
                    column.dictionary() instanceof BytesVector entries
                            ? SegmentDictionaries.listEntries(entries)
                            : null);
        }

        SegmentColumn toColumn() {
            return new SegmentColumn(
                    blockOffsets,
                    summary,
                    isPacked,
                    dictionary == null ? null : SegmentDictionaries.internDictionary(dictionary));
        }
    }

    /** Returns the CRC-32C of the new file. */
    static int writeSegments(Path path, List<Segment> segments) throws IOException {
        CRC32C checksum = new CRC32C();
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (Segment segment : segments) {
                ByteSink header = new ByteSink(0);
                header.putBytes(MessageCodec.encode(describeSegment(segment)));
                for (ByteBuffer part :
                        List.of(header.reserve(0).flip(), segment.data().duplicate())) {
                    checksum.update(part.duplicate());
                    while (part.hasRemaining()) {
                        file.write(part);
                    }
                }
            }
            // The kernel would write gigabytes back at once, and delay the syncs of a log node on the same disk.
            file.force(false);
        }
        return (int) checksum.getValue();
    }

    /** The file stays mapped until its segments are collected, also if it is deleted. */
    static List<Segment> mapSegments(Path path, int expectedChecksum) throws IOException {
        ByteBuffer bytes;
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ)) {
            if (file.size() > Integer.MAX_VALUE) {
                throw new IOException("%s has %d bytes, more than any segment file".formatted(path, file.size()));
            }
            bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.ofAuto())
                    .asByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN);
        }
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        if ((int) checksum.getValue() != expectedChecksum) {
            throw new IOException(
                    "%s has checksum %08x, expected %08x".formatted(path, checksum.getValue(), expectedChecksum));
        }
        List<Segment> segments = new ArrayList<>();
        while (bytes.hasRemaining()) {
            byte[] encoded = new byte[bytes.getInt()];
            bytes.get(encoded);
            Header header = MessageCodec.decode(encoded, Header.class);
            segments.add(new Segment(
                    header.layout,
                    header.isRemoval,
                    header.rowCount,
                    header.weight,
                    header.minTime,
                    header.maxTime,
                    BitSet.valueOf(header.shards),
                    bytes.slice(bytes.position(), header.dataBytes).order(ByteOrder.LITTLE_ENDIAN),
                    Transforms.mapList(header.columns, ColumnHeader::toColumn),
                    header.directories));
            bytes.position(bytes.position() + header.dataBytes);
        }
        return segments;
    }

    private static Header describeSegment(Segment segment) {
        return new Header(
                segment.layout(),
                segment.isRemoval(),
                segment.rowCount(),
                segment.weight(),
                segment.minTime(),
                segment.maxTime(),
                segment.shards().toLongArray(),
                segment.data().capacity(),
                Transforms.mapList(segment.columns(), ColumnHeader::describeColumn),
                segment.directories());
    }
}
