package com.sonmar.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.benchmark.model.Answer;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedValuesTest {
    @Test
    void waitOutlastsAFailedQuery() throws IOException {
        AtomicInteger queryCount = new AtomicInteger();
        SharedValues values = new SharedValues(_ -> {
            if (queryCount.getAndIncrement() == 0) {
                throw SqlState.QUERY_CANCELED.toException("the query timed out");
            }
            return new Answer(List.of(List.of("7")));
        });

        assertThat(values.waitForValue("report", Integer.class, Duration.ofMinutes(1)))
                .isEqualTo(7);
    }
}
