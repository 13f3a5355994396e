package com.sonmar.common.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.type.DataType;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DictionaryBuilderTest {
    private static final int ROW_COUNT = 5000;

    /** The values include the empty string, strings that differ only in trailing zero bytes, and strings of over 16 bytes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20, 1000, 4000})
    void encodesAWholeColumnAlsoWhenTheDictionaryOverflows(int distinctCount) {
        VectorBuilder plain = new VectorBuilder(DataType.TEXT, ROW_COUNT);
        new Random(distinctCount).ints(ROW_COUNT, 0, distinctCount).forEach(number -> {
            String suffix = number < 20 ? "" : Integer.toString(number / 20);
            byte[] value = ("\0".repeat(number % 20) + suffix).getBytes(StandardCharsets.UTF_8);
            plain.appendBytes(value, 0, value.length);
        });
        Vector expected = plain.build();

        VectorBuilder builder = VectorBuilder.createWithDictionary(DataType.TEXT, 0);
        builder.appendAll(expected);
        builder.appendAll(expected);

        Vector actual = builder.build();
        assertThat(actual.size()).isEqualTo(2 * ROW_COUNT);
        assertThat(actual).isInstanceOf(distinctCount <= 1000 ? DictionaryVector.class : BytesVector.class);
        for (int row = 0; row < actual.size(); row++) {
            assertThat(actual.getObject(row)).isEqualTo(expected.getObject(row % ROW_COUNT));
        }
    }
}
