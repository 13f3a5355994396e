package com.sonmar.execution.join;

import com.google.common.math.IntMath;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.functions.evaluate.RowFilter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the integer keys of a join's build side, with which a scan drops rows that cannot match.
 *
 * @param isExact whether {@code words} is a bitmap of the keys from {@code base}; otherwise it is a Bloom filter whose
 *     length is a power of two, and which sets three bits in one word for each key
 */
public record KeyFilter(boolean isExact, long base, long[] words) implements RowFilter {
    private static final int BLOOM_KEYS_PER_WORD = 6;
    private static final int MAX_BLOOM_WORD_COUNT = 1 << 20;

    /** A bitmap of this many bits a key is no larger than a hash table. */
    private static final int MAX_BITS_PER_KEY = 256;

    /** A sparser bitmap is still faster than a Bloom filter while it fits the level 2 cache. */
    private static final int MAX_SPARSE_BIT_COUNT = 1 << 22;

    private static final long MAX_SPARSE_BITS_PER_KEY = 1 << 12;

    /** Returns a filter of the non-null {@code keys}, which is exact if they are dense. */
    static KeyFilter create(LongVector keys) {
        LongSummary summary = LongSummary.of(keys);
        long range = summary.max() - summary.min();
        KeyFilter filter = range >= 0
                        && range
                                < Math.min(MAX_SPARSE_BIT_COUNT, MAX_SPARSE_BITS_PER_KEY * keys.size())
                                        + (long) MAX_BITS_PER_KEY * keys.size()
                ? new KeyFilter(true, summary.min(), new long[(int) (range / Long.SIZE) + 2])
                : createBloomFilter(keys.size());
        filter.addKeys(keys);
        return filter;
    }

    public static KeyFilter createBloomFilter(long keyCount) {
        return new KeyFilter(false, 0, new long[getBloomWordCount(keyCount)]);
    }

    /** Returns whether a Bloom filter of the largest size still rejects most other keys. */
    public static boolean canHold(long keyCount) {
        return keyCount <= 2L * BLOOM_KEYS_PER_WORD * MAX_BLOOM_WORD_COUNT;
    }

    public void addKeys(LongVector keys) {
        for (int row = 0; row < keys.size(); row++) {
            long key = keys.values()[row];
            if (keys.isNull(row)) {
                continue;
            }
            if (isExact) {
                words[(int) ((key - base) / Long.SIZE)] |= 1L << (key - base);
            } else {
                long hash = VectorHashes.hashLong(key);
                words[(int) hash & (words.length - 1)] |= getBloomBits(hash);
            }
        }
    }

    /** Returns this Bloom filter in no more than the size for {@code keyCount} keys. */
    public KeyFilter shrink(long keyCount) {
        long[] folded = new long[Math.min(words.length, getBloomWordCount(keyCount))];
        for (int i = 0; i < words.length; i++) {
            folded[i & (folded.length - 1)] |= words[i];
        }
        return new KeyFilter(false, 0, folded);
    }

    /** Returns a Bloom filter of the keys of two Bloom filters. */
    public KeyFilter unite(KeyFilter other) {
        long[] united = new long[Math.max(words.length, other.words.length)];
        Arrays.setAll(united, i -> words[i & (words.length - 1)] | other.words[i & (other.words.length - 1)]);
        return new KeyFilter(false, 0, united);
    }

    /** Tests the first column, and may select its null rows. */
    @Override
    public int selectRows(Batch batch, int @Nullable [] rows, int count, int[] selected) {
        long[] keys = ((LongVector) batch.getColumn(0)).values();
        int selectedCount = 0;
        for (int i = 0; isExact && i < count; i++) {
            int row = rows == null ? i : rows[i];
            selected[selectedCount] = row;
            selectedCount += (int) (words[findWord(keys[row])] >>> (keys[row] - base)) & 1;
        }
        for (int i = 0; !isExact && i < count; i++) {
            int row = rows == null ? i : rows[i];
            selected[selectedCount] = row;
            selectedCount += testBloomFilter(keys[row]);
        }
        return selectedCount;
    }

    /** Returns the word of an exact filter that has the bit of {@code key}, or the last one, which is 0. */
    int findWord(long key) {
        return (int) Math.min((key - base) >>> 6, words.length - 1);
    }

    private int testBloomFilter(long key) {
        long hash = VectorHashes.hashLong(key);
        return Long.numberOfTrailingZeros(getBloomBits(hash) & ~words[(int) hash & (words.length - 1)]) / Long.SIZE;
    }

    private static long getBloomBits(long hash) {
        return 1L << (hash >>> 58) | 1L << (hash >>> 52) | 1L << (hash >>> 46);
    }

    private static int getBloomWordCount(long keyCount) {
        return IntMath.ceilingPowerOfTwo(Math.clamp(keyCount / BLOOM_KEYS_PER_WORD, 1, MAX_BLOOM_WORD_COUNT));
    }
}
