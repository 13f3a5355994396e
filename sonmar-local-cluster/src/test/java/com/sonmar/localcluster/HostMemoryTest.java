package com.sonmar.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.memory.MemorySettings;
import com.sonmar.metadata.Role;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostMemoryTest {
    private static final String HEAP_OPTION = "-XX:MaxRAMPercentage=";

    @Test
    void workerHeapAndOffHeapBudgetLeaveAFifthOfTheHostMemory(@TempDir Path directory) throws Exception {
        new Deployment(
                        List.of("db1 east metadata*3 log*3 gateway tiering object-store", "db2 east worker"),
                        5433,
                        Map.of())
                .writeFiles(directory, Path.of("/data"));
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(directory.resolve("db2/worker-1.db2.properties"))) {
            properties.load(reader);
        }
        double heapPercent = Files.readAllLines(directory.resolve("db2/worker-1.db2.jvm-options")).stream()
                .filter(option -> option.startsWith(HEAP_OPTION))
                .mapToDouble(option -> Double.parseDouble(option.substring(HEAP_OPTION.length())))
                .findFirst()
                .orElseThrow();
        double offHeapFraction = Double.parseDouble(properties.getProperty(MemorySettings.OFF_HEAP_FRACTION.key()));

        assertThat(heapPercent * (1 + offHeapFraction)).isLessThanOrEqualTo(80);
    }

    @Test
    void logNodeStartsWithItsWholeHeapAndABoundedYoungGeneration() {
        assertThat(JvmOptions.createHostOptions(List.of(Role.LOG), Role.LOG))
                .contains(
                        "-XX:MaxRAMPercentage=55.000",
                        "-XX:InitialRAMPercentage=55.000",
                        "-XX:MaxHeapFreeRatio=100",
                        "-XX:MaxNewSize=512m");
    }
}
