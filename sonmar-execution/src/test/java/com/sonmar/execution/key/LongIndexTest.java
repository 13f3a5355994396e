package com.sonmar.execution.key;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.LongVector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongIndexTest {
    /** The range of the keys widens with each batch, so the index changes between its layouts. */
    @ParameterizedTest
    @CsvSource({"7, 3, 1000000007", "300, 1000, 1", "300, 20, 4096", "3000, 40000, 1", "3000, 3000, 1000000007"})
    void assignsIdsInOrderOfFirstAppearance(int maxRowCount, int rangeGrowth, long stride) {
        Random random = new Random(1);
        LongIndex index = new LongIndex();
        Map<Optional<Object>, Integer> expectedIds = new LinkedHashMap<>();
        for (int batch = 1; batch <= 100; batch++) {
            int rowCount = 1 + random.nextInt(maxRowCount);
            long[] values = random.longs(rowCount, -1, (long) batch * rangeGrowth)
                    .map(key -> key * stride)
                    .toArray();
            boolean[] nulls = new boolean[rowCount];
            nulls[rowCount - 1] = true;
            LongVector keys = new LongVector(values, batch % 9 == 0 ? nulls : null, rowCount);
            List<Optional<Object>> rows = IntStream.range(0, rowCount)
                    .mapToObj(row -> Optional.ofNullable(keys.getObject(row)))
                    .toList();
            int[] ids = new int[rowCount];

            index.findAll(keys, ids);
            assertThat(ids)
                    .isEqualTo(rows.stream()
                            .mapToInt(key -> expectedIds.getOrDefault(key, KeyIndex.ABSENT))
                            .toArray());
            index.addAll(keys, ids);
            assertThat(ids)
                    .isEqualTo(rows.stream()
                            .mapToInt(key -> expectedIds.computeIfAbsent(key, _ -> expectedIds.size()))
                            .toArray());
        }
        assertThat(index.getKeys())
                .isEqualTo(expectedIds.keySet().stream()
                        .mapToLong(key -> (Long) key.orElse(0L))
                        .toArray());
    }
}
