package com.sonmar.benchmark.model;

import java.util.List;

/** The number of answers that were checked, and a description of each wrong one. */
public record CheckResult(int checkedCount, List<String> problems) {
    public static final CheckResult EMPTY = new CheckResult(0, List.of());

    public static String describeProblem(String difference, String cutToken, String sql) {
        return "%s%nat cut %s of:%n%s".formatted(difference, cutToken, sql);
    }
}
