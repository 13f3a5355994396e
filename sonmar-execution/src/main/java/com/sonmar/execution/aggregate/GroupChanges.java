package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What turns the groups of a {@link RetractableTable} at {@code start} into those at {@code end}.
 *
 * @param start null if {@code states} has all groups
 * @param states the retractable states of the groups that have changed; a removed group has no rows
 */
public record GroupChanges(@Nullable ChangeCursor start, ChangeCursor end, Batch states) {
    private static final int NO_SEQUENCE = -1;

    /** Returns one row with the cursors, and then the states. */
    public List<Batch> toBatches() {
        return List.of(
                Batch.of(
                        LongVector.of(new long[] {end.tableId()}),
                        LongVector.of(new long[] {start == null ? NO_SEQUENCE : start.sequence()}),
                        LongVector.of(new long[] {end.sequence()})),
                states);
    }

    /** Undoes {@link #toBatches}, whose states may have been split. */
    public static GroupChanges fromBatches(List<Batch> batches, List<DataType> stateTypes) {
        long[] header = batches.getFirst().columns().stream()
                .mapToLong(column -> ((LongVector) column).values()[0])
                .toArray();
        return new GroupChanges(
                header[1] == NO_SEQUENCE ? null : new ChangeCursor(header[0], (int) header[1]),
                new ChangeCursor(header[0], (int) header[2]),
                Batch.concatenate(stateTypes, batches.subList(1, batches.size())));
    }
}
