package com.sonmar.execution.aggregate;

import com.sonmar.execution.plan.AggregateCall;
import java.util.ArrayList;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.FragmentOutput;
import java.util.List;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import java.util.function.UnaryOperator;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
/** Turns a plain minimum or maximum, with the count of its values, into the counted state of a {@link RetractableAggregation}. */
public final class PlainExtremums {
    private PlainExtremums() {}

    /** Returns the plain extremum and the count that stand for {@code call}, or else {@code call} itself. */
    public static List<AggregateCall> replaceCall(AggregateCall call) {
        if (!isReplaced(call)) {
            return List.of(call);
        }
        AggregateFunction plain =
                AggregateFunction.forCall(call) == AggregateFunction.COUNTED_MIN ? AggregateFunction.MIN : AggregateFunction.MAX;
        return List.of(
                new AggregateCall(plain.getId(), call.arguments(), false, call.filter(), call.type()),
                new AggregateCall(AggregateFunction.COUNT.getId(), call.arguments(), false, call.filter(), DataType.BIGINT));
    }

    /** Returns what turns the partial states of the replacements of {@code aggregation} into its own. */
    public static UnaryOperator<Batch> createConversion(FragmentOutput.PartialAggregate aggregation) {
        if (aggregation.aggregates().stream().noneMatch(PlainExtremums::isReplaced)) {
            return UnaryOperator.identity();
        }
        return states -> {
            List<Vector> columns = new ArrayList<>(states.columns());
            int column = aggregation.groupKeys().size();
            for (AggregateCall call : aggregation.aggregates()) {
                if (isReplaced(call)) {
                    columns.set(column, countExtremums(call, columns.get(column), (LongVector) columns.remove(column + 1)));
                }
                column += StateRollup.getStateTypes(call).size();
            }
            return new Batch(columns, states.rowCount());
        };
    }

    private static boolean isReplaced(AggregateCall call) {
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
