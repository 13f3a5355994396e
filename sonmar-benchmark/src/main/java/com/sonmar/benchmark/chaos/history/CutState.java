package com.sonmar.benchmark.chaos.history;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableLongArray;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What further queries at a read's token returned.
 *
 * @param nowMicros the value of {@code now()}
 * @param endOffsets each table's exclusive end offset in each bucket
 * @param orders all rows of the orders table, or null unless the read was of that table
 */
public record CutState(
        long nowMicros,
        Map<Table, ImmutableLongArray> archiveOffsets,
        Map<Table, ImmutableLongArray> endOffsets,
        @Nullable List<StoredRow> orders) {
    public long getArchiveOffset(Table table, int bucket) {
        return requireNonNull(archiveOffsets.get(table)).get(bucket);
    }

    public long getEndOffset(Table table, int bucket) {
        return requireNonNull(endOffsets.get(table)).get(bucket);
    }
}
