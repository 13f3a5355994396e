package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The columns of a segment.
 *
 * @param columns the IDs by which readers name them: for a table's rows, scan columns, {@link #SHARD} and {@link #POSITION}
 * @param timeColumn one of {@code columns}, or {@link #NONE}
 * @param clusterColumn one of {@code columns}, by which the rows are sorted, or {@link #NONE}
 * @param secondaryColumns those by which the cluster column's runs may be ordered, in order of preference
 */
public record SegmentLayout(
        List<Integer> columns,
        List<DataType> types,
        int timeColumn,
        int clusterColumn,
        List<Integer> secondaryColumns) {
    public static final int NONE = Integer.MIN_VALUE;
    static final int SHARD = NONE + 1;
    static final int POSITION = NONE + 2;

    /** A column that ALTER TABLE has dropped or widened since the segment was written. */
    static final int DROPPED = NONE + 3;

    public SegmentLayout {
        int index = columns.indexOf(clusterColumn);
        clusterColumn = index >= 0 && ClusterKeys.isSupported(types.get(index)) ? clusterColumn : NONE;
    }

    static SegmentLayout forTable(
            TableDefinition table, List<Integer> columns, int clusterColumn, List<Integer> secondaryColumns) {
        return new SegmentLayout(
                columns,
                columns.stream()
                        .map(column -> column <= POSITION ? DataType.BIGINT : table.getColumnType(column))
                        .toList(),
                Objects.requireNonNullElse(table.timeColumn(), NONE),
                clusterColumn,
                secondaryColumns.stream().filter(columns::contains).toList());
    }

    /** Returns {@code columns} as the rows of a partition have them. */
    static List<Integer> appendShardColumn(List<Integer> columns) {
        return Stream.concat(columns.stream(), Stream.of(SHARD)).toList();
    }

    /** Returns the time of each of {@code rows}, which have this layout, in an array that may be longer. */
    long[] readTimes(EncodedBatch rows, ArrayPool pool) {
        return TimeFilter.readTimes(
                timeColumn == NONE ? null : rows.columns().get(columns.indexOf(timeColumn)), rows, pool);
    }
}
