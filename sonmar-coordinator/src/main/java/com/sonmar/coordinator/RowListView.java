package com.sonmar.coordinator;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.type.Value;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the rows of a top-N {@code fragment} from a view that has a group for each distinct row. */
record RowListView(Fragment fragment, FragmentOutput.TopN topN) {
    /** A group would give one value to rows that differ only as 1.0 and 1.00 do. */
    boolean isSupported() {
        return topN.expressions().stream().noneMatch(RetractableAggregation::isAmbiguous) && !readsRowIdentity();
    }

    /** Returns whether a stage or an output reads the row identity, which the view lacks. */
    private boolean readsRowIdentity() {
        int column = fragment.columns().indexOf(HiddenColumn.ROW_IDENTITY.getIndex());
        for (Stage stage : fragment.stages()) {
            Expression condition = switch (stage) {
                case Stage.Filter filter -> filter.predicate();
                case Stage.Join join -> join.condition();
            };
            if (column >= 0 && Expressions.getReferencedColumns(condition).get(column)) {
                return true;
            }
            column = stage.outputColumns().indexOf(column);
        }
        return column >= 0
                && ColumnMapping.findColumns(topN.expressions().subList(0, topN.outputCount()))
                        .get(column);
    }

    /** Returns the aggregation of the rows from {@code minTime} on. The time replaces the row identity, which is wide and only breaks ties. */
    Fragment createAggregation(long minTime) {
        Expression time = getTime();
        return addFilter(
                Transforms.mapList(
                        fragment.columns(),
                        column -> column == HiddenColumn.ROW_IDENTITY.getIndex()
                                ? requireNonNull(fragment.table().timeColumn())
                                : column),
                minTime == Long.MIN_VALUE
                        ? Expressions.not(new Expression.IsNull(time))
                        : Expressions.compare(">=", time, new Expression.Constant(new Value(time.type(), minTime))),
                LatestRows.restrictBounds(fragment.table(), fragment.bounds(), minTime),
                new FragmentOutput.PartialAggregate(
                        topN.expressions(), List.of(RetractableAggregation.COUNT_ROWS), null));
    }

    /** Returns the top-N of the rows without a time. */
    Fragment selectNullTimes() {
        return addFilter(fragment.columns(), new Expression.IsNull(getTime()), fragment.bounds(), topN);
    }

    /** Repeats each group as often as it occurs, and as the top-N can use it. */
    Batch expandGroups(Batch states) {
        int keyCount = topN.expressions().size();
        long[] rowCounts = ((LongVector) states.getColumn(keyCount)).values();
        int[] groups = IntStream.range(0, states.rowCount())
                .flatMap(group -> IntStream.generate(() -> group).limit(Math.min(rowCounts[group], topN.count())))
                .toArray();
        return Batches.sliceColumns(states, 0, keyCount).select(groups, groups.length);
    }

    private Expression getTime() {
        int column = requireNonNull(fragment.table().timeColumn());
        return new Expression.ColumnReference(
                fragment.columns().indexOf(column), fragment.table().getColumnType(column));
    }

    private Fragment addFilter(List<Integer> columns, Expression predicate, ScanBounds bounds, FragmentOutput output) {
        List<Stage> stages = new ArrayList<>(fragment.stages());
        stages.addFirst(new Stage.Filter(
                predicate, IntStream.range(0, fragment.columns().size()).boxed().toList()));
        return new Fragment(fragment.table(), columns, bounds, fragment.context(), stages, output);
    }
}
