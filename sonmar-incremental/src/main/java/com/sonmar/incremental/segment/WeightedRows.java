package com.sonmar.incremental.segment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins the rows of several {@link SegmentCells} into batches of the input of a {@link CellPlan}. Used by one thread. */
final class WeightedRows {
    private static final int MAX_ROW_COUNT = 512;
    private static final int INITIAL_ROW_COUNT = 32;

    private final Consumer<Batch> consumer;
    private final @Nullable BytesVector[] dictionaries;

    /** The packed values of each scan column. */
    private final long[][] values;

    private long[] weights = new long[INITIAL_ROW_COUNT];
    private int rowCount;

    /** {@code consumer} keeps no batch. */
    WeightedRows(int columnCount, Consumer<Batch> consumer) {
        this.consumer = consumer;
        dictionaries = new BytesVector[columnCount];
        values = new long[columnCount][INITIAL_ROW_COUNT];
    }

    /** The scan's columns are at {@code columnIndexes} in {@code segment}. */
    void addCells(SegmentCells cells, Segment segment, int[] columnIndexes) {
        for (int column = 0; column < columnIndexes.length; column++) {
            BytesVector dictionary =
                    segment.columns().get(columnIndexes[column]).dictionary();
            if (dictionary != dictionaries[column]) {
                flushRows();
                dictionaries[column] = dictionary;
            }
        }
        cells.emitRows(this::addRow);
    }

    void flushRows() {
        if (rowCount == 0) {
            return;
        }
        List<Vector> columns = new ArrayList<>(List.of(new LongVector(weights, null, rowCount)));
        for (int column = 0; column < values.length; column++) {
            columns.add(
                    dictionaries[column] instanceof BytesVector dictionary
                            ? new DictionaryVector(dictionary, toIndexes(values[column]), null, rowCount)
                            : new LongVector(values[column], null, rowCount));
        }
        consumer.accept(new Batch(columns, rowCount));
        rowCount = 0;
    }

    private int[] toIndexes(long[] packedValues) {
        int[] indexes = new int[rowCount];
        Arrays.setAll(indexes, row -> (int) packedValues[row]);
        return indexes;
    }

    private void addRow(long[] rowValues, long weight) {
        if (rowCount == weights.length) {
            weights = Arrays.copyOf(weights, MAX_ROW_COUNT);
            Arrays.setAll(values, column -> Arrays.copyOf(values[column], MAX_ROW_COUNT));
        }
        for (int column = 0; column < values.length; column++) {
            values[column][rowCount] = rowValues[column];
        }
        weights[rowCount++] = weight;
        if (rowCount == MAX_ROW_COUNT) {
            flushRows();
        }
    }
}
