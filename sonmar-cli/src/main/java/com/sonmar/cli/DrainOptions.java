package com.sonmar.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the commands that drain a node. */
final class DrainOptions {
    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long to wait for the handover (default 10m).")
    Duration timeout = Duration.ofMinutes(10);
}
