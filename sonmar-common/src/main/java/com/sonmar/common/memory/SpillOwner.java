package com.sonmar.common.memory;

import java.util.concurrent.atomic.AtomicLong;

/** The state, such as one tail, to which some extents belong. {@code spilledBytes} is their size, and {@code unevictableBytes} that of its native arrays that cannot be evicted. */
record SpillOwner(Runnable lossListener, AtomicLong spilledBytes, AtomicLong unevictableBytes) {
    SpillOwner(Runnable lossListener) {
        this(lossListener, new AtomicLong(), new AtomicLong());
    }

    void reportLoss() {
        lossListener.run();
    }
}
