package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import java.util.function.Consumer;

/** Collects encoded batches. */
final class TaggedRowsCollector implements OutputCollector {
    private final int tagColumn;
    private final SpillBuffer rows;

    TaggedRowsCollector(FragmentOutput.TaggedRows output, MemoryBudget budget) {
        tagColumn = output.tagColumn();
        rows = new SpillBuffer(budget);
    }

    @Override
    public Consumer<Batch> createSink() {
        return batch -> rows.addRows(
                TaggedBatch.encodeRows(((LongVector) batch.getColumn(tagColumn)).values()[batch.rowCount() / 2], batch)
                        .toRow());
    }

    @Override
    public BatchStream finish() {
        return rows.takeRows();
    }
}
