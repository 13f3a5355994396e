package com.sonmar.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TemporarySchemaCleanerTest {
    private final Map<String, Long> absenceStartNanos = new HashMap<>();

    @Test
    void findsSchemasWhoseGatewayIsAbsentWithoutInterruption() {
        assertThat(findOrphans(0, 1)).isEmpty();
        assertThat(findOrphans(9, 1, 17)).isEmpty();
        assertThat(findOrphans(10, 1)).isEmpty();
        assertThat(findOrphans(20, 1)).containsExactly("pg_temp_11_1");
    }

    private List<String> findOrphans(int minute, long... liveIncarnations) {
        return TemporarySchemaCleaner.findOrphans(
                List.of("pg_temp_1_1", "pg_temp_11_1"),
                Arrays.stream(liveIncarnations)
                        .mapToObj(TemporarySchemas::toNamePrefix)
                        .toList(),
                absenceStartNanos,
                Duration.ofMinutes(minute).toNanos());
    }

    @Test
    void dropsManySchemasInOneStatement() {
        List<String> names =
                IntStream.range(0, 66).mapToObj(index -> "s" + index).toList();

        assertThat(TemporarySchemaCleaner.createDropStatements(names))
                .hasSize(2)
                .endsWith("DROP SCHEMA IF EXISTS s64, s65 CASCADE");
    }
}
