package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A searched CASE, which evaluates each condition and result only on the rows that reach it. */
record CaseEvaluator(DataType type, List<Evaluator> conditions, List<Evaluator> results, Evaluator otherwise)
        implements Evaluator {
    @Override
    public Vector evaluate(Batch batch, int @Nullable [] rows, int count) {
        BranchMerger merger = new BranchMerger(type, count);
        Selection remaining = Selection.of(rows, count);
        for (int i = 0; i < conditions.size() && remaining.size() > 0; i++) {
            Selection matched = remaining.removeEqual((LongVector) remaining.evaluate(conditions.get(i), batch), 1);
            merger.add(matched, matched.evaluate(results.get(i), batch));
        }
        merger.add(remaining, remaining.evaluate(otherwise, batch));
        return merger.build();
    }
}
