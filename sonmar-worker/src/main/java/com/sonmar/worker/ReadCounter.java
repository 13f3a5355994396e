package com.sonmar.worker;

import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.union.Split;
import java.util.concurrent.atomic.LongAdder;

/** Counts the rows that one request reads. Thread-safe. */
final class ReadCounter {
    private final LongAdder archiveRowCount = new LongAdder();
    private final LongAdder tailRowCount = new LongAdder();

    void addRows(Split split, int rowCount) {
        (split instanceof Split.Tail ? tailRowCount : archiveRowCount).add(rowCount);
    }

    void addCounts(ReadCounts counts) {
        archiveRowCount.add(counts.archiveRowCount());
        tailRowCount.add(counts.tailRowCount());
    }

    ReadCounts getCounts() {
        return new ReadCounts(archiveRowCount.sum(), tailRowCount.sum());
    }
}
