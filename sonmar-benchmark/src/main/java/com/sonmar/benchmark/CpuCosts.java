package com.sonmar.benchmark;

import com.sonmar.benchmark.load.Console;
import java.util.Map;

/**
 * Each role's CPU time for an event, from an interval without queries.
 *
 * @param coreCounts the cores that each role used in that interval
 */
record CpuCosts(Map<String, Double> coreCounts, double eventsPerSecond) {
    void printEventCosts(Console console) {
        console.printLine("%n%-16s %13s", "CPU time", "ns per event");
        coreCounts.forEach(
                (role, coreCount) -> console.printLine("%-16s %,13.0f", role, 1e9 * coreCount / eventsPerSecond));
    }

    /** Also prints the time for a query: what a role used beyond its events' time, in an interval with queries. */
    void printQueryCosts(Map<String, Double> loadedCoreCounts, double queriesPerSecond, Console console) {
        console.printLine("%n%-16s %13s %13s", "CPU time", "ns per event", "us per query");
        loadedCoreCounts.forEach((role, loadedCoreCount) -> {
            double coreCount = coreCounts.getOrDefault(role, 0.0);
            console.printLine(
                    "%-16s %,13.0f %,13.0f",
                    role, 1e9 * coreCount / eventsPerSecond, 1e6 * (loadedCoreCount - coreCount) / queriesPerSecond);
        });
    }
}
