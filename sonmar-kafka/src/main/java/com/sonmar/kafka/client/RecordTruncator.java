package com.sonmar.kafka.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.sonmar.common.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.BufferSupplier;
import org.apache.kafka.common.utils.ByteBufferOutputStream;
import org.apache.kafka.common.utils.ByteUtils;
import org.apache.kafka.common.utils.Crc32C;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each oversized record of a fetch by the prefixes of its key and value, and a header that marks it. It also removes
 * large headers, which no source reads. It decompresses a batch as a stream, whereas the consumer allocates each record's declared
 * size, and several objects for each header. Not thread-safe.
 */
public final class RecordTruncator {
    /** The prefixes of a rejected record that are stored. */
    public static final int MAX_KEY_BYTES = 1 << 20;

    public static final int MAX_VALUE_BYTES = 6 << 20;

    /** Every attempt of a batch must reject the same records, so this does not depend on the heap. */
    static final int MAX_RECORD_BYTES = 64 << 20;

    /** The heap of a header's objects in the consumer, without its key and value. */
    static final int HEADER_OVERHEAD_BYTES = 160;

    /** A record loses its headers if they would take more heap. */
    private static final int MAX_HEADER_HEAP_BYTES = 8 << 10;

    private static final String SIZE_HEADER = "sonmar.truncated-record-size";

    private final BufferSupplier buffers = BufferSupplier.create();

