package com.sonmar.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    @Test
    void onlyFailuresAtTheSameOffsetsAreAStall() {
        StallDetector detector = new StallDetector();
        long timeoutNanos = StallDetector.TIMEOUT.toNanos();
        assertThat(detector.recordFailure(Map.of(0, 5L), timeoutNanos)).isFalse();
        assertThat(detector.recordFailure(Map.of(0, 5L), 2 * timeoutNanos)).isFalse();
        assertThat(detector.recordFailure(Map.of(0, 5L), 3 * timeoutNanos)).isTrue();
        assertThat(detector.recordFailure(Map.of(0, 6L), 4 * timeoutNanos)).isFalse();
    }
}
