package com.sonmar.cli;

import com.sonmar.benchmark.DashboardBenchmark;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.scan.TpchBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "tpch",
        description =
                "Run the 22 TPC-H queries beside DuckDB on the same Parquet files. The figure is the ratio of their times.")
final class TpchCommand extends BenchCommand.Workload {
    @Option(names = "--scale-factor", paramLabel = "N", description = "The TPC-H scale factor (default 1).")
    double scaleFactor = 1;

    @Option(names = "--samples", paramLabel = "N", description = "Timed samples of each query and engine (default 3).")
    int sampleCount = 3;

    @Override
    boolean runWorkload(Console console) {
        checkRange("--scale-factor", scaleFactor, 0.01, 1000);
        checkRange("--samples", sampleCount, 1, 100);
        return new TpchBenchmark(scaleFactor, sampleCount, console)
                .runWorkload(cluster.toOptions(DashboardBenchmark.SETTINGS));
    }
}
