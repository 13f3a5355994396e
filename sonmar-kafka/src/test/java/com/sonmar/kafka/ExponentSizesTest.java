package com.sonmar.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExponentSizesTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{\"a\": [1e131000, -2.5E+300, \"1e-16383\"]} | 147683",
                "{\"id\": \"550e8400-e29b-41d4-a716-446655440000\", \"digest\": \"9f3e1234\", \"größe\": 1} | 0",
                "1e12345678 | 0",
                "1e- | 0"
            })
    void sumsOnlyTheExponentsOfNumbers(String text, long expectedSum) {
        assertThat(ExponentSizes.sumExponents(text.getBytes(StandardCharsets.UTF_8)))
                .isEqualTo(expectedSum);
    }
}
