package com.sonmar.cli;

import com.sonmar.common.settings.Setting;
import java.io.PrintWriter;
import java.util.Comparator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "settings", description = "List every setting with its default and help, as a properties file.")
final class SettingsCommand implements Runnable {
    @Spec
    CommandSpec command = CommandSpec.create();

    @Override
    public void run() {
        PrintWriter output = command.commandLine().getOut();
        NodeAssembly.listSettings().stream()
                .sorted(Comparator.comparing(Setting::key))
                .forEach(setting ->
                        output.printf("# %s%n%s = %s%n%n", setting.help(), setting.key(), setting.defaultText()));
    }
}
