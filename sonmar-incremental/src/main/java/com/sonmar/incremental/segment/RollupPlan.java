package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.execution.Lists;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.aggregate.StateRollup;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.time.TimeColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A fragment as it reads the cells of a {@link SegmentRollup} in place of rows. The input of its stages has the dimensions, then the time
 * if the fragment reads it, and then the state columns of each measure. Columns have the store's numbers.
 *
 * @param dimensions the columns that filters, joins and group keys read, apart from the time
 * @param granuleMicros for how long those expressions are constant in the time; 0 if they do not read it
 * @param cellCost merging one cell costs about as much as aggregating this many rows
 */
record RollupPlan(
        List<Integer> dimensions,
        long granuleMicros,
        List<SegmentRollup.Measure> measures,
        int cellCost,
        List<Stage> stages,
        FragmentOutput output) {
    /** The kinds of states, with {@link RollupPlan#cellCost} and {@link SegmentRollup.Measure#buildCost}. */
    private enum StateKind {
        INTEGERS(3, 1.5),
        ENCODED(24, 2),
        /** It counts up to some hundred distinct values. */
        VALUE_COUNTS(400, 4);

        private final int cellCost;
        private final double buildCost;

        StateKind(int cellCost, double buildCost) {
            this.cellCost = cellCost;
            this.buildCost = buildCost;
        }
    }

    /** Returns null if cells cannot answer {@code fragment}, whose scan has the store's {@code columns}. */
    static @Nullable RollupPlan create(Fragment fragment, List<Integer> columns) {
        return fragment.output() instanceof FragmentOutput.PartialAggregate output
                ? new Planner(fragment, columns).createPlan(output)
                : null;
    }

    /** Returns whether the fragment treats all times of {@code segment} alike. */
    boolean hasOneGranule(Segment segment) {
        return granuleMicros == 0
                || TimeGranules.findCodes(
                                LongVector.of(new long[] {segment.minTime(), segment.maxTime()}), granuleMicros, 1)
                        != null;
    }

    private static final class Planner {
        /** The origin of a join's build column. */
        private static final int BUILD_COLUMN = -1;

        private final Fragment fragment;
        private final List<Integer> columns;

        /** Its index in the scan, or a number that is no origin. */
        private final int timeColumn;

        /** For each stage and then for the output, the scan column that each input column is. */
        private final List<List<Integer>> origins = new ArrayList<>();

        private final SortedSet<Integer> dimensions = new TreeSet<>();
        private long granuleMicros;
        private boolean isSupported = true;

        Planner(Fragment fragment, List<Integer> columns) {
            this.fragment = fragment;
            this.columns = columns;
            Integer tableColumn = fragment.table().timeColumn();
            timeColumn = TimeColumn.hasMicroseconds(fragment.table())
                            && fragment.columns().contains(tableColumn)
                    ? fragment.columns().indexOf(tableColumn)
                    : Integer.MAX_VALUE;
        }

        @Nullable
        RollupPlan createPlan(FragmentOutput.PartialAggregate output) {
            traceStages();
            output.groupKeys().forEach(key -> addDimensions(key, origins.getLast()));
            int cellCost = 0;
            for (AggregateCall call : output.aggregates()) {
                cellCost = Math.max(cellCost, classifyState(call).cellCost);
                call.arguments().forEach(this::checkMeasureInput);
                checkMeasureInput(Objects.requireNonNullElse(call.filter(), Expressions.TRUE));
            }
            if (!isSupported) {
                return null;
            }
            List<SegmentRollup.Measure> measures = Plans.rewriteCalls(
                            output.aggregates(),
                            input -> Expressions.remapColumns(
                                    input,
                                    column -> columns.get(origins.getLast().get(column))))
                    .stream()
                    .map(call -> new SegmentRollup.Measure(
                            call, fragment.context().timeZone(), classifyState(call).buildCost))
                    .toList();
            List<DataType> stateTypes = output.aggregates().stream()
                    .flatMap(call -> StateRollup.getStateTypes(call).stream())
                    .toList();
            return new RollupPlan(
                    dimensions.stream().map(columns::get).toList(),
                    granuleMicros,
                    measures,
                    cellCost,
                    IntStream.range(0, fragment.stages().size())
                            .mapToObj(index -> rewriteStage(index, stateTypes.size()))
                            .toList(),
                    rewriteOutput(output, stateTypes));
        }

        private void traceStages() {
            origins.add(IntStream.range(0, columns.size()).boxed().toList());
            for (Stage stage : fragment.stages()) {
                List<Integer> inputs = new ArrayList<>(origins.getLast());
                switch (stage) {
                    case Stage.Filter filter -> {
                        addDimensions(filter.predicate(), inputs);
                        origins.add(Transforms.mapList(filter.outputColumns(), inputs::get));
                    }
                    case Stage.Join join -> {
                        inputs.addAll(Collections.nCopies(join.build().columns().size(), BUILD_COLUMN));
                        addDimensions(join.condition(), inputs);
                        origins.add(Transforms.mapList(join.outputColumns(), inputs::get));
                    }
                }
            }
        }

        private void addDimensions(Expression expression, List<Integer> inputs) {
            for (int column : Expressions.getReferencedColumns(expression).stream()
                    .map(inputs::get)
                    .toArray()) {
                if (column == timeColumn) {
                    long granule = TimeGranules.findGranuleMicros(expression, fragment.context());
                    isSupported &= granule != 0;
                    granuleMicros = LongMath.gcd(granuleMicros, granule);
                } else if (column != BUILD_COLUMN) {
                    dimensions.add(column);
                }
            }
        }

        /** A measure that compares the time has other constants at each refresh, so no later read would share it. */
        private void checkMeasureInput(Expression input) {
            isSupported &= !Projection.canOutgrowInput(input)
                    && !readsOrigin(input, BUILD_COLUMN)
                    && !Expressions.anyMatch(
                            input, node -> node.type().equals(DataType.BOOLEAN) && readsOrigin(node, timeColumn));
        }

        private boolean readsOrigin(Expression expression, int origin) {
            return Expressions.getReferencedColumns(expression).stream()
                    .anyMatch(column -> origins.getLast().get(column) == origin);
        }

        private StateKind classifyState(AggregateCall call) {
            return switch (AggregateFunction.forCall(call)) {
                case COUNT, SUM, AVG, COUNTED_SUM, COUNTED_VARIANCE, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
                    StateRollup.getStateTypes(call).stream().allMatch(DataType.BIGINT::equals)
                            ? StateKind.INTEGERS
                            : StateKind.ENCODED;
                case COUNTED_MIN, COUNTED_MAX, COUNTED_PERCENTILE -> {
                    isSupported &= call.type().getRepresentation() != Representation.BYTES;
                    yield StateKind.VALUE_COUNTS;
                }
                default -> {
                    isSupported = false;
                    yield StateKind.VALUE_COUNTS;
                }
            };
        }

        /** Returns those input columns of a stage that cells have, in the order of the rewritten input. The states follow them. */
        private List<Integer> listRetainedInputs(int stageIndex) {
            if (stageIndex == 0) {
                return Lists.concatenate(List.copyOf(dimensions), granuleMicros == 0 ? List.of() : List.of(timeColumn));
            }
            List<Integer> inputs = origins.get(stageIndex);
            return IntStream.range(0, inputs.size())
                    .filter(column -> inputs.get(column) == BUILD_COLUMN
                            || listRetainedInputs(0).contains(inputs.get(column)))
                    .boxed()
                    .toList();
        }

        private Stage rewriteStage(int stageIndex, int stateCount) {
            List<Integer> retained = listRetainedInputs(stageIndex);
            int probeCount = origins.get(stageIndex).size();
            int newProbeCount = retained.size() + stateCount;
            IntUnaryOperator mapping =
                    column -> column < probeCount ? retained.indexOf(column) : column - probeCount + newProbeCount;
            UnaryOperator<List<Integer>> rewriteOutputs = outputs -> IntStream.concat(
                            listRetainedInputs(stageIndex + 1).stream()
                                    .mapToInt(outputs::get)
                                    .map(mapping),
                            IntStream.range(retained.size(), newProbeCount))
                    .boxed()
                    .toList();
            return switch (fragment.stages().get(stageIndex)) {
                case Stage.Filter filter ->
                    new Stage.Filter(
                            Expressions.remapColumns(filter.predicate(), mapping),
                            rewriteOutputs.apply(filter.outputColumns()));
                case Stage.Join join ->
                    new Stage.Join(
                            join.joinType(),
                            newProbeCount,
                            join.build(),
                            Expressions.remapColumns(join.condition(), mapping),
                            rewriteOutputs.apply(join.outputColumns()));
            };
        }

        private FragmentOutput rewriteOutput(FragmentOutput.PartialAggregate output, List<DataType> stateTypes) {
            List<Integer> retained = listRetainedInputs(fragment.stages().size());
            List<Expression> states = new ArrayList<>(
                    Plans.rewriteAll(output.groupKeys(), key -> Expressions.remapColumns(key, retained::indexOf)));
            for (int index = 0; index < stateTypes.size(); index++) {
                states.add(new Expression.ColumnReference(retained.size() + index, stateTypes.get(index)));
            }
            return new FragmentOutput.MergedStates(states, output, false);
        }
    }
}
