package com.sonmar.execution.exchange;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.join.KeyFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How workers divide a task's output if it is too large for the gateway.
 *
 * @param maxInlineBytes a larger output stays on the workers; {@link #NEVER_INLINE} for any output
 * @param createsKeyFilter whether the summary should have a Bloom filter of the first key column
 * @param keyFilter rows whose first key column fails it may be dropped
 */
public record Partitioning(
        List<DataType> types,
        List<Integer> keyColumns,
        long maxInlineBytes,
        boolean createsKeyFilter,
        @Nullable KeyFilter keyFilter) {
    public static final long NEVER_INLINE = -1;

    /** A gateway merges or sorts this much in about the time that a second stage takes to start. */
    private static final long DEFAULT_MAX_INLINE_BYTES = 4 << 20;

    public Partitioning(List<DataType> types, List<Integer> keyColumns) {
        this(types, keyColumns, DEFAULT_MAX_INLINE_BYTES, false, null);
    }

    public Partitioning withMaxInlineBytes(long byteCount) {
        return new Partitioning(types, keyColumns, byteCount, createsKeyFilter, keyFilter);
    }
}
