package com.sonmar.coordinator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class UserLimitsTest {
    private final UserLimits limits = new UserLimits(new Settings(Map.of(
            "query.user-max-scan-size", "10KiB, etl=0",
            "query.user-max-large-queries", "1, etl=0",
            "query.large-size", "1KiB",
            "query.user-queue-timeout", "10ms")));

    @Test
    void scanLimitAppliesToTheSumOfAQuerysScans() {
        try (UserLimits.Usage usage = limits.new Usage("alice", false)) {
            usage.addScannedBytes(10_240);

            assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, usage, 1);
        }
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "etl")
    void exemptUserHasNoLimit(String userName) {
        try (UserLimits.Usage first = limits.new Usage(userName, false);
                UserLimits.Usage second = limits.new Usage(userName, false)) {
            first.addScannedBytes(1L << 40);

            assertThatCode(() -> second.addScannedBytes(1L << 40)).doesNotThrowAnyException();
        }
    }

    @Test
    void onlyLargeQueriesOfTheSameUserWaitForEachOther() {
        UserLimits.Usage first = limits.new Usage("alice", false);
        first.addScannedBytes(2000);
        try (UserLimits.Usage second = limits.new Usage("alice", false);
                UserLimits.Usage other = limits.new Usage("bob", false)) {
            other.addScannedBytes(2000);
            second.addScannedBytes(1024);
            assertFails(SqlState.INSUFFICIENT_RESOURCES, second, 1);

            first.close();
            first.close();

            second.addScannedBytes(1);
            assertFails(SqlState.INSUFFICIENT_RESOURCES, limits.new Usage("alice", false), 2000);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"alice=2|before alice=2", "1, alice|USER=LIMIT", "1, alice=2, alice=3|alice has two limits"})
    void refusesAMalformedLimit(String text, String expectedMessage) {
        assertThatThrownBy(() -> PerUserLimit.parse(text, Long::valueOf)).hasMessageContaining(expectedMessage);
    }

    private static void assertFails(SqlState expectedState, UserLimits.Usage usage, long byteCount) {
        assertThatThrownBy(() -> usage.addScannedBytes(byteCount)).hasFieldOrPropertyWithValue("state", expectedState);
    }
}
