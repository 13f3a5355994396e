package com.sonmar.node;

import com.sonmar.common.metrics.RefreshStage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A histogram for each {@link RefreshStage} that this process has run. */
final class RefreshStageMetrics implements MeterBinder {
    private static final Duration[] BUCKET_BOUNDS = IntStream.range(0, 17)
            .mapToObj(exponent -> Duration.ofNanos(125_000L << exponent))
            .toArray(Duration[]::new);

    @Override
    public void bindTo(MeterRegistry registry) {
        Map<RefreshStage, Timer> timers = new ConcurrentHashMap<>();
        RefreshStage.setListener((stage, nanos) ->
                timers.computeIfAbsent(stage, _ -> createTimer(stage, registry)).record(nanos, TimeUnit.NANOSECONDS));
    }

    private static Timer createTimer(RefreshStage stage, MeterRegistry registry) {
        return Timer.builder("sonmar.refresh.stage")
                .tag("stage", stage.name().toLowerCase(Locale.ROOT))
                .serviceLevelObjectives(BUCKET_BOUNDS)
                .register(registry);
    }
}
