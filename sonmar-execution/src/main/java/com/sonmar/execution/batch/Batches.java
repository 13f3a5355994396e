package com.sonmar.execution.batch;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.GrowthLimit;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Operations on batches that only the executor needs. */
public final class Batches {
    private Batches() {}

    /** Gives each text column with few values a dictionary without duplicates, so that grouping hashes each value once. */
    public static Batch encodeDictionaries(Batch batch) {
        return new Batch(
                Transforms.mapList(batch.columns(), column -> {
                    if (!(column instanceof BinaryVector)) {
                        return column;
                    }
                    VectorBuilder builder = VectorBuilder.createWithDictionary(DataType.BYTEA, column.size());
                    builder.appendAll(column);
                    return builder.build() instanceof DictionaryVector encoded ? encoded : column;
                }),
                batch.rowCount());
    }

    /** Returns the columns of {@code left} and then those of {@code right}, which has as many rows. */
    public static Batch appendColumns(Batch left, Batch right) {
        List<Vector> columns = new ArrayList<>(left.columns());
        columns.addAll(right.columns());
        return new Batch(columns, left.rowCount());
    }

    /** Appends a bigint column that counts from {@code firstNumber}. */
    public static Batch appendRowNumbers(Batch batch, long firstNumber) {
        long[] numbers = new long[batch.rowCount()];
        Arrays.setAll(numbers, row -> firstNumber + row);
        return appendColumns(batch, Batch.of(LongVector.of(numbers)));
    }

    /** Returns the columns from {@code start} to {@code end}, exclusive. */
    public static Batch sliceColumns(Batch batch, int start, int end) {
        return new Batch(List.copyOf(batch.columns().subList(start, end)), batch.rowCount());
    }

    /** Returns the rows in batches of at most {@link Batch#TARGET_ROW_COUNT}, each copied when it is read. */
    public static BatchStream splitRows(Batch batch) {
        return splitByRowCount(batch, Batch.TARGET_ROW_COUNT);
    }

    /** Like {@link #splitRows}, with fewer rows if a batch of rows of the mean size would exceed {@code maxBytes}. */
    public static BatchStream splitBySize(Batch batch, long maxBytes) {
        return splitByRowCount(
                batch,
                Math.clamp(
                        maxBytes * batch.rowCount() / Math.max(getFlatSizeInBytes(batch), 1),
                        1,
                        Batch.TARGET_ROW_COUNT));
    }

    public static BatchStream splitByRowCount(Batch batch, int maxRowCount) {
        return new BatchStream() {
            private int start;

            @Override
            public @Nullable Batch readNext() {
                if (start == batch.rowCount()) {
                    return null;
                }
                int end = start + Math.min(batch.rowCount() - start, maxRowCount);
                Batch slice = batch.slice(start, end);
                start = end;
                return slice;
            }
        };
    }

    /** Writes the indexes of the rows in which no column is NULL to {@code selected}, and returns their number. */
    public static int selectNonNullRows(List<Vector> columns, int rowCount, int[] selected) {
        for (int row = 0; row < rowCount; row++) {
            selected[row] = row;
        }
        int count = rowCount;
        for (Vector column : columns) {
            boolean[] nulls = column.nulls();
            if (nulls != null) {
                int keptCount = 0;
                for (int i = 0; i < count; i++) {
                    int row = selected[i];
                    selected[keptCount] = row;
                    keptCount += nulls[row] ? 0 : 1;
                }
                count = keptCount;
            }
        }
        return count;
    }

    /** Returns the size of {@code batch} once its dictionaries are expanded, with a sort index for each row. */
    public static long getFlatSizeInBytes(Batch batch) {
        long size = (long) Integer.BYTES * batch.rowCount();
        for (Vector column : batch.columns()) {
            size += column.getFlatSizeInBytes();
        }
        return size;
    }

    /**
     * Passes {@code batch} to {@code consumer} in slices whose copies stay within the {@link GrowthLimit}. If a dictionary has
     * long entries, a copy of all rows may take far more than the batch does.
     */
    public static void splitWideDictionaries(Batch batch, Consumer<Batch> consumer) {
        List<DictionaryVector> wideColumns = new ArrayList<>();
        for (Vector column : batch.columns()) {
            if (column instanceof DictionaryVector strings
                    && strings.dictionary().getSizeInBytes()
                            > GrowthLimit.MAX_ROW_GROWTH_BYTES
                                    * strings.dictionary().size()) {
                wideColumns.add(strings);
            }
        }
        int start = 0;
        long sliceBytes = 0;
        for (int row = 0; !wideColumns.isEmpty() && row < batch.rowCount(); row++) {
            long rowBytes = 0;
            for (DictionaryVector column : wideColumns) {
                rowBytes += column.getEnd(row) - column.getStart(row);
            }
            if (row > start && sliceBytes + rowBytes > GrowthLimit.MAX_GROWTH_BYTES) {
                consumer.accept(batch.slice(start, row));
                start = row;
                sliceBytes = 0;
            }
            sliceBytes += rowBytes;
        }
        consumer.accept(start == 0 ? batch : batch.slice(start, batch.rowCount()));
    }
}
