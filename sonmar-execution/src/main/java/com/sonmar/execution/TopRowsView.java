package com.sonmar.execution;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.aggregate.TopRows;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.TopNBuffer;
import com.sonmar.execution.window.RankLimit;
import com.sonmar.execution.window.RankLimit.Ranking;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a {@link WindowLimit} needs, as an aggregation that a view can maintain.
 *
 * @param sort the {@link ValueOrder} below the window
 * @param partitionColumns like {@code order}, these index the columns of {@code sort}
 * @param order the keys of the window and then those of {@code sort}, apart from the columns that a group's key determines
 */
record TopRowsView(
        PlanNode.Sort sort, List<Integer> partitionColumns, List<SortKey> order, int rankKeyCount, RankLimit limit) {
    private static final int MAX_RANK = 1000;

    /** So many rows beyond the limit rarely all leave a group before better ones arrive. */
    private static final int SPARE_ROW_COUNT = 30;

    /** The newest rows of an append-only table leave a window last, unless a step runs backwards. */
    private static final int SPARE_NEWEST_ROW_COUNT = 7;

    static @Nullable TopRowsView match(WindowLimit limit) {
        PlanNode input = limit.window().input();
        List<Expression> keys = Transforms.mapList(
                limit.window().getSortKeys(),
                key -> Plans.getColumns(limit.window()).get(key.column()));
        while (input instanceof PlanNode.Project project) {
            keys = Plans.rewriteAll(keys, key -> Expressions.substituteColumns(key, project.expressions()));
            input = project.input();
        }
        if (!(input instanceof PlanNode.Sort sort)
                || !ValueOrder.isTotal(sort)
                || limit.rankLimit().maxRank() > MAX_RANK
                || !Iterables.all(keys, Expression.ColumnReference.class::isInstance)
                || !Iterables.all(sort.getOutputTypes(), TopRows::isSupported)) {
            return null;
        }
        List<Integer> columns = Transforms.mapList(keys, key -> ((Expression.ColumnReference) key).index());
        List<Integer> partitionColumns =
                columns.subList(0, limit.window().partitionColumns().size());
        Set<Integer> usedColumns = new HashSet<>(partitionColumns);
        List<SortKey> order = new ArrayList<>();
        for (int index = partitionColumns.size(); index < columns.size(); index++) {
            if (usedColumns.add(columns.get(index))) {
                order.add(limit.window().getSortKeys().get(index).withColumn(columns.get(index)));
            }
        }
        int windowKeyCount = order.size();
        sort.keys().stream().filter(key -> usedColumns.add(key.column())).forEach(order::add);
        partitionColumns.stream()
                .filter(column -> RetractableAggregation.isAmbiguous(
                        Plans.getColumns(sort).get(column)))
                .forEach(column -> order.add(new SortKey(column, false, false)));
        int rankKeyCount = limit.rankLimit().ranking() == Ranking.ROW_NUMBER ? order.size() : windowKeyCount;
        return new TopRowsView(sort, partitionColumns, order, rankKeyCount, limit.rankLimit());
    }

    /** Returns a view that is equal for all plans whose rows {@link #expandRows} computes alike. */
    TopRowsView withoutInput() {
        return new TopRowsView(
                new PlanNode.Sort(MirrorReader.createPlaceholder(sort.getOutputTypes()), sort.keys()),
                partitionColumns,
                order,
                rankKeyCount,
                limit);
    }

    /** Returns the aggregation over {@code branch}, which has the input rows of {@link #sort}. */
    FragmentOutput.PartialAggregate createOutput(Pipeline branch) {
        boolean keepsNewestRows = !order.isEmpty()
                && RowLayout.isNewestFirst(
                        branch,
                        order.getFirst(),
                        branch.outputs().get(order.getFirst().column()))
                && !((Source.Table) branch.source()).table().isKeyed();
        return new FragmentOutput.PartialAggregate(
                Transforms.mapList(partitionColumns, branch.outputs()::get),
                List.of(createFunction(branch.outputs(), keepsNewestRows).toCall()),
                null);
    }

    /** Returns the rows in {@code groups}, which have the keys and the result of the aggregation, with the columns of {@link #sort}. They stay reserved in {@code budget}. */
    Batch expandRows(Batch groups, MemoryBudget budget) {
        List<Integer> columns = Lists.concatenate(partitionColumns, Transforms.mapList(order, SortKey::column));
        return createFunction(Plans.getColumns(sort), false)
                .expandRows(groups, budget.createReservation())
                .selectColumns(IntStream.range(0, sort.getOutputTypes().size())
                        .mapToObj(columns::lastIndexOf)
                        .toList());
    }

    /** Returns the input of {@link #sort} or, if views can supply them, only the rows of it that the limit needs. */
    PlanNode executeInput(DerivedExecutor derived) {
        PipelineRunner runner = derived.runner();
        List<Expression> columns = Plans.getColumns(sort);
        PlanNode.Aggregate node = new PlanNode.Aggregate(
                sort.input(),
                Transforms.mapList(partitionColumns, columns::get),
                List.of(createFunction(columns, false).toCall()));
        if (derived.executeAggregate(node, null).orElse(null) instanceof PipelineRelation groups) {
            return createLeaf(runner.collectRows(groups, TopNBuffer.UNLIMITED), runner);
        }
        PipelineRelation input = derived.plans().executeNode(sort.input());
        Pipeline branch = input.branches().getFirst();
        return input.isTableScan()
                        && runner.readView(branch, createOutput(branch)).orElse(null) instanceof List<Batch> groups
                ? createLeaf(Batch.concatenate(node.getOutputTypes(), groups), runner)
                : new PlanNode.Evaluated(input);
    }

    private PlanNode createLeaf(Batch groups, PipelineRunner runner) {
        return SubplanRunner.createLeaf(expandRows(groups, runner.getBudget()), sort.getOutputTypes());
    }

    private TopRows createFunction(List<Expression> sortColumns, boolean keepsNewestRows) {
        return new TopRows(
                Transforms.mapList(order, key -> sortColumns.get(key.column())),
                order,
                rankKeyCount,
                limit,
                limit.maxRank() + (keepsNewestRows ? SPARE_NEWEST_ROW_COUNT : limit.maxRank() + SPARE_ROW_COUNT));
    }
}