    /** Throws SQLSTATE 54000 if {@code record} replaces an oversized one. */
    public static void checkNotTruncated(ConsumerRecord<byte[], byte[]> record) {
        if (record.headers().lastHeader(SIZE_HEADER) instanceof Header header && header.value() != null) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "the record has %.20s bytes; the limit is %d", new String(header.value(), UTF_8), MAX_RECORD_BYTES);
        }
    }

    /** Returns {@code records} itself if none of them is oversized, has large headers or is in a compressed batch of an old format. */
    MemoryRecords truncateRecords(MemoryRecords records) {
        try {
            Set<Long> oversizedBatchOffsets = new HashSet<>();
            for (MutableRecordBatch batch : records.batches()) {
                if (batch instanceof DefaultRecordBatch candidate
                        ? hasOversizedRecord(candidate)
                        : batch.isCompressed() && batch.isValid()) {
                    oversizedBatchOffsets.add(batch.lastOffset());
                }
            }
            if (oversizedBatchOffsets.isEmpty()) {
                return records;
            }
            ByteBufferOutputStream output = new ByteBufferOutputStream(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
            int position = 0;
            for (MutableRecordBatch batch : records.batches()) {
                if (batch instanceof AbstractLegacyRecordBatch legacy
                        && oversizedBatchOffsets.contains(batch.lastOffset())) {
                    output.write(new LegacyBatchConverter(legacy, buffers).convertBatch());
                } else if (oversizedBatchOffsets.contains(batch.lastOffset())) {
                    output.write(rewriteBatch(
                            (DefaultRecordBatch) batch,
                            records.buffer().slice().slice(position, DefaultRecordBatch.RECORD_BATCH_OVERHEAD)));
                } else {
                    batch.writeTo(output);
                }
                position += batch.sizeInBytes();
            }
            return MemoryRecords.readableRecords(output.buffer().flip());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The consumer reports a batch with a wrong checksum before it decompresses it. */
    private boolean hasOversizedRecord(DefaultRecordBatch batch) throws IOException {
        if (!batch.isValid()) {
            return false;
        }
        try (InputStream input = batch.recordInputStream(buffers)) {
            for (int index = batch.countOrNull(); index > 0; index--) {
                int recordBytes = ByteUtils.readVarint(input);
                if (recordBytes > MAX_RECORD_BYTES || findLargeHeaders(input, recordBytes) >= 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The {@code header} of {@code batch} changes only in its length and checksum. */
    private ByteBuffer rewriteBatch(DefaultRecordBatch batch, ByteBuffer header) throws IOException {
        ByteBufferOutputStream output = new ByteBufferOutputStream(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        output.write(header);
        try (InputStream input = batch.recordInputStream(buffers);
                DataOutputStream compressor = new DataOutputStream(
                        Compression.of(batch.compressionType()).build().wrapForOutput(output, batch.magic()))) {
            for (int index = batch.countOrNull(); index > 0; index--) {
                int recordBytes = ByteUtils.readVarint(input);
                InputStream record = ByteStreams.limit(input, recordBytes);
                if (recordBytes > MAX_RECORD_BYTES) {
                    writeTruncatedRecord(record, recordBytes, compressor);
                } else {
                    copyWithoutLargeHeaders(record, recordBytes, compressor);
                }
            }
        }
        ByteBuffer result = output.buffer().flip();
        int checksumEnd = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
        result.putInt(Records.SIZE_OFFSET, result.limit() - Records.LOG_OVERHEAD);
        return result.putInt(
                DefaultRecordBatch.CRC_OFFSET, (int) Crc32C.compute(result, checksumEnd, result.limit() - checksumEnd));
    }

    /** Reads a record, and returns the position of its header count, or -1 if it may keep its headers. */
    private static int findLargeHeaders(InputStream input, int recordBytes) throws IOException {
        CountingInputStream record = new CountingInputStream(input);
        // The attributes, the timestamp, the offset, the key and the value come first.
        record.skipNBytes(1);
        ByteUtils.readVarlong(record);
        ByteUtils.readVarint(record);
        record.skipNBytes(ByteUtils.readVarint(record));
        record.skipNBytes(ByteUtils.readVarint(record));
        int position = (int) record.getCount();
        long headerCount = ByteUtils.readVarint(record);
        long headerBytes = recordBytes - record.getCount();
        record.skipNBytes(headerBytes);
        return headerBytes + HEADER_OVERHEAD_BYTES * headerCount > MAX_HEADER_HEAP_BYTES ? position : -1;
    }

    private static void copyWithoutLargeHeaders(InputStream record, int recordBytes, DataOutputStream output)
            throws IOException {
        byte[] body = new byte[recordBytes];
        ByteStreams.readFully(record, body);
        int countPosition = findLargeHeaders(new ByteArrayInputStream(body), recordBytes);
        int length = recordBytes;
        if (countPosition >= 0) {
            body[countPosition] = 0;
            length = countPosition + 1;
        }
        ByteUtils.writeVarint(length, output);
        output.write(body, 0, length);
    }

    /** Each prefix has one byte more than the error table stores, so that it reports the truncation. */
    private static void writeTruncatedRecord(InputStream record, int recordBytes, DataOutputStream output)
            throws IOException {
        // The attributes are unused.
        record.skipNBytes(1);
        long timestampDelta = ByteUtils.readVarlong(record);
        int offsetDelta = ByteUtils.readVarint(record);
        ByteBuffer key = readPrefix(record, ByteUtils.readVarint(record), MAX_KEY_BYTES + 1);
        ByteBuffer value = readPrefix(record, ByteUtils.readVarint(record), MAX_VALUE_BYTES + 1);
        ByteStreams.exhaust(record);
        DefaultRecord.writeTo(output, offsetDelta, timestampDelta, key, value, createMarker(recordBytes));
    }

    static Header[] createMarker(int recordBytes) {
        return new Header[] {
            new RecordHeader(SIZE_HEADER, Integer.toString(recordBytes).getBytes(UTF_8))
        };
    }

    static @Nullable ByteBuffer readPrefix(InputStream record, int length, int maxLength) throws IOException {
        if (length < 0) {
            return null;
        }
        byte[] prefix = record.readNBytes(Math.min(length, maxLength));
        record.skipNBytes(length - prefix.length);
        return ByteBuffer.wrap(prefix);
    }
}
