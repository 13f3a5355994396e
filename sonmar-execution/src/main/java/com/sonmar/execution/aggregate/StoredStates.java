package com.sonmar.execution.aggregate;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The states that a summary stores for an aggregate, which serve both its plain form and that of a {@link RetractableAggregation}.
 * An extremum is stored plain, with the count of its values. A sum or a dispersion of decimals of any scale is stored counted.
 */
public final class StoredStates {
    private StoredStates() {}

    /** Returns the calls whose states determine that of {@code call}. */
    public static List<AggregateCall> listStoredCalls(AggregateCall call) {
        if (!isCountedExtremum(call)) {
            return List.of(countsScales(call) ? RetractableAggregation.makeRetractable(call) : call);
        }
        AggregateFunction plain = AggregateFunction.forCall(call) == AggregateFunction.COUNTED_MIN
                ? AggregateFunction.MIN
                : AggregateFunction.MAX;
        return List.of(
                new AggregateCall(plain.getId(), call.arguments(), false, call.filter(), call.type()),
                new AggregateCall(
                        AggregateFunction.COUNT.getId(), call.arguments(), false, call.filter(), DataType.BIGINT));
    }

    /** Returns what turns rows of the keys and the stored states of {@code aggregation} into its partial states. */
    public static UnaryOperator<Batch> createConversion(FragmentOutput.PartialAggregate aggregation) {
        if (aggregation.aggregates().stream().noneMatch(call -> isCountedExtremum(call) || countsScales(call))) {
            return UnaryOperator.identity();
        }
        return stored -> {
            int column = aggregation.groupKeys().size();
            List<Vector> states = new ArrayList<>(stored.columns().subList(0, column));
            for (AggregateCall call : aggregation.aggregates()) {
                int columnCount = listStoredCalls(call).stream()
                        .mapToInt(storedCall ->
                                StateRollup.getStateTypes(storedCall).size())
                        .sum();
                states.addAll(convertStates(
                        call, new Batch(stored.columns().subList(column, column + columnCount), stored.rowCount())));
                column += columnCount;
            }
            return new Batch(states, stored.rowCount());
        };
    }

    private static List<Vector> convertStates(AggregateCall call, Batch stored) {
        if (isCountedExtremum(call)) {
            return List.of(countExtremums(call, stored.getColumn(0), (LongVector) stored.getColumn(1)));
        }
        if (!countsScales(call)) {
            return stored.columns();
        }
        int[] rows = IntStream.range(0, stored.rowCount()).toArray();
        Accumulator counted = Accumulators.create(RetractableAggregation.makeRetractable(call));
        counted.setGroupCount(rows.length);
        counted.mergeStates(rows, stored, 0);
        return requireNonNull(counted.computeOriginalStates(rows));
    }

    /** Returns whether {@code call} is plain, and its retractable form counts the scales of its values. */
    private static boolean countsScales(AggregateCall call) {
        AggregateFunction retractable = AggregateFunction.forCall(RetractableAggregation.makeRetractable(call));
        return retractable != AggregateFunction.forCall(call)
                && (retractable == AggregateFunction.COUNTED_SUM || retractable == AggregateFunction.COUNTED_VARIANCE);
    }

    private static boolean isCountedExtremum(AggregateCall call) {
        AggregateFunction function = AggregateFunction.forCall(call);
        Representation representation = call.type().getRepresentation();
        return (function == AggregateFunction.COUNTED_MIN || function == AggregateFunction.COUNTED_MAX)
                && (representation == Representation.LONG || representation == Representation.DOUBLE)
                && call.type().kind() != TypeKind.BOOLEAN;
    }

    private static Vector countExtremums(AggregateCall call, Vector extremums, LongVector counts) {
        AggregateFunction function = AggregateFunction.forCall(call);
        long[] bits = LongExtremumAccumulator.toSortableLongs(extremums).values();
        VectorBuilder states = new VectorBuilder(DataType.BYTEA, counts.size());
        for (int row = 0; row < counts.size(); row++) {
            if (counts.values()[row] == 0) {
                states.appendNull();
            } else {
                CountedLongExtremum state = new CountedLongExtremum(call.type(), function);
                state.setExtremum(bits[row], counts.values()[row]);
                state.appendState(states);
            }
        }
        return states.build();
    }
}
