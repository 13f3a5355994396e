package com.sonmar.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SummaryAdvisorTest {
    @ParameterizedTest
    @CsvSource({
        "20000000, 0, 20000000",
        "20000000, 6000000, 60000000",
        "20000000, 540000000, 500000000",
        "2000000000, 540000000, 2000000000"
    })
    void thresholdRisesWithTheIngestRateUpToItsLimit(long minRowCount, long recentRowCount, long expectedRowCount) {
        assertThat(SummaryAdvisor.computeThreshold(minRowCount, recentRowCount)).isEqualTo(expectedRowCount);
    }
}
