package com.sonmar.keyed;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.StoredColumns;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Primary keys in a fixed width. One or two integer columns stand for themselves; any other key is the first 128 bits
 * of its SHA-256 digest.
 *
 * @param second null for a key of one integer column
 */
public record KeyDigests(long[] first, long @Nullable [] second, int size) {
    /** Hashes must not follow the bucket hash, which is nearly constant in its high bits within a small table's shard. */
    private static final long SEED = 0x2545f4914f6cdd1dL;

    /** Returns whether the key columns of {@code table} are their own digests. */
    public static boolean isIdentity(TableDefinition table) {
        return !table.isKeyed() || StoredColumns.hasIntegerKey(table);
    }

    /** Returns the primary keys within {@code bounds}, or null unless they are a short list. */
    public static @Nullable KeyDigests listPoints(TableDefinition table, ScanBounds bounds) {
        Batch keys = KeyRanges.listPoints(table, table.primaryKey(), bounds);
        return keys == null ? null : of(keys);
    }

    /** Returns the digests of {@code keys}, which has the key's columns and no nulls. */
    public static KeyDigests of(Batch keys) {
        List<Vector> columns = keys.columns();
        if (columns.size() <= 2
                && columns.getFirst() instanceof LongVector first
                && columns.getLast() instanceof LongVector last) {
            return new KeyDigests(first.values(), columns.size() == 1 ? null : last.values(), keys.rowCount());
        }
        try {
            return digestRows(keys);
        } catch (NoSuchAlgorithmException | DigestException e) {
            throw new IllegalStateException("SHA-256 is not usable", e);
        }
    }

    public long computeHash(int row) {
        return computeHash(first[row], getSecond(row));
    }

    public KeyDigests selectKey(int index) {
        return new KeyDigests(new long[] {first[index]}, second == null ? null : new long[] {second[index]}, 1);
    }

    /** Returns whether these digests include the one at {@code index} of {@code keys}. */
    public boolean containsKey(KeyDigests keys, int index) {
        for (int row = 0; row < size; row++) {
            if (first[row] == keys.first[index] && getSecond(row) == keys.getSecond(index)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the digests as one or two columns, which {@link #of} accepts. */
    public List<Vector> toColumns() {
        Vector firstColumn = new LongVector(first, null, size);
        return second == null ? List.of(firstColumn) : List.of(firstColumn, new LongVector(second, null, size));
    }

    static long computeHash(long first, long second) {
        return VectorHashes.hashLong(first * SEED + Long.rotateLeft(second, Integer.SIZE) + SEED);
    }

    long getSecond(int row) {
        return second == null ? 0 : second[row];
    }

    private static KeyDigests digestRows(Batch keys) throws NoSuchAlgorithmException, DigestException {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        ByteBuffer buffer = ByteBuffer.allocate(digest.getDigestLength());
        long[] first = new long[keys.rowCount()];
        long[] second = new long[keys.rowCount()];
        for (int row = 0; row < first.length; row++) {
            for (Vector column : keys.columns()) {
                switch (column) {
                    case LongVector longs ->
                        digest.update(buffer.putLong(0, longs.values()[row]).array(), 0, Long.BYTES);
                    case BinaryVector binary ->
                        addBytes(digest, buffer, binary.data(), binary.getStart(row), binary.getEnd(row));
                    default -> {
                        // The remaining key type is wide numeric.
                        BigDecimal number = ((BigDecimal) requireNonNull(column.getObject(row))).stripTrailingZeros();
                        byte[] digits = number.unscaledValue().toByteArray();
                        digest.update(buffer.putInt(0, number.scale()).array(), 0, Integer.BYTES);
                        addBytes(digest, buffer, digits, 0, digits.length);
                    }
                }
            }
            digest.digest(buffer.array(), 0, buffer.capacity());
            first[row] = buffer.getLong(0);
            second[row] = buffer.getLong(Long.BYTES);
        }
        return new KeyDigests(first, second, first.length);
    }

    private static void addBytes(MessageDigest digest, ByteBuffer buffer, byte[] data, int start, int end) {
        digest.update(buffer.putInt(0, end - start).array(), 0, Integer.BYTES);
        digest.update(data, start, end - start);
    }
}
