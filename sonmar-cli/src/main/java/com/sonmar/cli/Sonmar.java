package com.sonmar.cli;

import com.sonmar.benchmark.NodeFault;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Setting;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/sonmar}. The exit status is 0 on success, 1 on failure and 2 on wrong usage. */
@Command(
        name = "sonmar",
        description = "Distributed SQL over a replicated log and an Iceberg archive.",
        subcommands = {
            BenchCommand.class,
            ClusterCommand.class,
            ConfigureCommand.class,
            DemoCommand.class,
            DrainCommand.class,
            ImportCommand.class,
            NodeCommand.class,
            RestoreCommand.class,
            SettingsCommand.class
        })
public final class Sonmar {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return new CommandLine(new Sonmar())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Setting::parseDuration)
                .registerConverter(NodeFault.class, NodeFault::parseLabel)
                .setExecutionExceptionHandler(Sonmar::reportFailure);
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parseResult) throws Exception {
        if (!(failure instanceof SonmarException exception) || exception.getState() == SqlState.INTERNAL_ERROR) {
            throw failure;
        }
        command.getErr().println("sonmar: " + exception.getMessage());
        return CommandLine.ExitCode.SOFTWARE;
    }
}
