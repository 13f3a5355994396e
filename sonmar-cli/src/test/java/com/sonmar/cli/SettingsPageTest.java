package com.sonmar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SettingsPageTest {
    @Test
    void thePageEqualsTheDeclaredSettings() {
        StringWriter page = new StringWriter();
        assertThat(Sonmar.createCommandLine().setOut(new PrintWriter(page)).execute("settings", "--markdown"))
                .isZero();
        assertThat(Path.of("../docs/settings.md"))
                .as("the output of `bin/sonmar settings --markdown`")
                .hasContent(page.toString());
    }
}
