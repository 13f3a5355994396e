package com.sonmar.execution.aggregate;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;

/** Chooses the accumulator of an aggregate call. */
final class Accumulators {
    private Accumulators() {}

    static Accumulator create(AggregateCall call) {
        AggregateFunction function = AggregateFunction.forCall(call);
        Value nullResult = Value.ofNull(call.type());
        return switch (function) {
            case COUNT -> new CountAccumulator();
            case MIN, MAX -> createExtremum(call.type(), function);
            case COUNTED_MIN, COUNTED_MAX -> createCountedExtremum(call.type(), function);
            case COUNTED_SUM -> new CountedScaleAccumulator(new DecimalSumAccumulator(function));
            case COUNTED_VARIANCE ->
                new CountedScaleAccumulator(new GroupStateAccumulator(() -> new DecimalMoments(function), nullResult));
            case COUNTED_DISTINCT ->
                new GroupStateAccumulator(CountedHyperLogLog::new, Value.ofBigint(0))
                        .setInputConversion(HyperLogLog::hashValues);
            case COUNTED_PERCENTILE -> {
                Double fraction = Percentiles.getFraction(call);
                yield new GroupStateAccumulator(() -> new CountedQuantileSketch(fraction), nullResult)
                        .setInputConversion(QuantileSketch::convertValues);
            }
            case TOP_ROWS -> {
                TopRows topRows = TopRows.fromCall(call);
                yield new GroupStateAccumulator(() -> new CountedTopRows(topRows), nullResult);
            }
            case BOOL_AND -> createExtremum(call.type(), AggregateFunction.MIN);
            case BOOL_OR -> createExtremum(call.type(), AggregateFunction.MAX);
            case SUM, AVG, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
                createMoments(function, call.arguments().getFirst().type(), nullResult);
            case APPROX_COUNT_DISTINCT ->
                new GroupStateAccumulator(HyperLogLog::new, Value.ofBigint(0))
                        .setInputConversion(HyperLogLog::hashValues);
            case APPROX_PERCENTILE -> {
                Double fraction = Percentiles.getFraction(call);
                yield new GroupStateAccumulator(() -> new QuantileSketch(fraction), nullResult)
                        .setInputConversion(QuantileSketch::convertValues);
            }
            case PERCENTILE_CONT, PERCENTILE_DISC ->
                throw new IllegalArgumentException(call.function() + " has no partial state");
        };
    }

    static Accumulator createExtremum(DataType type, AggregateFunction function) {
        return switch (type.getRepresentation()) {
            case LONG, DOUBLE -> new LongExtremumAccumulator(type, function);
            case BYTES, OBJECT -> new BoxedExtremumAccumulator(type, function);
        };
    }

    static Accumulator createCountedExtremum(DataType type, AggregateFunction function) {
        return switch (type.getRepresentation()) {
            case LONG, DOUBLE ->
                new GroupStateAccumulator(() -> new CountedLongExtremum(type, function), Value.ofNull(type), type)
                        .setInputConversion(LongExtremumAccumulator::toSortableLongs);
            case BYTES, OBJECT ->
                new GroupStateAccumulator(() -> new CountedBoxedExtremum(type, function), Value.ofNull(type), type);
        };
    }

    private static Accumulator createMoments(AggregateFunction function, DataType valueType, Value nullResult) {
        Representation representation = valueType.getRepresentation();
        if (representation == Representation.LONG && !function.isDispersion()) {
            return new LongSumAccumulator(function, valueType.scale(), nullResult.type());
        }
        if (representation != Representation.OBJECT) {
            return new GroupStateAccumulator(() -> new BinaryMoments(function, valueType), nullResult);
        }
        if (valueType.kind() == TypeKind.NUMERIC && !function.isDispersion()) {
            return new DecimalSumAccumulator(function);
        }
        return new GroupStateAccumulator(
                () -> valueType.kind() == TypeKind.INTERVAL ? new IntervalSum(function) : new DecimalMoments(function),
                nullResult);
    }
}
