package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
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
        BranchMerger merger = new BranchMerger(type, count);
        Selection remaining = Selection.of(rows, count);
        merger.add(remaining, values);
        for (int i = 1; i < operands.size() && values.nulls() != null; i++) {
            remaining.removeEqual(LogicalEvaluator.testNull(new Vector[] {values}, remaining.size()), 0);
            values = remaining.evaluate(operands.get(i), batch);
            merger.add(remaining, values);
        }
        return merger.build();
    }
}
