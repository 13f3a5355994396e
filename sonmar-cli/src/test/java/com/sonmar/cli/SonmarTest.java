package com.sonmar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.sonmar.common.settings.Setting;
import com.sonmar.common.settings.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SonmarTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void printedSettingsAreDeclaredOnceAndValid() throws IOException {
        assertThat(runCommand("settings")).isZero();
        Properties properties = new Properties();
        properties.load(new StringReader(output.toString()));

        assertThat(properties).containsEntry("cut.retention", "1h");
        assertThat(NodeAssembly.listSettings()).extracting(Setting::key).doesNotHaveDuplicates();
        new Settings(Maps.fromProperties(properties)).validate(NodeAssembly.listSettings());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    --set         | cut.retension=1h | unknown settings: cut.retension
                    --set         | cut.retention=1y | invalid value "1y" for setting cut.retention
                    --set         | node.rpc-port=1  | node.rpc-port is generated for each node
                    --log-servers | 2                | the number of log nodes is 2
                    --base-port   | 65530            | the base port is 65530
                    --heap        | big              | invalid value "big"
                    --jvm-option  | user=-Xmx1g      | invalid --jvm-option "user=-Xmx1g"
                    """)
    void invalidOptionStartsNothing(String option, String value, String expectedMessage) {
        assertThat(runCommand("cluster", "start", "--data-dir", directory.toString(), option, value))
                .isEqualTo(1);

        assertThat(output.toString()).contains(expectedMessage);
        assertThat(directory.resolve("cluster.json")).doesNotExist();
    }

    @Test
    void nodeRefusesAnIncompleteConfiguration() throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), "node.name = a\n");

        assertThat(runCommand("node", "--config", file.toString())).isEqualTo(1);
        assertThat(output.toString()).contains("lacks the setting node.role");
    }

    @Test
    void versionIsTheFirstOneInTheChangelog() throws IOException {
        String heading = Files.readAllLines(Path.of("../CHANGELOG.md")).stream()
                .filter(line -> line.startsWith("## "))
                .findFirst()
                .orElseThrow();

        assertThat(runCommand("--version")).isZero();
        assertThat(output.toString()).isEqualToIgnoringNewLines("sonmar " + heading.split(" ")[1]);
    }

    @Test
    void unknownRoleIsAUsageError() {
        assertThat(runCommand("bench", "failover", "--faults", "kill:unknown-1"))
                .isEqualTo(2);
        assertThat(output.toString()).contains("kill:unknown-1", "expected one of [metadata, log");
    }

    private int runCommand(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return Sonmar.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    }
}
