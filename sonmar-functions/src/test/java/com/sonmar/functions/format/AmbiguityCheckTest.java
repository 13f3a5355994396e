package com.sonmar.functions.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.type.DataType;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AmbiguityCheckTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -1h30m0s              | true
            -2m0.5s               | true
            -1 02:03:04           | true
            -1-2 3 4:05:06        | true
            -1 day 2 hours        | true
            @ -1 hour 30 mins     | true
            -1h0m0s               | false
            -1.5s                 | false
            -02:03:04.5           | false
            -1-2                  | false
            -1 days +23:00:00     | false
            -1 day, 23:00:00      | false
            -1 years -2 mons      | false
            -P1DT2H3M4S           | false
            1h30m                 | false
            """)
    void findsAnIntervalWhoseOnlySignLeadsSeveralFields(String text, boolean isAmbiguous) {
        assertThat(hasProblem(DataType.INTERVAL, text)).isEqualTo(isAmbiguous);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {2024-03-04,03/04/2024} | true
            {2024-03-04,NULL}       | false
            """)
    void checksEachElementOfAnArray(String text, boolean isAmbiguous) {
        assertThat(hasProblem(DataType.ofArray(DataType.DATE), text)).isEqualTo(isAmbiguous);
    }

    private static boolean hasProblem(DataType type, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return new AmbiguityCheck("UTC").findProblem(type, bytes, 0, bytes.length) != null;
    }
}
