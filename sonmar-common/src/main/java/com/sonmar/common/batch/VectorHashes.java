package com.sonmar.common.batch;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.Interval;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** 64-bit hashes that agree for SQL-equal values of one type. They choose buckets, so they are part of the stored format. */
public final class VectorHashes {
    private static final HashFunction FINGERPRINT = Hashing.farmHashFingerprint64();
    private static final long NULL_HASH = 0x5bd1e9955bd1e995L;
    private static final long COLUMN_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private VectorHashes() {}

    /** Returns the hash of each row over {@code columns}. */
    public static long[] hashRows(List<Vector> columns, int rowCount) {
        return hashRows(columns, rowCount, ArrayPool.UNPOOLED);
    }

    /** Like {@link #hashRows(List, int)}, in an array of {@code pool}. */
    public static long[] hashRows(List<Vector> columns, int rowCount, ArrayPool pool) {
        long[] hashes = pool.takeLongs(rowCount);
        Arrays.fill(hashes, 0, rowCount, 0);
        for (Vector column : columns) {
            if (column instanceof LongVector longs && longs.nulls() == null) {
                long[] values = longs.values();
                for (int row = 0; row < rowCount; row++) {
                    hashes[row] = combine(hashes[row], values[row]);
                }
            } else if (column instanceof DictionaryVector encoded
                    && encoded.nulls() == null
                    && encoded.dictionary().size() < rowCount) {
                long[] entryBits = new long[encoded.dictionary().size()];
                Arrays.setAll(entryBits, entry -> getBits(encoded.dictionary(), entry));
                for (int row = 0; row < rowCount; row++) {
                    hashes[row] = combine(hashes[row], entryBits[encoded.indexes()[row]]);
                }
            } else {
                for (int row = 0; row < rowCount; row++) {
                    hashes[row] = combine(hashes[row], getBits(column, row));
                }
            }
        }
        return hashes;
    }

    /** The SplitMix64 finalizer, which is a bijection. */
    public static long hashLong(long value) {
        long hash = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
        hash = (hash ^ hash >>> 27) * 0x94d049bb133111ebL;
        return hash ^ hash >>> 31;
    }

    public static long hashBytes(byte[] data, int start, int end) {
        return FINGERPRINT.hashBytes(data, start, end - start).asLong();
    }

    private static long combine(long hash, long bits) {
        return hashLong(hash * COLUMN_MULTIPLIER + bits);
    }

    private static long getBits(Vector column, int row) {
        if (column.isNull(row)) {
            return NULL_HASH;
        }
        return switch (column) {
            case LongVector longs -> longs.values()[row];
            case BinaryVector binary -> hashBytes(binary.data(), binary.getStart(row), binary.getEnd(row));
            case DoubleVector doubles -> getDoubleBits(doubles.values()[row]);
            case ObjectVector objects -> getBoxedBits(objects.values()[row]);
        };
    }

    /** Adding zero turns -0 into 0. */
    private static long getDoubleBits(double value) {
        return Double.doubleToLongBits(value + 0.0);
    }

    private static long getBoxedBits(@Nullable Object value) {
        return switch (value) {
            case null -> NULL_HASH;
            case Long number -> number;
            case Double number -> getDoubleBits(number);
            case ByteString string -> hashBytes(string.bytes(), 0, string.bytes().length);
            case BigDecimal number -> {
                BigDecimal stripped = number.stripTrailingZeros();
                byte[] digits = stripped.unscaledValue().toByteArray();
                yield combine(stripped.scale(), hashBytes(digits, 0, digits.length));
            }
            case Interval interval -> combine(interval.getTotalDays(), interval.getMicrosOfDay());
            case List<?> elements -> {
                long hash = elements.size();
                for (Object element : elements) {
                    hash = combine(hash, getBoxedBits(element));
                }
                yield hash;
            }
            default -> throw new IllegalArgumentException("not a boxed SQL value: " + value.getClass());
        };
    }
}
