package com.sonmar.incremental.segment;

import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.evaluate.RangeFilter;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.incremental.time.TimeColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fragment as it reads cells in place of rows. Each scan column's values are divided into intervals, and a cell is the rows that share
 * an interval of each. Within a cell, every filter, join and key is constant, and every aggregate is a sum of a polynomial of the columns.
 * So a few weighted rows with the cell's count and sums give the same states as its rows, in the fragment's own expressions.
 *
 * @param uses one for each scan column
 * @param stages their input has the weight, and then the scan columns
 */
record CellPlan(List<ColumnUse> uses, List<Stage> stages, FragmentOutput output) {
    /** Returns null if cells cannot answer {@code fragment}, of which {@code stages} remain to be run. */
    static @Nullable CellPlan create(Fragment fragment, List<Stage> stages) {
        if (!(fragment.output() instanceof FragmentOutput.PartialAggregate output)
                || !output.aggregates().stream().allMatch(PartialAggregator::supportsWeights)) {
            return null;
        }
        Analysis analysis = new Analysis(fragment);
        List<ColumnUse> uses = analysis.inputs;
        stages.forEach(analysis::addStage);
        output.groupKeys().forEach(analysis::requireConstant);
        output.aggregates().forEach(analysis::addAggregate);
        return new CellPlan(
                uses,
                Transforms.mapList(stages, CellPlan::prependWeight),
                new FragmentOutput.WeightedAggregate(output.rewriteExpressions(CellPlan::shiftColumns)));
    }

    /** Returns whether a cast neither rounds nor fails. */
    static boolean isWidening(DataType source, DataType target) {
        if (!Numerics.isExact(source.kind())) {
            return false;
        }
        DataType numeric = Numerics.toNumericType(source);
        return target.equals(DataType.NUMERIC)
                || (target.equals(DataType.BIGINT) && Numerics.isInteger(source.kind()))
                || (target.kind() == TypeKind.NUMERIC
                        && numeric.precision() > 0
                        && target.scale() >= numeric.scale()
                        && target.precision() - target.scale() >= numeric.precision() - numeric.scale());
    }

    private static Stage prependWeight(Stage stage) {
        return switch (stage) {
            case Stage.Filter filter ->
                new Stage.Filter(shiftColumns(filter.predicate()), prependWeight(filter.outputColumns()));
            case Stage.Join join ->
                new Stage.Join(
                        join.joinType(),
                        join.probeColumnCount() + 1,
                        join.build(),
                        shiftColumns(join.condition()),
                        prependWeight(join.outputColumns()));
        };
    }

    private static List<Integer> prependWeight(List<Integer> columns) {
        return IntStream.concat(IntStream.of(0), columns.stream().mapToInt(column -> column + 1))
                .boxed()
                .toList();
    }

    private static Expression shiftColumns(Expression expression) {
        return Expressions.remapColumns(expression, column -> column + 1);
    }

    private static final class Analysis {
        private final Fragment fragment;

        /** What a join's build columns are recorded in. They are constant in a cell, because the join's condition is. */
        private final ColumnUse buildUse = new ColumnUse();

        private final @Nullable ColumnUse timeUse;

        /** The scan column that each input column of the next stage is. */
        private List<ColumnUse> inputs;

        Analysis(Fragment fragment) {
            this.fragment = fragment;
            inputs = Stream.generate(ColumnUse::new)
                    .limit(fragment.columns().size())
                    .toList();
            int timeIndex = TimeColumn.hasMicroseconds(fragment.table())
                    ? fragment.columns().indexOf(fragment.table().timeColumn())
                    : -1;
            timeUse = timeIndex < 0 ? null : inputs.get(timeIndex);
        }

        void addStage(Stage stage) {
            switch (stage) {
                case Stage.Filter filter -> {
                    requireConstant(filter.predicate());
                    inputs = Transforms.mapList(filter.outputColumns(), inputs::get);
                }
                case Stage.Join join -> {
                    inputs = new ArrayList<>(inputs);
                    inputs.addAll(Collections.nCopies(join.build().columns().size(), buildUse));
                    if (!tryAddKeyRuns(join)) {
                        requireConstant(join.condition());
                    }
                    inputs = Transforms.mapList(join.outputColumns(), inputs::get);
                }
            }
        }

