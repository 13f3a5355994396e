package com.sonmar.objectstore;

import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the object-store role. */
public final class ObjectStoreSettings {
    public static final Setting<Duration> LATENCY = Setting.ofDuration(
            "object-store.latency",
            "0",
            "Median delay added to each request; 1% of the requests take 3 to 10 times as long.");
    public static final Setting<Double> FAILURE_RATE = Setting.ofFraction(
            "object-store.failure-rate",
            0,
            "Fraction of the requests that fail: half with an error, half with a lost reply.");
    public static final List<Setting<?>> ALL = List.of(LATENCY, FAILURE_RATE);

    private ObjectStoreSettings() {}
}
