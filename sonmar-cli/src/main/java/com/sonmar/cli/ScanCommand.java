package com.sonmar.cli;

import com.sonmar.benchmark.DashboardBenchmark;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.scan.ScanBenchmark;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "scan",
        description =
                "Run uncached queries on each tier beside DuckDB. The figure is the ratio of rows per CPU second.")
final class ScanCommand extends BenchCommand.Workload {
    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Multiplies the history of the dashboards workload (default 0.05).")
    double scale = 0.05;

    @Option(names = "--tier", paramLabel = "TIER", description = "tail or archive (default: both).")
    ScanBenchmark.@Nullable Tier tier;

    @Option(names = "--samples", paramLabel = "N", description = "Timed samples of each query and engine (default 3).")
    int sampleCount = 3;

    @Override
    boolean runWorkload(Console console) {
        checkRange("--scale", scale, 0.001, 10);
        checkRange("--samples", sampleCount, 1, 100);
        Set<ScanBenchmark.Tier> tiers = tier == null ? Set.of(ScanBenchmark.Tier.values()) : Set.of(tier);
        return new ScanBenchmark(new ScanBenchmark.Options(scale, tiers, sampleCount, seed), console)
                .runWorkload(cluster.toOptions(DashboardBenchmark.SETTINGS));
    }
}
