package com.sonmar.execution;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.memory.SpillBuffer;
import java.util.List;

/** The rows of a relation and their order keys, computed but not yet sorted. */
record BufferedRelation(RowLayout layout, SpillBuffer rows) {
    /** Returns the same relation, read from the buffer. */
    PipelineRelation toRelation() {
        List<DataType> types = layout.getTypes();
        return PipelineRelation.of(
                layout.createPipeline(new Source.Local(rows::readRows, types.size(), rows.getRowCount())));
    }
}
