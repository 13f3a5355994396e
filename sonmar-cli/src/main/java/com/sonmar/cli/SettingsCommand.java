package com.sonmar.cli;

import com.sonmar.common.settings.Setting;
import java.io.PrintWriter;
import java.util.Comparator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "settings", description = "List every setting with its default and help, as a properties file.")
final class SettingsCommand implements Runnable {
    private static final String MARKDOWN_HEADER = """
            # Settings

            Pass a setting as `--set KEY=VALUE` to `cluster start`, `demo` or `configure`, or put it in the properties file of
            `node --config`. A node reads its settings when it starts. `sonmar settings` prints this list.

            | Key | Default | Meaning |
            | --- | --- | --- |
            """;

    @Spec
    CommandSpec command = CommandSpec.create();

    @Option(names = "--markdown", hidden = true, description = "Print docs/settings.md.")
    boolean printsMarkdown;

    @Override
    public void run() {
        PrintWriter output = command.commandLine().getOut();
        output.print(printsMarkdown ? MARKDOWN_HEADER : "");
        NodeAssembly.listSettings().stream()
                .sorted(Comparator.comparing(Setting::key))
                .forEach(setting -> output.println(
                        printsMarkdown
                                ? formatTableRow(setting)
                                : "# %s%n%s = %s%n".formatted(setting.help(), setting.key(), setting.defaultText())));
    }

    private static String formatTableRow(Setting<?> setting) {
        return "| `%s` | %s | %s |"
                .formatted(
                        setting.key(),
                        setting.defaultText().isEmpty() ? "" : "`" + setting.defaultText() + "`",
                        setting.help().replace("|", "\\|"));
    }
}
