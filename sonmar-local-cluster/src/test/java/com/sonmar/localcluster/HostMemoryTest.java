package com.sonmar.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.memory.MemorySettings;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HostMemoryTest {
    private static final String HEAP_OPTION = "-XX:MaxRAMPercentage=";

    @Test
    void workerHeapAndOffHeapBudgetLeaveAFifthOfTheHostMemory() {
        double heapPercent = JvmOptions.createHostOptions(List.of(Role.WORKER), Role.WORKER).stream()
                .filter(option -> option.startsWith(HEAP_OPTION))
                .mapToDouble(option -> Double.parseDouble(option.substring(HEAP_OPTION.length())))
                .findFirst()
                .orElseThrow();
        double offHeapFraction = new Settings(Map.of()).get(MemorySettings.OFF_HEAP_FRACTION);

        assertThat(heapPercent * (1 + offHeapFraction)).isLessThanOrEqualTo(80);
    }
}
