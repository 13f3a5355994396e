package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A searched CASE, which evaluates each condition and result only on the rows that reach it.
 *
 * @param isOtherwiseTrivial whether {@code otherwise} cannot fail, and costs less for all rows than selecting its own would
 */
record CaseEvaluator(
        DataType type,
        List<RowFilter> conditions,
        List<Evaluator> results,
        Evaluator otherwise,
        boolean isOtherwiseTrivial)
        implements Evaluator {
    @Override
    public Vector evaluate(Batch batch, int @Nullable [] rows, int count) {
        Batch input = Selections.selectLazily(batch, rows, count);
        BranchMerger merger = new BranchMerger(type, count);
        UnmatchedRows remaining = new UnmatchedRows(input, count);
        int[] selected = SharedArrays.getPool().takeInts(count);
        for (int i = 0; i < conditions.size(); i++) {
            int selectedCount = remaining.applyFilter(conditions.get(i), selected);
            if (selectedCount > 0) {
                merger.addBranch(
                        selected,
                        results.get(i).evaluate(input, selectedCount == count ? null : selected, selectedCount));
            }
            if (!isOtherwiseTrivial || i + 1 < conditions.size()) {
                remaining.markMatched(selected, selectedCount);
            }
        }
        if (isOtherwiseTrivial) {
            merger.setDefault(otherwise.evaluate(input, null, count));
        } else {
            merger.addBranch(selected, otherwise.evaluate(input, selected, remaining.listRows(false, selected)));
        }
        return merger.build();
    }
}
