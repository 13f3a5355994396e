package com.sonmar.incremental.rows;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some rows of {@code columns}: those from {@code start} to {@code end}, exclusive, or those at that range of {@code indexes}. */
public record RowSelection(IndexedColumns columns, TimeRows.Sign sign, int @Nullable [] indexes, int start, int end) {
    /** Text of fewer rows is not worth a dictionary. */
    private static final int MIN_ENCODED_ROW_COUNT = 128;

    public static long countRows(List<RowSelection> selections) {
        long rowCount = 0;
        for (RowSelection selection : selections) {
            rowCount += selection.getRowCount();
        }
        return rowCount;
    }

    /** Returns one column of {@code selections}, which have {@code rowCount} rows in all. */
    public static Vector gatherColumn(List<RowSelection> selections, int column, DataType type, int rowCount) {
        if (type.getRepresentation() == Representation.LONG && !hasNulls(selections, column)) {
            long[] values = new long[rowCount];
            int offset = 0;
            for (RowSelection selection : selections) {
                selection
                        .columns
                        .getColumn(column)
                        .copyLongs(selection.indexes, selection.start, selection.end, values, offset);
                offset += selection.getRowCount();
            }
            return LongVector.of(values);
        }
        VectorBuilder builder = rowCount < MIN_ENCODED_ROW_COUNT
                ? new VectorBuilder(type, rowCount)
                : VectorBuilder.createWithDictionary(type, rowCount);
        for (RowSelection selection : selections) {
            selection.columns.getColumn(column).appendRows(selection.indexes, selection.start, selection.end, builder);
        }
        return builder.build();
    }

    /** Divides rows by {@link HashIndex#getPartition} of {@code column}. */
    public static List<List<RowSelection>> partitionRows(
            List<RowSelection> selections, int column, int partitionCount) {
        List<List<RowSelection>> partitions = Stream.<List<RowSelection>>generate(ArrayList::new)
                .limit(partitionCount)
                .toList();
        selections.forEach(selection -> selection.addToPartitions(column, partitions));
        return partitions;
    }

    public int getRowCount() {
        return end - start;
    }

    /** Returns the row of {@link #columns} that is at {@code index} in this selection. */
    public int getRow(int index) {
        return indexes == null ? start + index : indexes[start + index];
    }

    public Vector readColumn(int column) {
        return readColumn(column, ArrayPool.createAllocating());
    }

    Vector readColumn(int column, ArrayPool pool) {
        return columns.getColumn(column).readRows(indexes, start, end, pool);
    }

    private static boolean hasNulls(List<RowSelection> selections, int column) {
        for (RowSelection selection : selections) {
            if (selection.columns.getColumn(column).hasNulls()) {
                return true;
            }
        }
        return false;
    }

    private void addToPartitions(int column, List<List<RowSelection>> partitions) {
        int partitionCount = partitions.size();
        long[] hashes = VectorHashes.hashRows(List.of(readColumn(column)), getRowCount());
        int[] ends = new int[partitionCount + 1];
        for (long hash : hashes) {
            ends[HashIndex.getPartition(hash, partitionCount) + 1]++;
        }
        int[] rows = new int[hashes.length];
        for (int partition = 0; partition < partitionCount; partition++) {
            if (ends[partition + 1] == rows.length) {
                partitions.get(partition).add(this);
                return;
            }
            ends[partition + 1] += ends[partition];
            if (ends[partition] < ends[partition + 1]) {
                partitions
                        .get(partition)
                        .add(new RowSelection(columns, sign, rows, ends[partition], ends[partition + 1]));
            }
        }
        for (int index = 0; index < rows.length; index++) {
            rows[ends[HashIndex.getPartition(hashes[index], partitionCount)]++] = getRow(index);
        }
    }
}
