package com.sonmar.benchmark.target;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the seconds of a measured interval in which one process stalled longest, from samples of a counter. Thread-safe. */
final class StallTimes {
    private static final int REPORTED_COUNT = 4;

    private final Map<Long, Double> totalSecondsByPid = new HashMap<>();
    private final List<Stall> stalls = new ArrayList<>();

    private record Stall(long endSecond, double seconds) {}

    /** {@code totalSeconds} is the process's counter at {@code second} of the interval. */
    synchronized void recordSample(long pid, long second, double totalSeconds) {
        if (totalSecondsByPid.put(pid, totalSeconds) instanceof Double previousSeconds
                && totalSeconds > previousSeconds) {
            stalls.add(new Stall(second, totalSeconds - previousSeconds));
        }
    }

    /** Returns a list such as {@code 31@12 20@3}: milliseconds, and the second by which they had passed. */
    synchronized String formatLongest() {
        return stalls.isEmpty()
                ? "none"
                : stalls.stream()
                        .sorted(Comparator.comparingDouble(Stall::seconds).reversed())
                        .limit(REPORTED_COUNT)
                        .map(stall -> String.format(Locale.ROOT, "%.0f@%d", stall.seconds * 1e3, stall.endSecond))
                        .collect(Collectors.joining(" "));
    }
}
