package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Dataset;
import java.util.function.Supplier;

/** A load whose measured interval has begun. Each of {@code sources} draws the same dashboards as those of {@code dashboards}. */
public record RunningLoad(
        MeasuredInterval interval,
        Dataset dataset,
        QueryClient client,
        DashboardLoad dashboards,
        Supplier<DashboardSource> sources) {}
