package com.sonmar.objectstore;

import com.sonmar.common.settings.Settings;
import java.time.Duration;
import java.util.Map;

/** The values of {@link ObjectStoreSettings#LATENCY} and {@link ObjectStoreSettings#FAILURE_RATE}. */
public record Faults(Duration latency, double failureRate) {
    static Faults fromSettings(Settings settings) {
        return new Faults(settings.get(ObjectStoreSettings.LATENCY), settings.get(ObjectStoreSettings.FAILURE_RATE));
    }

    Map<String, String> toSettingValues() {
        return Map.of(
                ObjectStoreSettings.LATENCY.key(),
                latency.toMillis() + "ms",
                ObjectStoreSettings.FAILURE_RATE.key(),
                Double.toString(failureRate));
    }
}
