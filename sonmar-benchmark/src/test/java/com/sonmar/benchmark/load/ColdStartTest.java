package com.sonmar.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ColdStartTest {
    private static final long NO_QUERY = -1;

    @Test
    void settlesAfterTheLastPeriodAboveTheLimit() {
        ColdStart coldStart = createColdStart(Latencies.FAILURE, 20_000, 300_000, 90_000, 10_000);

        assertThat(coldStart.findSettlingSeconds(100)).hasValue(15);
        assertThat(coldStart.findSettlingSeconds(500)).hasValue(5);
        assertThat(coldStart.findSettlingSeconds(5)).isEmpty();
    }

    @Test
    void periodWithoutQueriesDoesNotCountAsSettled() {
        assertThat(createColdStart(1000, Latencies.FAILURE, NO_QUERY).findSettlingSeconds(100))
                .isEmpty();
    }

    private static ColdStart createColdStart(long... latenciesMicros) {
        Timeline timeline = new Timeline();
        for (int index = 0; index < latenciesMicros.length; index++) {
            if (latenciesMicros[index] != NO_QUERY) {
                timeline.getLatencies(index * Timeline.PERIOD_MICROS).recordLatency(latenciesMicros[index]);
            }
        }
        return ColdStart.fromTimeline(timeline, 0, latenciesMicros.length * Timeline.PERIOD_MICROS);
    }
}
