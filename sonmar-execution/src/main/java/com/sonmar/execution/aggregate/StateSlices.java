package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.WideValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The states of a {@link GroupTable}, copied one batch at a time. A copy of all of them can take several times the table's
 * memory, as when decimals are boxed. The table must not change until the stream has ended.
 */
public final class StateSlices implements BatchStream {
    public static final long MAX_BATCH_BYTES = WideValues.MAX_BATCH_BYTES;

    /** The first batch assumes at least this size of a value, and each later one the size in the previous batch. */
    private static final long INITIAL_VALUE_BYTES = 64;

    private final GroupTable table;
    private final int[] groups;
    private final long maxBatchBytes;
    private final List<Vector> keys;
    private final int columnCount;
    private long rowBytes;
    private int start;

    /** Reads all groups. */
    public StateSlices(GroupTable table, long maxBatchBytes) {
        this(table, table.listGroups(), maxBatchBytes);
    }

    /** {@code groups} ascend. */
    StateSlices(GroupTable table, int[] groups, long maxBatchBytes) {
        this.table = table;
        this.groups = groups;
        this.maxBatchBytes = maxBatchBytes;
        keys = table.selectKeys(groups);
        columnCount = table.getStateTypes().size();
        rowBytes = Math.max(
                INITIAL_VALUE_BYTES * columnCount, table.getSizeInBytes() / Math.max(1, table.getGroupCount()));
    }

    @Override
    public @Nullable Batch readNext() {
        if (start == groups.length) {
            return null;
        }
        int maxRowCount = Math.clamp(maxBatchBytes / Math.max(1, rowBytes), 1, Batch.TARGET_ROW_COUNT);
        int end = start + Math.min(groups.length - start, maxRowCount);
        int[] selected = Arrays.copyOfRange(groups, start, end);
        List<Vector> columns =
                new ArrayList<>(new Batch(keys, groups.length).slice(start, end).columns());
        for (int index = 0; columns.size() < columnCount; index++) {
            columns.addAll(table.getAccumulator(index).selectStates(selected));
        }
        Batch states = new Batch(columns, selected.length);
        rowBytes = states.getSizeInBytes() / selected.length;
        start = end;
        return states;
    }
}
