package com.sonmar.worker;

import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.union.SplitReader;

/** What the uncached scans of a worker share. */
record ScanResources(SplitReader reader, ScanScheduler scheduler, ScanAdmission admission, MemoryPool memory) {
    ScanResources withAdmission(ScanAdmission other) {
        return new ScanResources(reader, scheduler, other, memory);
    }
}
