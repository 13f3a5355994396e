package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;

class SegmentBudgetTest {
    @Test
    void changesOfManyTablesShareAPartOfTheBudget() {
        SegmentBudget budget = new SegmentBudget(1000, 0, _ -> 0, _ -> 0);
        assertThat(budget.computeChangeLimitBytes(Collections.nCopies(9, 120L))).isEqualTo(40);
        assertThat(budget.computeChangeLimitBytes(Collections.nCopies(9, 1L))).isEqualTo(120);
    }
}
