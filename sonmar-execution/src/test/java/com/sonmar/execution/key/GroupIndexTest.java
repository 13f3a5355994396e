package com.sonmar.execution.key;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.TestPlans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupIndexTest {
    @Test
    void assignsIdsInOrderOfFirstAppearanceForEveryKeyDistribution() {
        Random random = new Random(1);
        List<LongSupplier> distributions = List.of(
                () -> random.nextInt(-50, 50),
                () -> random.nextInt(200_000),
                () -> random.nextInt(100_000) * 60_000_000L,
                () -> Long.MAX_VALUE - random.nextInt(20),
                () -> Long.MAX_VALUE + random.nextInt(-5, 5));
        for (LongSupplier distribution : distributions) {
            GroupIndex index = new GroupIndex(List.of(DataType.BIGINT, DataType.TEXT));
            Map<List<Object>, Integer> expectedIds = new HashMap<>();
            for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
                List<List<Object>> rows = Stream.generate(() -> List.<Object>of(
                                distribution.getAsLong(), ByteString.ofUtf8("channel " + random.nextInt(40))))
                        .limit(5000)
                        .toList();
                Batch keys = TestPlans.toBatch(List.of(DataType.BIGINT, DataType.TEXT), rows);
                int[] knownIds = rows.stream()
                        .mapToInt(row -> expectedIds.getOrDefault(row, GroupIndex.ABSENT))
                        .toArray();
                assertThat(index.findAll(keys)).isEqualTo(knownIds);
                int[] ids = new int[rows.size()];
                index.addAll(keys, ids);
                assertThat(ids)
                        .isEqualTo(rows.stream()
                                .mapToInt(row -> expectedIds.computeIfAbsent(row, _ -> expectedIds.size()))
                                .toArray());
            }
        }
    }
}
