package com.sonmar.tiering.summary;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.AggregateResolver;
import com.sonmar.execution.aggregate.StateRollup;
import com.sonmar.execution.aggregate.StoredStates;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.Expression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Cell files outlive a release, so a state may change only together with {@link SummaryIndex#STATE_VERSION}. */
class StoredStateTest {
    private static final Map<DataType, List<Object>> VALUES = ImmutableMap.of(
            DataType.INTEGER, List.of(7L, -2L),
            DataType.BIGINT, List.of(Long.MAX_VALUE, Long.MAX_VALUE - 1),
            DataType.DOUBLE, List.of(0.1, -1e100),
            DataType.NUMERIC, List.of(new BigDecimal("1.50"), new BigDecimal("1e30").setScale(0)));

    @Test
    void statesHaveTheEncodingOfTheirVersion() {
        List<String> states = new ArrayList<>();
        VALUES.forEach((type, values) -> List.of("count", "sum", "min", "max", "var_samp")
                .forEach(function -> states.add(formatState(function, type, values))));
        assertThat(SummaryIndex.STATE_VERSION + "\n" + String.join("\n", states) + "\n")
                .isEqualTo("""
                3
                count(integer): bigint 2
                sum(integer): bigint 2, bigint 5, bigint 0
                min(integer): integer -2
                max(integer): integer 7
                var_samp(integer): bytea 80 bytes with CRC-32 6bb80eba
                count(bigint): bigint 2
                sum(bigint): bigint 2, bigint -3, bigint 1
                min(bigint): bigint 9223372036854775806
                max(bigint): bigint 9223372036854775807
                var_samp(bigint): bytea 96 bytes with CRC-32 2ed6ba5d
                count(double precision): bigint 2
                sum(double precision): bytea 136 bytes with CRC-32 c02cc90f
                min(double precision): double precision -1.0E100
                max(double precision): double precision 0.1
                var_samp(double precision): bytea 344 bytes with CRC-32 9a8f0237
                count(numeric): bigint 2
                sum(numeric): bigint 2, numeric 1000000000000000000000000000001.50, bytea 6 bytes with CRC-32 4c4f94d2
                min(numeric): numeric 1.50
                max(numeric): numeric 1000000000000000000000000000000
                var_samp(numeric): bytea 65 bytes with CRC-32 5d03ad50, bytea 6 bytes with CRC-32 4c4f94d2
                """);
    }

    private static String formatState(String function, DataType type, List<Object> values) {
        AggregateCall call = StoredStates.listStoredCalls(new AggregateCall(
                        function,
                        List.of(new Expression.ColumnReference(0, type)),
                        false,
                        null,
                        AggregateResolver.resolve(function, List.of(type)).resultType()))
                .getFirst();
        VectorBuilder builder = new VectorBuilder(type, values.size());
        values.forEach(builder::appendObject);
        Batch states = new StateRollup(List.of(), List.of(call), BitSet.valueOf(new long[] {1}))
                .computeStates(Batch.of(builder.build()));
        return Streams.zip(
                        StateRollup.getStateTypes(call).stream(),
                        states.columns().stream(),
                        (stateType, column) -> stateType + " "
                                + (column.getObject(0) instanceof ByteString bytes
                                        ? "%d bytes with CRC-32 %08x"
                                                .formatted(
                                                        bytes.bytes().length,
                                                        Hashing.crc32()
                                                                .hashBytes(bytes.bytes())
                                                                .asInt())
                                        : column.getObject(0)))
                .collect(Collectors.joining(", ", function + "(" + type + "): ", ""));
    }
}
