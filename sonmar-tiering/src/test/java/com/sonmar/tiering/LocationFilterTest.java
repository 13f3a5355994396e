package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LocationFilterTest {
    @Test
    void staysSelectiveFarBeyondItsExpectedCount() {
        LocationFilter filter = new LocationFilter(100);
        IntStream.range(0, 10_000).forEach(index -> filter.addLocation("cells-" + index));

        assertThat(IntStream.range(0, 20_000)
                        .filter(index -> filter.mayContain("cells-" + index))
                        .toArray())
                .isEqualTo(IntStream.range(0, 10_000).toArray());
    }
}
