package com.sonmar.functions.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import java.math.BigDecimal;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrayLimitTest {
    private static final DataType NUMBERS = DataType.ofArray(DataType.NUMERIC);

    private final TextFormat format = new TextFormat("UTC");

    @ParameterizedTest
    @ValueSource(strings = {"1e-16383", "0e-16383", "1e16383"})
    void refusesExponentsThatStandForMoreThanARow(String element) {
        assertThat(format.format(parseArray(element, 500))).hasSizeGreaterThan(8_000_000);

        assertThatThrownBy(() -> parseArray(element, 600))
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        e -> assertThat(e.getState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    }

    @Test
    void sizeOfAnArrayCoversItsText() {
        Value array = parseArray("1e-16383", 10);

        assertThat(ObjectVector.estimateSize(array.object())).isGreaterThanOrEqualTo(10 * 16_383);
    }

    @Test
    void refusesToFormatAStoredArrayWhoseTextExceedsTheHeap() {
        Value array = new Value(NUMBERS, Collections.nCopies(131_000, new BigDecimal("1e-16383")));

        assertThatThrownBy(() -> format.format(array))
                .isInstanceOfSatisfying(
                        SonmarException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.OUT_OF_MEMORY));
    }

    private Value parseArray(String element, int count) {
        return format.parse(NUMBERS, "{" + String.join(",", Collections.nCopies(count, element)) + "}");
    }
}
