package com.sonmar.cli;

import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.metadata.MetadataBenchmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "metadata",
        description =
                "Plan, commit, compact and expire over six years of synthetic manifests. The figures are latencies.")
final class MetadataCommand extends BenchCommand.Workload {
    @Option(names = "--files", paramLabel = "N", description = "Data files in the history (default 8M).")
    int fileCount = 8_000_000;

    @Option(names = "--commits", paramLabel = "N", description = "Tiering and compaction commits (default 10000).")
    int commitCount = 10_000;

    @Option(
            names = "--changed-files",
            paramLabel = "N",
            description = "Random history files that each round deletes from (default 8).")
    int changedFileCount = 8;

    @Override
    boolean runWorkload(Console console) {
        checkRange("--files", fileCount, 1, 100_000_000);
        checkRange("--commits", commitCount, 20, 1_000_000);
        checkRange("--changed-files", changedFileCount, 0, 10_000);
        return new MetadataBenchmark(
                        new MetadataBenchmark.Options(fileCount, commitCount, changedFileCount, seed), console)
                .runWorkload(cluster.toOptions(MetadataBenchmark.SETTINGS));
    }
}