        /**
         * A join on one integer key that outputs no build column depends only on the number of matches. That is constant in each run of
         * consecutive unique keys, so a join to a whole dimension table need not divide the rows.
         */
        private boolean tryAddKeyRuns(Stage.Join join) {
            int probeCount = join.probeColumnCount();
            int[] columns =
                    Expressions.getReferencedColumns(join.condition()).stream().toArray();
            List<Expression> operands = Expressions.getChildren(join.condition());
            return ComparisonOperator.find(join.condition()) == ComparisonOperator.EQUAL
                    && operands.stream()
                            .allMatch(operand -> operand instanceof Expression.ColumnReference
                                    && Numerics.isInteger(operand.type().kind()))
                    && columns.length == 2
                    && columns[0] < probeCount
                    && columns[1] >= probeCount
                    && join.outputColumns().stream().allMatch(column -> column < probeCount)
                    && join.build().getColumn(columns[1] - probeCount) instanceof LongVector keys
                    && inputs.get(columns[0]).tryAddRuns(keys);
        }

        void addAggregate(AggregateCall call) {
            requireConstant(call.getFilter());
            for (Expression argument : call.arguments()) {
                switch (AggregateFunction.forCall(call)) {
                    case SUM, AVG, COUNTED_SUM -> requireLinear(argument);
                    case COUNT -> requireConstant(new Expression.IsNull(argument));
                    default -> {
                        if (argument instanceof Expression.ColumnReference column) {
                            inputs.get(column.index()).requireDegree(2);
                        } else {
                            requireConstant(argument);
                        }
                    }
                }
            }
        }

        /** Divides the columns so that {@code expression} has one value, or one error, in each cell. A packed column has no NULL. */
        void requireConstant(Expression expression) {
            if (expression instanceof Expression.ColumnReference column) {
                inputs.get(column.index()).requireSingleValues();
            } else if (RangeFilter.match(expression) instanceof RangeFilter range) {
                inputs.get(range.column()).addBounds(range.first(), range.last());
            } else if (!(expression instanceof Expression.IsNull(Expression.ColumnReference _))
                    && !tryRequireGranules(expression)) {
                Expressions.getChildren(expression).forEach(this::requireConstant);
            }
        }

        private boolean tryRequireGranules(Expression expression) {
            List<ColumnUse> uses = listUses(expression);
            long granuleMicros = timeUse != null && uses.contains(timeUse)
                    ? TimeGranules.findGranuleMicros(expression, fragment.context())
                    : 0;
            if (granuleMicros == 0) {
                return false;
            }
            for (ColumnUse use : uses) {
                if (use == timeUse) {
                    use.requireGranules(granuleMicros);
                } else {
                    use.requireSingleValues();
                }
            }
            return true;
        }

        /**
         * Divides the columns so that {@code expression} is a linear function of them in each cell. Integer arithmetic can overflow for
         * some rows of a cell, so only numeric operators count as linear.
         */
        private void requireLinear(Expression expression) {
            List<Expression> operands = Expressions.getChildren(expression);
            String operator =
                    expression instanceof Expression.Call call && call.type().kind() == TypeKind.NUMERIC
                            ? call.function()
                            : "";
            switch (expression) {
                case Expression.ColumnReference column
                when column.type().getRepresentation() == Representation.LONG ->
                    inputs.get(column.index()).requireDegree(1);
                case Expression.Case choice -> {
                    choice.conditions().forEach(this::requireConstant);
                    choice.results().forEach(this::requireLinear);
                    requireLinear(choice.otherwise());
                }
                case Expression.Coalesce _ -> operands.forEach(this::requireLinear);
                case Expression.Cast cast
                when isWidening(cast.operand().type(), cast.type()) -> requireLinear(cast.operand());
                case Expression.Call _
                when operator.equals("+") || operator.equals("-") -> operands.forEach(this::requireLinear);
                case Expression.Call _
                when operator.equals("*") -> {
                    int factor = rankVariability(operands.getFirst()) < rankVariability(operands.getLast()) ? 0 : 1;
                    requireConstant(operands.get(factor));
                    requireLinear(operands.get(1 - factor));
                }
                default -> requireConstant(expression);
            }
        }

        /** Guesses which factor of a product has fewer values: one without scan columns, or else one of integers. */
        private int rankVariability(Expression factor) {
            if (listUses(factor).stream().allMatch(use -> use == buildUse)) {
                return 0;
            }
            return Expressions.anyMatch(
                            factor,
                            node -> node instanceof Expression.ColumnReference
                                    && node.type().kind() == TypeKind.NUMERIC)
                    ? 2
                    : 1;
        }

        private List<ColumnUse> listUses(Expression expression) {
            return Expressions.getReferencedColumns(expression).stream()
                    .mapToObj(inputs::get)
                    .toList();
        }
    }
}
