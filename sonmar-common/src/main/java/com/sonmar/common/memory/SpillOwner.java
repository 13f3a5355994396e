package com.sonmar.common.memory;

import java.util.concurrent.atomic.AtomicLong;

/** The state, such as one tail, to which some extents belong. {@code spilledBytes} is their size. */
record SpillOwner(Runnable lossListener, AtomicLong spilledBytes) {
    SpillOwner(Runnable lossListener) {
        this(lossListener, new AtomicLong());
    }

    void reportLoss() {
        lossListener.run();
    }
}
