package com.sonmar.execution.key;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns dense IDs, in the order of first appearance, to composite keys. Each column has its own index, and each
 * further column is combined by indexing the pair of IDs, so no key is serialized. Without columns, every row has ID 0.
 */
public final class GroupIndex {
    /** The ID of a key that is not in the index. */
    public static final int ABSENT = KeyIndex.ABSENT;

    private static final int MAX_EXPECTED_COLUMN_SIZE = 30_000;

    /** With so many values in the second column, its index and that of the pairs each miss the CPU cache. */
    private static final int MIN_INLINED_VALUE_COUNT = 1 << 17;

    private final KeyIndex[] columnIndexes;
    private final PairIndex[] pairIndexes;
    private int[] columnIds = {};

    /** Unless null, it replaces {@link #pairIndexes}. A key has the first column's ID in its high half, and the second column's value. */
    private @Nullable LongIndex inlinedPairs;

    public GroupIndex(List<DataType> keyTypes) {
        columnIndexes = new KeyIndex[keyTypes.size()];
        pairIndexes = new PairIndex[Math.max(0, keyTypes.size() - 1)];
        Arrays.setAll(columnIndexes, column -> KeyIndex.create(keyTypes.get(column)));
        Arrays.setAll(pairIndexes, _ -> new PairIndex());
    }

    /** Returns an index of two columns, the second of longs, which needs one lookup for a value from 0 to 2^31. It lacks {@link #findAll}. */
    public static GroupIndex createWithInlinedValues(List<DataType> keyTypes, int expectedSize) {
        GroupIndex index = new GroupIndex(keyTypes);
        index.inlinedPairs = new LongIndex();
        index.inlinedPairs.setExpectedSize(expectedSize);
        return index;
    }

    /** Returns whether this index has two columns, and so many values in the second that {@link #createWithInlinedValues} may pay. */
    public boolean hasManySecondValues() {
        return inlinedPairs == null && columnIndexes.length == 2 && columnIndexes[1].size() >= MIN_INLINED_VALUE_COUNT;
    }

    /** Writes the ID of each row to {@code ids}, and adds the keys that are new. */
    public void addAll(Batch keys, int[] ids) {
        int count = keys.rowCount();
        if (columnIndexes.length == 0) {
            Arrays.fill(ids, 0, count, 0);
            return;
        }
        columnIndexes[0].addAll(keys.getColumn(0), ids);
        if (inlinedPairs != null) {
            inlinedPairs.addAll(inlineValues(ids, (LongVector) keys.getColumn(1), count), count, ids);
            return;
        }
        if (pairIndexes.length > 0 && columnIds.length < count) {
            columnIds = new int[count];
        }
        for (int column = 1; column < columnIndexes.length; column++) {
            columnIndexes[column].addAll(keys.getColumn(column), columnIds);
            int prefixCount = column == 1 ? columnIndexes[0].size() : pairIndexes[column - 2].size();
            pairIndexes[column - 1].addAll(ids, prefixCount, columnIds, columnIndexes[column].size(), count);
        }
    }

    /** Returns the ID of each row, or {@link #ABSENT}. Several threads may call it concurrently. */
    public int[] findAll(Batch keys) {
        checkState(inlinedPairs == null, "an index with inlined values can only add keys");
        int count = keys.rowCount();
        int[] ids = new int[count];
        if (columnIndexes.length > 0) {
            columnIndexes[0].findAll(keys.getColumn(0), ids);
        }
        for (int column = 1; column < columnIndexes.length; column++) {
            int[] nextIds = new int[count];
            columnIndexes[column].findAll(keys.getColumn(column), nextIds);
            PairIndex pairIndex = pairIndexes[column - 1];
            for (int row = 0; row < count; row++) {
                boolean isAbsent = ids[row] == ABSENT || nextIds[row] == ABSENT;
                ids[row] = isAbsent ? ABSENT : pairIndex.findId(ids[row], nextIds[row]);
            }
        }
        return ids;
    }

    /** Lets the index grow to its final size in one step. It has at least one column. */
    public void setExpectedSize(int keyCount) {
        if (pairIndexes.length == 0) {
            columnIndexes[0].setExpectedSize(keyCount);
        } else {
            pairIndexes[pairIndexes.length - 1].setExpectedSize(keyCount);
            for (KeyIndex index : columnIndexes) {
                index.setExpectedSize(Math.min(keyCount, MAX_EXPECTED_COLUMN_SIZE));
            }
        }
    }

    public int size() {
        if (inlinedPairs != null) {
            return inlinedPairs.size();
        }
        if (pairIndexes.length > 0) {
            return pairIndexes[pairIndexes.length - 1].size();
        }
        return columnIndexes.length == 0 ? 1 : columnIndexes[0].size();
    }

    public long getSizeInBytes() {
        long size =
                (long) Integer.BYTES * columnIds.length + (inlinedPairs == null ? 0 : inlinedPairs.getSizeInBytes());
        for (KeyIndex index : columnIndexes) {
            size += index.getSizeInBytes();
        }
        for (PairIndex index : pairIndexes) {
            size += index.getSizeInBytes();
        }
        return size;
    }

    /** Returns the keys of {@link #inlinedPairs}. NULL and the values outside 31 bits get their column's ID, above those. */
    private long[] inlineValues(int[] firstIds, LongVector values, int count) {
        long[] pairs = new long[count];
        int[] outsideRows = new int[count];
        int outsideCount = 0;
        for (int row = 0; row < count; row++) {
            long value = values.values()[row];
            pairs[row] = (long) firstIds[row] << Integer.SIZE | value;
            if (value >>> (Integer.SIZE - 1) != 0 || values.isNull(row)) {
                outsideRows[outsideCount++] = row;
            }
        }
        int[] valueIds = new int[outsideCount];
        columnIndexes[1].addAll(values.select(outsideRows, outsideCount), valueIds);
        for (int index = 0; index < outsideCount; index++) {
            int row = outsideRows[index];
            pairs[row] = (long) firstIds[row] << Integer.SIZE | 1L << (Integer.SIZE - 1) | valueIds[index];
        }
        return pairs;
    }
}
