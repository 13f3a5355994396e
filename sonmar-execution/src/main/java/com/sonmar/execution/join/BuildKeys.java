package com.sonmar.execution.join;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.key.GroupIndex;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Assigns dense IDs to the keys of a join's build side, none of which is NULL. Thread-safe once created. */
final class BuildKeys {
    private final List<Optional<KeyFilter>> filters;
    private final GroupIndex index;

    /** The bitmap of a single dense integer key, whose rank is then its ID, so nothing is hashed. */
    private final @Nullable KeyFilter bitmap;

    /** The number of set bits before each word of {@link #bitmap}. */
    private final int[] ranks;

    /** Writes the ID of each row of {@code keys} to {@code ids}. */
    BuildKeys(List<DataType> types, Batch keys, int[] ids) {
        filters = keys.columns().stream()
                .map(column -> Optional.ofNullable(column instanceof LongVector longs ? KeyFilter.create(longs) : null))
                .toList();
        index = new GroupIndex(types);
        bitmap = filters.size() == 1
                ? filters.getFirst().filter(KeyFilter::isExact).orElse(null)
                : null;
        ranks = new int[bitmap == null ? 0 : bitmap.words().length];
        if (bitmap == null) {
            index.addAll(keys, ids);
            return;
        }
        for (int word = 1; word < ranks.length; word++) {
            ranks[word] = ranks[word - 1] + Long.bitCount(bitmap.words()[word - 1]);
        }
        findIds(keys, ids);
    }

    /** Writes the ID of each row, or {@link GroupIndex#ABSENT}, to {@code ids}. */
    void findIds(Batch keys, int[] ids) {
        int count = keys.rowCount();
        if (bitmap == null) {
            System.arraycopy(index.findAll(keys), 0, ids, 0, count);
            return;
        }
        LongVector column = (LongVector) keys.getColumn(0);
        long[] values = column.values();
        long[] words = bitmap.words();
        for (int row = 0; row < count; row++) {
            int word = bitmap.findWord(values[row]);
            // The key's bit becomes the sign, and the bits of larger keys are dropped.
            long bits = words[word] << ~(values[row] - bitmap.base());
            ids[row] = (ranks[word] + Long.bitCount(bits) & (int) (bits >> 63)) - 1;
        }
        for (int row = 0; column.nulls() != null && row < count; row++) {
            ids[row] = column.isNull(row) ? GroupIndex.ABSENT : ids[row];
        }
    }

    int size() {
        return bitmap == null ? index.size() : ranks[ranks.length - 1];
    }

    Optional<KeyFilter> findFilter(int keyIndex) {
        return filters.get(keyIndex);
    }

    long getSizeInBytes() {
        return index.getSizeInBytes()
                + (long) Integer.BYTES * ranks.length
                + filters.stream()
                        .flatMap(Optional::stream)
                        .mapToLong(filter -> (long) Long.BYTES * filter.words().length)
                        .sum();
    }
}
