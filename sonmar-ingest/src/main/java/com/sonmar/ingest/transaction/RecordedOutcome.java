package com.sonmar.ingest.transaction;

import com.sonmar.common.codec.Varints;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What the log keeps for an idempotency key. docs/storage-format.md has the format. The lists of a transaction's first key cover
 * all of it. Those of a further key have only its own table and DELETE, so that many keys take linear space.
 *
 * @param digest of all statements of the transaction
 * @param keyedDigest of the write that took the key, whose row count is {@code keyedRowCount}
 * @param contentVersion that of the commit
 * @param tableIds the tables that have received rows
 * @param deletes the DELETE statements that have preceded its loads
 */
record RecordedOutcome(
        WriteDigest digest,
        WriteDigest keyedDigest,
        long keyedRowCount,
        long contentVersion,
        List<Long> tableIds,
        List<Write> writes,
        List<Delete> deletes) {
    private static final byte FORMAT_VERSION = 1;

    /** @param requestDigest the low bits of {@link WriteDigest#request} */
    record Write(int requestDigest, long rowCount) {}

    record Delete(long digest, long executionId) {}

    static RecordedOutcome decode(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (buffer.get() != FORMAT_VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "an idempotency key was recorded in format version %d; expected %d", bytes[0], FORMAT_VERSION);
        }
        return new RecordedOutcome(
                new WriteDigest(buffer.getLong(), buffer.getLong()),
                new WriteDigest(buffer.getLong(), buffer.getLong()),
                Varints.readUnsigned(buffer),
                Varints.readUnsigned(buffer),
                readList(buffer, () -> Varints.readUnsigned(buffer)),
                readList(buffer, () -> new Write(buffer.getInt(), Varints.readUnsigned(buffer))),
                readList(buffer, () -> new Delete(buffer.getLong(), buffer.getLong())));
    }

    byte[] encode() {
        ByteBuffer buffer =
                ByteBuffer.allocate(2 * Varints.MAX_BYTES * (5 + tableIds.size() + writes.size() + deletes.size()));
        buffer.put(FORMAT_VERSION).putLong(digest.request()).putLong(digest.rows());
        buffer.putLong(keyedDigest.request()).putLong(keyedDigest.rows());
        Varints.writeUnsigned(buffer, keyedRowCount);
        Varints.writeUnsigned(buffer, contentVersion);
        writeList(buffer, tableIds, tableId -> Varints.writeUnsigned(buffer, tableId));
        writeList(
                buffer, writes, write -> Varints.writeUnsigned(buffer.putInt(write.requestDigest()), write.rowCount()));
        writeList(buffer, deletes, delete -> buffer.putLong(delete.digest()).putLong(delete.executionId()));
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    private static <T> List<T> readList(ByteBuffer buffer, Supplier<T> readElement) {
        return Stream.generate(readElement).limit(Varints.readUnsigned(buffer)).toList();
    }

    private static <T> void writeList(ByteBuffer buffer, List<T> elements, Consumer<T> writeElement) {
        Varints.writeUnsigned(buffer, elements.size());
        elements.forEach(writeElement);
    }
}
