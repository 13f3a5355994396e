package com.sonmar.cli;

import com.sonmar.benchmark.target.TemporaryCluster;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that runs its own cluster. */
final class TemporaryClusterOptions {
    @Mixin
    ClusterStartOptions startOptions = new ClusterStartOptions();

    @Option(
            names = "--temp-dir",
            paramLabel = "DIR",
            description = "Where the cluster's directory is created (default: ${DEFAULT-VALUE}).")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--keep-data", description = "Leave the cluster's directory, with its logs, after the run.")
    boolean keepsData;

    /** Validates the options and converts them. {@code --set} overrides {@code defaultSettings}. */
    TemporaryCluster.Options toOptions(Map<String, String> defaultSettings) {
        defaultSettings.forEach(startOptions.settings::putIfAbsent);
        return new TemporaryCluster.Options(startOptions.toClusterOptions(), parentDirectory, keepsData);
    }
}
