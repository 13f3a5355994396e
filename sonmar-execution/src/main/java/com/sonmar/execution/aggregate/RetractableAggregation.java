package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The form of a partial aggregation whose states can be subtracted. It has the original's keys, then one aggregate for each of
 * the original's, then hidden aggregates. The layout depends only on types and on the structure of expressions.
 */
public final class RetractableAggregation {
    public static final AggregateCall COUNT_ROWS =
            new AggregateCall(AggregateFunction.COUNT.getId(), List.of(), false, null, DataType.BIGINT);

    private final FragmentOutput.PartialAggregate original;
    private final FragmentOutput.PartialAggregate output;

    /** The keys whose equal values can differ, as 1.0 and 1.00 do. A scan returns the least, so each has a hidden minimum. */
    private final List<Integer> ambiguousKeys = new ArrayList<>();

    private final FragmentOutput.@Nullable PartialAggregate summarized;

    /** If {@link ValueSummary} supports {@code requested}, the original aggregation is that of its pairs. */
    public RetractableAggregation(FragmentOutput.PartialAggregate requested) {
        summarized = ValueSummary.isSupported(requested) ? requested : null;
        original = summarized == null ? requested : ValueSummary.countPairs(requested);
        List<AggregateCall> aggregates = new ArrayList<>(original.aggregates());
        aggregates.replaceAll(RetractableAggregation::makeRetractable);
        for (int index = 0; index < original.groupKeys().size(); index++) {
            Expression key = original.groupKeys().get(index);
            if (isAmbiguous(key)) {
                ambiguousKeys.add(index);
                aggregates.add(new AggregateCall(
                        AggregateFunction.COUNTED_MIN.getId(), List.of(key), false, null, key.type()));
            }
        }
        if (!aggregates.contains(COUNT_ROWS)) {
            aggregates.add(COUNT_ROWS);
        }
        output = new FragmentOutput.PartialAggregate(original.groupKeys(), List.copyOf(aggregates), null);
    }

    /** Returns what to compute from the added rows and from the removed rows. */
    public FragmentOutput.PartialAggregate getOutput() {
        return output;
    }

    /** Returns the column types of the batches of {@link #getOutput}. */
    public List<DataType> getStateTypes() {
        return createGroupTable().getStateTypes();
    }

    /** Returns the first state column of the output's aggregate at {@code index}. */
    public int getStateColumn(int index) {
        return output.groupKeys().size()
                + output.aggregates().subList(0, index).stream()
                        .mapToInt(call -> StateRollup.getStateTypes(call).size())
                        .sum();
    }

    /** Returns the state column that has each group's number of rows. */
    public int getRowCountColumn() {
        return getStateColumn(getRowCountIndex());
    }

    /** Returns the keys and the original aggregates' results of {@code states}, whose groups are distinct and known. */
    public Batch computeResults(Batch states) {
        List<Vector> columns =
                new ArrayList<>(states.columns().subList(0, output.groupKeys().size()));
        int originalCount = original.aggregates().size();
        for (int index = 0; index < originalCount; index++) {
            columns.add(computeResults(states, index));
        }
        for (int index = 0; index < ambiguousKeys.size(); index++) {
            columns.set(ambiguousKeys.get(index), computeResults(states, originalCount + index));
        }
        return new Batch(columns, states.rowCount());
    }

    /** Like {@link #computeResults(Batch)}, for only the output's aggregate at {@code index}. */
    public Vector computeResults(Batch states, int index) {
        int[] groups = IntStream.range(0, states.rowCount()).toArray();
        Accumulator accumulator = Accumulators.create(output.aggregates().get(index));
        accumulator.setGroupCount(groups.length);
        accumulator.mergeStates(groups, states, getStateColumn(index));
        return index >= original.aggregates().size()
                        || output.aggregates()
                                .get(index)
                                .equals(original.aggregates().get(index))
                ? accumulator.getResults()
                : StateRollup.computeResults(
                        original.aggregates().get(index),
                        new Batch(requireNonNull(accumulator.computeOriginalStates(groups)), groups.length),
                        0);
    }

    public RetractableTable createTable() {
        return new RetractableTable(this);
    }

    @Nullable
    ValueSummary createSummary() {
        return summarized == null ? null : new ValueSummary(summarized);
    }

    GroupTable createGroupTable() {
        return new GroupTable(ColumnMapping.getTypes(output.groupKeys()), output.aggregates());
    }

    public List<AggregateCall> getOriginalAggregates() {
        return original.aggregates();
    }

    /** Returns the indexes of the keys whose minimums follow the original aggregates. */
    List<Integer> getAmbiguousKeys() {
        return ambiguousKeys;
    }

    /** Returns the index of {@code count(*)} among the output's aggregates. */
    int getRowCountIndex() {
        return output.aggregates().indexOf(COUNT_ROWS);
    }

    /** Returns the form of {@code call} whose states can be subtracted. */
    public static AggregateCall makeRetractable(AggregateCall call) {
        AggregateFunction function = AggregateFunction.forCall(call);
        boolean countsScales = !call.arguments().isEmpty()
                && hasVariableScale(call.arguments().getFirst().type());
        AggregateFunction retractable = switch (function) {
            case MIN, BOOL_AND -> AggregateFunction.COUNTED_MIN;
            case MAX, BOOL_OR -> AggregateFunction.COUNTED_MAX;
            case APPROX_COUNT_DISTINCT -> AggregateFunction.COUNTED_DISTINCT;
            case APPROX_PERCENTILE -> AggregateFunction.COUNTED_PERCENTILE;
            case SUM, AVG -> countsScales ? AggregateFunction.COUNTED_SUM : function;
            case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
                countsScales ? AggregateFunction.COUNTED_VARIANCE : function;
            default -> function;
        };
        return new AggregateCall(
                retractable.getId(), call.arguments(), false, call.filter(), call.type(), call.order());
    }

    /** Returns whether equal values of {@code key} can differ. */
    public static boolean isAmbiguous(Expression key) {
        // A cast from text is ambiguous: '1.0' and '1.00' become equal.
        return key.type().getRepresentation() != Representation.BYTES
                && !isFixedPoint(key.type())
                && !(key instanceof Expression.Cast cast
                        && isFixedPoint(cast.operand().type()));
    }

    private static boolean isFixedPoint(DataType type) {
        return type.getRepresentation() == Representation.LONG
                || (type.kind() == TypeKind.NUMERIC && !hasVariableScale(type));
    }

    private static boolean hasVariableScale(DataType type) {
        return type.equals(DataType.NUMERIC);
    }
}
