package com.sonmar.worker;

import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.union.SplitReader;

/** What the scans of one worker share. */
record ScanResources(
        SplitReader reader, ScanScheduler scheduler, ScanAdmission admission, MemoryPool memory, boolean isForCache) {
    ScanResources adaptForCache(ScanAdmission cacheAdmission) {
        return new ScanResources(reader, scheduler, cacheAdmission, memory, true);
    }
}
