package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CollectionTriggerTest {
    @Test
    void collectsAfterGrowthByHalfOfTheSmallestSizeSinceTheLastCollection() {
        AtomicLong sizeMib = new AtomicLong();
        List<Long> collectedSizesMib = new ArrayList<>();
        CollectionTrigger trigger =
                new CollectionTrigger(() -> sizeMib.get() << 20, () -> collectedSizesMib.add(sizeMib.get()));

        for (long size : new long[] {200, 300, 500, 4000, 4100, 2000, 2900, 3100, 4600}) {
            sizeMib.set(size);
            trigger.collectIfGrown();
        }

        assertThat(collectedSizesMib).containsExactly(300L, 4000L, 3100L);
    }
}
