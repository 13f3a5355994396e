package com.sonmar.ingest.transaction;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.sonmar.common.codec.Varints;
import com.sonmar.common.error.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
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
 * @param requestDigests the low bits of {@link WriteDigest#request}, for the first writes
 * @param rowCounts those of all writes
 * @param deletes the DELETE statements that have preceded its loads
 */
record RecordedOutcome(
        WriteDigest digest,
        WriteDigest keyedDigest,
        long keyedRowCount,
        long contentVersion,
        List<Long> tableIds,
        List<Integer> requestDigests,
        List<Long> rowCounts,
        List<Delete> deletes) {
    private static final byte FORMAT_VERSION = 2;

    /** The number of first writes whose digests are recorded, so that the outcome of any transaction fits in its commit request. */
    static final int MAX_WRITE_DIGEST_COUNT = 1 << 16;

    record Delete(long digest, long executionId) {}

    static RecordedOutcome decode(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        byte version = buffer.get();
        if (version < 1 || version > FORMAT_VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "an idempotency key was recorded in format version %d; expected 1 to %d", version, FORMAT_VERSION);
        }
        Supplier<WriteDigest> readDigest =
                () -> new WriteDigest(buffer.getLong(), buffer.getLong(), version == 1 ? 0 : buffer.getLong());
        WriteDigest digest = readDigest.get();
        WriteDigest keyedDigest = readDigest.get();
        long keyedRowCount = Varints.readUnsigned(buffer);
        long contentVersion = Varints.readUnsigned(buffer);
        List<Long> tableIds = readList(buffer, () -> Varints.readUnsigned(buffer));
        List<Long> rowCounts = new ArrayList<>();
        List<Integer> requestDigests = readList(buffer, () -> {
            int requestDigest = buffer.getInt();
            rowCounts.add(Varints.readUnsigned(buffer));
            return requestDigest;
        });
        List<Delete> deletes = readList(buffer, () -> new Delete(buffer.getLong(), buffer.getLong()));
        while (buffer.hasRemaining()) {
            rowCounts.addAll(
                    Collections.nCopies(Math.toIntExact(Varints.readUnsigned(buffer)), Varints.readUnsigned(buffer)));
        }
        return new RecordedOutcome(
                digest, keyedDigest, keyedRowCount, contentVersion, tableIds, requestDigests, rowCounts, deletes);
    }

    /** Returns the row count of the write with {@code index}, unless that is known to have had another digest than {@code writeDigest}. */
    OptionalLong findRowCount(int index, WriteDigest writeDigest) {
        return index < rowCounts.size()
                        && (index >= requestDigests.size() || requestDigests.get(index) == (int) writeDigest.request())
                ? OptionalLong.of(rowCounts.get(index))
                : OptionalLong.empty();
    }

    boolean hasFormatVersion1() {
        return digest.representation() == 0;
    }

    byte[] encode() {
        ByteBuffer buffer =
                ByteBuffer.allocate(2 * Varints.MAX_BYTES * (6 + tableIds.size() + rowCounts.size() + deletes.size()));
        buffer.put(FORMAT_VERSION);
        Stream.of(digest, keyedDigest)
                .forEach(value ->
                        buffer.putLong(value.request()).putLong(value.rows()).putLong(value.representation()));
        Varints.writeUnsigned(buffer, keyedRowCount);
        Varints.writeUnsigned(buffer, contentVersion);
        writeList(buffer, tableIds, tableId -> Varints.writeUnsigned(buffer, tableId));
        Iterator<Long> remainingCounts = rowCounts.iterator();
        writeList(
                buffer,
                requestDigests,
                requestDigest -> Varints.writeUnsigned(buffer.putInt(requestDigest), remainingCounts.next()));
        writeList(buffer, deletes, delete -> buffer.putLong(delete.digest()).putLong(delete.executionId()));
        PeekingIterator<Long> furtherCounts = Iterators.peekingIterator(remainingCounts);
        while (furtherCounts.hasNext()) {
            long rowCount = furtherCounts.next();
            int runLength = 1;
            for (; furtherCounts.hasNext() && furtherCounts.peek() == rowCount; furtherCounts.next()) {
                runLength++;
            }
            Varints.writeUnsigned(buffer, runLength);
            Varints.writeUnsigned(buffer, rowCount);
        }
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
