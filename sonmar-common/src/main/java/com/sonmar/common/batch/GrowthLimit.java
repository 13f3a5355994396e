package com.sonmar.common.batch;

import com.sonmar.common.memory.HeapLimit;
import java.util.List;

/** Bounds the size of the values that are computed from one batch, which no memory budget counts. */
public final class GrowthLimit {
    /** Every core may have a batch in flight, with several intermediate values. */
    public static final long MAX_GROWTH_BYTES = Math.max(
            4 << 20, HeapLimit.WIDE_VALUES.getBytes() / Runtime.getRuntime().availableProcessors());

    /** Each row may add this much more, so that any number of narrow values fit. */
    public static final long MAX_ROW_GROWTH_BYTES = 256;

    private final List<Vector> inputs;
    private long maxBytes;
    private boolean includesInputs;

    public GrowthLimit(int rowCount, List<Vector> inputs) {
        this.inputs = inputs;
        maxBytes = MAX_GROWTH_BYTES + MAX_ROW_GROWTH_BYTES * rowCount;
    }

    /** Throws {@link VectorTooLargeException} if {@code valueBytes} exceeds the size of the inputs by too much. */
    public void checkSize(long valueBytes) {
        if (valueBytes > maxBytes && !includesInputs) {
            includesInputs = true;
            maxBytes += inputs.stream().mapToLong(Vector::getSizeInBytes).sum();
        }
        if (valueBytes > maxBytes) {
            throw new VectorTooLargeException();
        }
    }
}
