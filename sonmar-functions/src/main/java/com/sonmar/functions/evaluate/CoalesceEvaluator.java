package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** COALESCE, which evaluates an operand only on the rows in which all earlier ones are null. */
record CoalesceEvaluator(DataType type, List<Evaluator> operands) implements Evaluator {
    @Override
    public Vector evaluate(Batch batch, int @Nullable [] rows, int count) {
        Vector values = operands.getFirst().evaluate(batch, rows, count);
        if (values.nulls() == null) {
            return values;
        }
        Batch input = Selections.selectLazily(batch, rows, count);
        BranchMerger merger = new BranchMerger(type, count);
        merger.setDefault(values);
        int[] remaining = null;
        for (int i = 1; i < operands.size() && values.nulls() instanceof boolean[] nulls; i++) {
            int[] nullRows = SharedArrays.getPool().takeInts(values.size());
            int nullCount = SimdKernels.selectFlags(nulls, values.size(), true, nullRows);
            RowFilters.resolveIndexes(remaining, nullRows, nullCount, nullRows);
            remaining = nullRows;
            values = operands.get(i).evaluate(input, remaining, nullCount);
            merger.addBranch(remaining, values);
        }
        return merger.build();
    }
}
