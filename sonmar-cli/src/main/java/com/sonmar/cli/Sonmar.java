package com.sonmar.cli;

import com.sonmar.benchmark.fault.Disturbance;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Setting;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/sonmar}. The exit status is 0 on success, 1 on failure and 2 on wrong usage. */
@Command(
        name = "sonmar",
        description = "Distributed SQL over a replicated log and an Iceberg archive.",
        resourceBundle = "com.sonmar.cli.build",
        version = "sonmar ${bundle:version}")
public final class Sonmar {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            ArchiveClassesCommand.class,
            BenchCommand.class,
            ClusterCommand.class,
            ConfigureCommand.class,
            DemoCommand.class,
            DrainCommand.class,
            ImportCommand.class,
            NodeCommand.class,
            ReclaimCommand.class,
            RestoreCommand.class,
            SettingsCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean versionRequested;

    public static void main(String[] arguments) {
        // The reflection over the options of all subcommands would be a large part of a node's start.
        List<Class<?>> requested = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        System.exit(
                createCommandLine(requested.isEmpty() ? SUBCOMMANDS : requested).execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(SUBCOMMANDS);
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine commandLine = new CommandLine(new Sonmar());
        subcommands.forEach(commandLine::addSubcommand);
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Setting::parseDuration)
                .registerConverter(Disturbance.class, Disturbance::parseLabel)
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
