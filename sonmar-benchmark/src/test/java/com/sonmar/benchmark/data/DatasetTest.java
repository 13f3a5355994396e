package com.sonmar.benchmark.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DatasetTest {
    private static final long NOW = Micros.fromInstant(Instant.parse("2027-01-06T17:00:00Z"));
    private static final int CHANGE_COUNT = 100_000;

    private final Dataset dataset = new Dataset(1, Dataset.Size.FULL, NOW, 12);

    @Test
    void bothPeakHoursOfEveryHolidayAreFull() {
        List<RowChunk> history = dataset.listHistory(Table.EVENTS);

        assertThat(dataset.getHolidays()).hasSize(81).allSatisfy(holiday -> {
            for (int hour : List.of(12, 13)) {
                assertThat(history.stream()
                                .filter(chunk -> chunk.minTimeMicros() >= holiday.getHourStart(hour)
                                        && chunk.maxTimeMicros() < holiday.getHourStart(hour + 1))
                                .mapToLong(RowChunk::rowCount)
                                .sum())
                        .isEqualTo(5_000_000);
            }
        });
    }

    @Test
    void denseHistoryHasTheLiveRate() {
        Dataset.Size size = new Dataset.Size(1, 0, 1, 1000).withDensePeakHours();
        Dataset dense = new Dataset(1, size, NOW, 12).withDenseDay(0);

        assertThat(dense.listHistory(Table.EVENTS).stream()
                        .mapToLong(RowChunk::rowCount)
                        .sum())
                .isEqualTo(900L * 3600 * (2 * 81 + 26));
        assertThat(dense.listHistory(Table.EVENTS).getLast().maxTimeMicros())
                .isBetween(dense.getHistoryEnd() - Micros.SECOND, dense.getHistoryEnd());
    }

    @Test
    void onePercentOfEventsAreLateAndStoresAreSkewed() {
        Rows rows = new Rows(Table.EVENTS, CHANGE_COUNT);
        IntStream.range(0, CHANGE_COUNT)
                .forEach(index -> dataset.getEventStream().appendChange(rows, index));
        Map<Long, Long> countsByStore = Arrays.stream(rows.getColumn(Field.STORE_ID))
                .boxed()
                .collect(Collectors.groupingBy(id -> id, Collectors.counting()));

        assertThat(Arrays.stream(rows.getColumn(Field.EVENT_TIME))
                        .filter(time -> time < dataset.getStartMicros())
                        .count())
                .isBetween(850L, 1150L);
        assertThat(Collections.max(countsByStore.values())).isBetween(8000L, 10_000L);
        assertThat(countsByStore.keySet()).hasSizeGreaterThan(1950).allMatch(id -> id >= 1 && id <= Retail.STORE_COUNT);
    }

    @Test
    void orderChangesReplaceAndDeleteImportedKeys() {
        OrderStream orders = dataset.getOrderStream();
        Map<Boolean, Long> countsByDelete = LongStream.range(0, CHANGE_COUNT)
                .filter(index -> orders.getKey(index) < orders.historyCount())
                .boxed()
                .collect(Collectors.partitioningBy(orders::isDelete, Collectors.counting()));

        assertThat(countsByDelete.get(true)).isBetween(850L, 1150L);
        assertThat(countsByDelete.get(false)).isBetween(8500L, 9500L);
    }
}
