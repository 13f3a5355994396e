package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The keys, by which a segment's rows are sorted, that a read needs. An integer is its own key, and text has a short hash.
 *
 * @param lows with {@code highs}, ascending inclusive ranges
 */
record ClusterKeys(long[] lows, long[] highs) {
    /** Few enough for a counting sort. */
    private static final int HASH_BIT_COUNT = 16;

    static boolean isSupported(DataType type) {
        return type.getRepresentation() == Representation.LONG
                || Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.UUID).contains(type.kind());
    }

    /** Returns the key of each row of {@code batches} in the column at {@code columnIndex}, in {@link SegmentScratch#values}. */
    static LongVector readKeys(List<EncodedBatch> batches, int columnIndex, SegmentScratch scratch) {
        int start = 0;
        for (EncodedBatch batch : batches) {
            computeKeys(batch.decodeColumn(columnIndex, scratch.batchPool), scratch.batchPool, scratch.values, start);
            scratch.batchPool.releaseArrays();
            start += batch.rowCount();
        }
        return new LongVector(scratch.values, null, start);
    }

    /** Writes the key of each row to {@code keys} from {@code start} on. That of a NULL is arbitrary, because bounds admit no NULL. */
    private static void computeKeys(Vector column, ArrayPool pool, long[] keys, int start) {
        if (column instanceof LongVector(long[] values, boolean[] nulls, int size)) {
            System.arraycopy(values, 0, keys, start, size);
            for (int row = 0; nulls != null && row < size; row++) {
                keys[start + row] = nulls[row] ? 0 : values[row];
            }
            return;
        }
        if (column instanceof DictionaryVector encoded && encoded.dictionary().size() < encoded.size()) {
            long[] entryKeys = new long[encoded.dictionary().size()];
            computeKeys(encoded.dictionary(), pool, entryKeys, 0);
            int[] indexes = encoded.indexes();
            for (int row = 0; row < encoded.size(); row++) {
                keys[start + row] = entryKeys[indexes[row]];
            }
            return;
        }
        long[] hashes = VectorHashes.hashRows(List.of(column), column.size(), pool);
        for (int row = 0; row < column.size(); row++) {
            keys[start + row] = hashes[row] >>> -HASH_BIT_COUNT;
        }
    }

    /** Returns nothing if any key may be within {@code bounds}. */
    static Optional<ClusterKeys> find(ScanBounds bounds, int column) {
        List<ValueRange> ranges = bounds.ranges().get(column);
        if (ranges == null || ranges.isEmpty()) {
            return Optional.empty();
        }
        DataType type = ranges.getFirst().low().type();
        if (type.getRepresentation() == Representation.LONG) {
            return Optional.of(new ClusterKeys(
                    ranges.stream()
                            .mapToLong(range -> range.low().object() instanceof Long low ? low : Long.MIN_VALUE)
                            .toArray(),
                    ranges.stream()
                            .mapToLong(range -> range.high().object() instanceof Long high ? high : Long.MAX_VALUE)
                            .toArray()));
        }
        VectorBuilder values = new VectorBuilder(type, ranges.size());
        for (ValueRange range : ranges) {
            if (range.low().object() == null || !range.low().equals(range.high())) {
                return Optional.empty();
            }
            values.appendObject(range.low().object());
        }
        long[] keys = new long[ranges.size()];
        computeKeys(values.build(), ArrayPool.createAllocating(), keys, 0);
        Arrays.sort(keys);
        return Optional.of(new ClusterKeys(keys, keys));
    }
}
