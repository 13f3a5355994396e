package com.sonmar.kafka.client;

import static java.util.Objects.requireNonNull;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.BufferSupplier;

/**
 * Converts a compressed batch of Kafka before 0.11, all of whose records the consumer would decompress at once, to the current format,
 * which it reads as a stream. Oversized records are truncated as in {@link RecordTruncator}.
 */
record LegacyBatchConverter(AbstractLegacyRecordBatch batch, BufferSupplier buffers) {
    private interface RecordVisitor {
        /** Reads exactly {@code recordBytes} of {@code input}. */
        void visitRecord(long offset, int recordBytes, DataInputStream input) throws IOException;
    }

    ByteBuffer convertBatch() throws IOException {
        long[] firstAndLastOffset = {-1, -1};
        readRecords((offset, recordBytes, input) -> {
            firstAndLastOffset[0] = firstAndLastOffset[0] < 0 ? offset : firstAndLastOffset[0];
            firstAndLastOffset[1] = offset;
            input.skipNBytes(recordBytes);
        });
        // Offsets are relative in version 1, unless a producer has left the batch's offset at 0.
        long baseOffset = batch.magic() == RecordBatch.MAGIC_VALUE_V0 || batch.lastOffset() == 0
                ? 0
                : batch.lastOffset() - firstAndLastOffset[1];
        try (MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(batch.sizeInBytes()),
                RecordBatch.MAGIC_VALUE_V2,
                Compression.of(batch.compressionType()).build(),
                batch.timestampType() == TimestampType.LOG_APPEND_TIME
                        ? TimestampType.LOG_APPEND_TIME
                        : TimestampType.CREATE_TIME,
                baseOffset + firstAndLastOffset[0],
                batch.maxTimestamp())) {
            readRecords((offset, recordBytes, input) -> copyRecord(baseOffset + offset, recordBytes, input, builder));
            return builder.build().buffer();
        }
    }

    private void copyRecord(long offset, int recordBytes, DataInputStream input, MemoryRecordsBuilder builder)
            throws IOException {
        // The checksum, which that of the batch covers, the version and the attributes.
        input.skipNBytes(Integer.BYTES + 2);
        long timestamp = batch.magic() == RecordBatch.MAGIC_VALUE_V0 ? RecordBatch.NO_TIMESTAMP : input.readLong();
        boolean isOversized = recordBytes > RecordTruncator.MAX_RECORD_BYTES;
        ByteBuffer key = RecordTruncator.readPrefix(
                input, input.readInt(), isOversized ? RecordTruncator.MAX_KEY_BYTES + 1 : recordBytes);
        ByteBuffer value = RecordTruncator.readPrefix(
                input, input.readInt(), isOversized ? RecordTruncator.MAX_VALUE_BYTES + 1 : recordBytes);
        builder.appendWithOffset(
                offset,
                timestamp,
                key,
                value,
                isOversized ? RecordTruncator.createMarker(recordBytes) : Record.EMPTY_HEADERS);
    }

    private void readRecords(RecordVisitor visitor) throws IOException {
        ByteBuffer compressed = requireNonNull(batch.outerRecord().value());
        try (PushbackInputStream stream = new PushbackInputStream(
                Compression.of(batch.compressionType()).build().wrapForInput(compressed, batch.magic(), buffers))) {
            DataInputStream input = new DataInputStream(stream);
            for (int next = stream.read(); next >= 0; next = stream.read()) {
                stream.unread(next);
                visitor.visitRecord(input.readLong(), input.readInt(), input);
            }
        }
    }
}
