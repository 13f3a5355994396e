package com.sonmar.benchmark.chaos.history;

import java.util.List;

/**
 * A query that succeeded on a fresh cut.
 *
 * @param lines the result, with commas between each row's values
 */
public record Read(Query query, Interval interval, String gateway, String token, List<String> lines, CutState cut) {
    @Override
    public String toString() {
        return "read (%s on %s at %s: %s)".formatted(interval, gateway, token, query.toSql());
    }
}
