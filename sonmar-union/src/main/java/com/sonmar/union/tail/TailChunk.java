package com.sonmar.union.tail;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.LongBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.SupersessionMarks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Consecutive changes of one table in one shard, as columns. */
sealed interface TailChunk permits OpenChunk, SealedChunk {
    int CAPACITY = Batch.TARGET_ROW_COUNT;

    /** A chunk ends at about this decoded size, even if it has fewer than {@link #CAPACITY} rows. */
    int MAX_BYTES = 4 << 20;

    /** The stored columns are these three, the table's and, if it is keyed, {@link #getDigestColumns} and {@link #getDistanceColumn}. */
    int POSITION_COLUMN = 0;

    int BUCKET_COLUMN = 1;
    int OFFSET_COLUMN = 2;
    int FIRST_TABLE_COLUMN = 3;

    int getRowCount();

    long getFirstPosition();

    long getLastPosition();

    /** Returns whether reading a column waits for the log. */
    default boolean isDropped() {
        return false;
    }

    EncodedColumn getColumn(int storedColumn);

    /** Returns {@link #getColumn} for the distinct {@code storedColumns}, which a dropped chunk reads together and at once. */
    default IntFunction<EncodedColumn> fetchColumns(Supplier<List<Integer>> storedColumns) {
        return this::getColumn;
    }

    /** Returns the decoded size of a column, in which every row has its own copy of a repeated value. */
    long getFlatSizeInBytes(int storedColumn);

    /** Returns a new array of the offsets that precede the first row, by {@code bucket / shardCount}. */
    long[] readStartOffsets();

    /** Returns null for an append-only table. */
    @Nullable
    SupersessionMarks marks();

    /** Returns a value that no row exceeds in a table column of integers or times; {@code Long.MAX_VALUE} if one may be NULL. */
    long getMax(int tableColumn);

    /** Returns a new array of the ascending rows that may be within all {@code bounds}, or null if any row may be. */
    int @Nullable [] findCandidateRows(List<LongBounds> bounds);

    /** Prepares for reading all columns of {@code row}, so that their cache misses overlap. */
    default void prefetchRow(int row) {}

    /** Returns false only if no change has one of {@code keys}. */
    boolean mayContainAny(KeyDigests keys);

    /** Returns the stored columns that hold the digests of a keyed table's primary key. */
    static List<Integer> getDigestColumns(TableDefinition table) {
        int end = FIRST_TABLE_COLUMN + table.columns().size();
        return KeyDigests.isIdentity(table)
                ? table.primaryKey().stream()
                        .map(column -> FIRST_TABLE_COLUMN + column)
                        .toList()
                : List.of(end, end + 1);
    }

    /** Returns the stored column that says how many rows earlier a key last changed; 0 if the tail has no such row. */
    static int getDistanceColumn(TableDefinition table) {
        return FIRST_TABLE_COLUMN + table.columns().size() + (KeyDigests.isIdentity(table) ? 0 : 2);
    }

    /** Returns a new list of the table's or hidden {@code columns}. */
    default List<EncodedColumn> getScanColumns(List<Integer> columns) {
        IntFunction<EncodedColumn> stored = fetchColumns(() -> listStoredColumns(columns));
        List<EncodedColumn> encoded = new ArrayList<>(columns.size());
        for (int column : columns) {
            encoded.add(
                    column >= 0
                            ? stored.apply(FIRST_TABLE_COLUMN + column)
                            : switch (HiddenColumn.forIndex(column)) {
                                case BUCKET -> stored.apply(BUCKET_COLUMN);
                                case OFFSET -> stored.apply(OFFSET_COLUMN);
                                case ROW_IDENTITY ->
                                    HiddenColumn.deriveIdentities(
                                            stored.apply(BUCKET_COLUMN), stored.apply(OFFSET_COLUMN));
                            });
        }
        return encoded;
    }

    private static List<Integer> listStoredColumns(List<Integer> columns) {
        return columns.stream()
                .flatMap(column ->
                        column >= 0 ? Stream.of(FIRST_TABLE_COLUMN + column) : Stream.of(BUCKET_COLUMN, OFFSET_COLUMN))
                .distinct()
                .toList();
    }

    /** Estimates the decoded size of {@code rowCount} values of a table's or hidden {@code column}. */
    default long estimateSizeInBytes(int column, int rowCount) {
        return column < 0
                ? (long) Long.BYTES * rowCount
                : getFlatSizeInBytes(FIRST_TABLE_COLUMN + column) * rowCount / getRowCount();
    }

    default int countRowsBefore(long position) {
        if (position <= getFirstPosition() || position > getLastPosition()) {
            return position <= getFirstPosition() ? 0 : getRowCount();
        }
        EncodedColumn positions = getColumn(POSITION_COLUMN);
        ArrayPool pool = ArrayPool.createAllocating();
        return BinarySearch.findPartitionPoint(
                0,
                getRowCount(),
                row -> ((LongVector) positions.decodeRows(new int[] {row}, 1, pool)).values()[0] < position);
    }

    default Vector readColumn(int storedColumn) {
        return getColumn(storedColumn).decodeRows(null, getRowCount(), ArrayPool.createAllocating());
    }

    default long[] readLongs(int storedColumn) {
        return ((LongVector) readColumn(storedColumn)).values();
    }
}
