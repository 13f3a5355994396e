package com.sonmar.cli;

import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.metadata.TablesBenchmark;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "tables",
        description =
                "Add many mostly idle tables beside a busy one. The figures are what they cost it, and their tiering lag.")
final class TablesCommand extends BenchCommand.Workload {
    @Option(names = "--tables", paramLabel = "N", description = "Mostly idle tables (default 2000).")
    int tableCount = 2000;

    @Option(names = "--rate", paramLabel = "N", description = "Rows a second into the busy table (default 50000).")
    int rowsPerSecond = 50_000;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "Each measured interval, and the warm-up before it (default 90s).")
    Duration duration = Duration.ofSeconds(90);

    @Override
    boolean runWorkload(Console console) {
        checkRange("--tables", tableCount, 1, 10_000);
        checkRange("--rate", rowsPerSecond, 20, 1_000_000);
        return new TablesBenchmark(new TablesBenchmark.Options(tableCount, rowsPerSecond, duration, seed), console)
                .runWorkload(cluster.toOptions(Map.of()));
    }
}
