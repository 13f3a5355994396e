package com.sonmar.cli;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.Demo;
import com.sonmar.benchmark.load.Console;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description =
                "Start a temporary cluster, load history since 2019, stream changes, and refresh verified dashboard panels.")
final class DemoCommand implements Callable<Integer> {
    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "How long to refresh the panels, such as 30s (default: until Ctrl-C).")
    Duration duration = ChronoUnit.FOREVER.getDuration();

    @Mixin
    TemporaryClusterOptions cluster = new TemporaryClusterOptions();

    @Spec
    @Nullable
    CommandSpec spec;

    @Override
    public Integer call() {
        Demo demo = new Demo(new Console(requireNonNull(spec).commandLine().getOut()));
        return demo.runDemo(cluster.toOptions(Demo.SETTINGS), duration) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
