package com.sonmar.logserver.storage;

import static java.util.Objects.requireNonNull;

import com.sonmar.log.protocol.WriteId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The payload of checkpoint entries: write records, each with its age, since nodes share no clock. */
public final class CheckpointCodec {
    private static final int TARGET_PAYLOAD_BYTES = 1 << 20;
    private static final int MAX_FIXED_BYTES = WriteId.MAX_BYTES + 3 * Long.BYTES + Integer.BYTES;

    private CheckpointCodec() {}

    /** Returns at least one payload. */
    public static List<byte[]> encodePayloads(List<WriteRecord> records, long nowNanos) {
        List<byte[]> payloads = new ArrayList<>();
        int start = 0;
        do {
            int end = start;
            int maxBytes = 0;
            while (end < records.size() && maxBytes < TARGET_PAYLOAD_BYTES) {
                maxBytes += MAX_FIXED_BYTES + records.get(end++).registration().length;
            }
            ByteBuffer buffer = ByteBuffer.allocate(maxBytes);
            for (WriteRecord record : records.subList(start, end)) {
                WriteId.write(record.id(), buffer);
                buffer.putLong(record.position()).putLong(record.rowCount()).putLong(nowNanos - record.storedNanos());
                buffer.putInt(record.registration().length).put(record.registration());
            }
            payloads.add(Arrays.copyOf(buffer.array(), buffer.position()));
            start = end;
        } while (start < records.size());
        return payloads;
    }

    static List<WriteRecord> decodePayload(byte[] payload, long nowNanos) {
        List<WriteRecord> records = new ArrayList<>();
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        while (buffer.hasRemaining()) {
            WriteId id = requireNonNull(WriteId.read(buffer));
            long position = buffer.getLong();
            long rowCount = buffer.getLong();
            long storedNanos = nowNanos - buffer.getLong();
            byte[] registration = new byte[buffer.getInt()];
            buffer.get(registration);
            records.add(new WriteRecord(id, position, rowCount, storedNanos, registration));
        }
        return records;
    }
}
