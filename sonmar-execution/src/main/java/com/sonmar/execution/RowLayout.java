package com.sonmar.execution;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;

/**
 * The columns in which the rows of a relation are collected: its outputs, and then the order keys that are not outputs.
 *
 * @param hiddenKeys the indexes of the order keys that have a column of their own
 */
record RowLayout(Pipeline firstBranch, List<Integer> hiddenKeys, List<SortKey> keys) {
    static RowLayout create(PipelineRelation relation) {
        Pipeline first = relation.branches().getFirst();
        List<Integer> hiddenKeys = new ArrayList<>();
        List<SortKey> keys = new ArrayList<>();
        for (int index = 0; index < first.order().size(); index++) {
            int column = findOutputColumn(relation, index);
            if (column < 0) {
                column = first.outputs().size() + hiddenKeys.size();
                hiddenKeys.add(index);
            }
            OrderKey key = first.order().get(index);
            keys.add(new SortKey(column, key.descending(), key.nullsFirst()));
        }
        return new RowLayout(first, hiddenKeys, keys);
    }

    List<DataType> getTypes() {
        return ColumnMapping.getTypes(getExpressions(firstBranch));
    }

    /** Returns the output that gives at least the first {@code limit} rows of {@code branch}. */
    FragmentOutput createOutput(Pipeline branch, long limit) {
        List<Expression> expressions = getExpressions(branch);
        if (limit == TopNBuffer.UNLIMITED) {
            return new FragmentOutput.Rows(expressions);
        }
        List<SortKey> varyingKeys = keys.stream()
                .filter(key -> !(expressions.get(key.column()) instanceof Expression.Constant))
                .toList();
        boolean orderedByTime = !varyingKeys.isEmpty()
                && isNewestFirst(
                        branch,
                        varyingKeys.getFirst(),
                        expressions.get(varyingKeys.getFirst().column()));
        return new FragmentOutput.TopN(
                expressions, branch.outputs().size(), varyingKeys, limit, orderedByTime, Long.MIN_VALUE);
    }

    /** Returns the relation's rows and order over a source whose columns have this layout. */
    Pipeline createPipeline(Source source) {
        List<Expression> columns = ColumnMapping.createReferences(getTypes(), 0);
        List<OrderKey> order = Transforms.mapList(
                keys, key -> new OrderKey(columns.get(key.column()), key.descending(), key.nullsFirst()));
        return new Pipeline(
                source, List.of(), columns.subList(0, firstBranch.outputs().size()), order);
    }

    List<Expression> getExpressions(Pipeline branch) {
        return Lists.concatenate(
                branch.outputs(),
                Transforms.mapList(
                        hiddenKeys, index -> branch.order().get(index).value()));
    }

    /** Returns the output that equals the order key at {@code keyIndex} in every branch, or -1. */
    private static int findOutputColumn(PipelineRelation relation, int keyIndex) {
        Pipeline first = relation.branches().getFirst();
        int column = first.outputs().indexOf(first.order().get(keyIndex).value());
        boolean isShared = column >= 0
                && relation.branches().stream()
                        .allMatch(branch -> branch.outputs()
                                .get(column)
                                .equals(branch.order().get(keyIndex).value()));
        return isShared ? column : -1;
    }

    static boolean isNewestFirst(Pipeline branch, SortKey key, Expression value) {
        return branch.source() instanceof Source.Table source
                && value instanceof Expression.ColumnReference(int index, var _)
                && index == source.findTimeColumn()
                && key.descending();
    }
}
