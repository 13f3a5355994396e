package com.sonmar.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.metadata.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockEliminationTest {
    @Test
    void nodeOptionsKeepTheLockOfAnObjectThatALambdaCaptures() throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmOptions.createHostOptions(List.of(Role.GATEWAY), Role.GATEWAY));
        command.addAll(List.of(
                "-Xmx64m",
                "-Xbatch",
                "-XX:CompileCommand=dontinline,*::*WithoutInlining",
                "-cp",
                System.getProperty("java.class.path"),
                SharedLockProgram.class.getName()));

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(process.inputReader().readAllLines()).contains("unlocked blocks: 0");
    }
}
