package com.sonmar.logserver.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConflictWindowTest {
    private final ConflictWindow window = new ConflictWindow(10, 100);

    @Test
    void reportsOnlyLaterChangesOfTheSameKeyAndTable() {
        window.addChange(10, 1, new long[] {5, -7});

        assertThat(window.hasConflict(1, new long[] {9, -7}, 10)).isTrue();
        assertThat(window.hasConflict(1, new long[] {9, -7}, 11)).isFalse();
        assertThat(window.hasConflict(2, new long[] {9, -7}, 10)).isFalse();
        assertThat(window.hasConflict(1, new long[] {9}, 10)).isFalse();
    }

    @Test
    void reportsAConflictForPositionsThatItDoesNotCover() {
        assertThat(window.hasConflict(1, new long[] {9}, 9)).isTrue();

        window.addChange(10, 1, new long[60]);
        window.addChange(11, 1, new long[60]);
        assertThat(window.hasConflict(1, new long[] {9}, 10)).isTrue();
        assertThat(window.hasConflict(1, new long[] {9}, 11)).isFalse();
    }
}
