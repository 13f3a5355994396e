package com.sonmar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
    @Test
    void decodesFileNamesAsUtf8InAnAsciiLocale(@TempDir Path release) throws Exception {
        Path scripts = Files.createDirectory(release.resolve("bin"));
        for (String name : List.of("sonmar", "find-jdk.sh")) {
            Files.copy(Path.of("..", "bin", name), scripts.resolve(name));
        }
        ProcessBuilder builder =
                new ProcessBuilder("bash", scripts.resolve("sonmar").toString()).redirectErrorStream(true);
        builder.environment()
                .putAll(Map.of("LC_ALL", "C", "SONMAR_JAVA_OPTIONS", "-XshowSettings:properties -version"));
        assertThat(new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("sun.jnu.encoding = UTF-8");
    }
}
