package com.sonmar.benchmark.chaos.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query that was run again at its token.
 *
 * @param lines the result, or null if the cut had expired
 */
public record Rerun(
        Read original,
        Interval interval,
        String gateway,
        boolean isCacheEnabled,
        @Nullable List<String> lines) {
    @Override
    public String toString() {
        return "rerun (%s on %s, cache %s) of %s".formatted(interval, gateway, isCacheEnabled ? "on" : "off", original);
    }
}
