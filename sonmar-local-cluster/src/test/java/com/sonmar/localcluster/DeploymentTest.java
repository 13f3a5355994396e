package com.sonmar.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentTest {
    private static final List<String> HOSTS = List.of(
            "db1 east metadata log gateway worker*2 tiering",
            "db2 west metadata log gateway worker tiering",
            "10.0.0.3 north metadata log object-store");

    @TempDir
    Path directory;

    @Test
    void writesTheConfigurationAndJvmOptionsOfEachNode() throws Exception {
        new Deployment(HOSTS, 5433, Map.of("cut.retention", "2h")).writeFiles(directory, Path.of("/data"));

        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(directory.resolve("db1/worker-2.db1.properties"))) {
            properties.load(reader);
        }
        assertThat(properties)
                .containsEntry("node.host", "db1")
                .containsEntry("node.zone", "east")
                .containsEntry("node.http-port", "5461")
                .containsEntry("node.data-directory", "/data/worker-2.db1")
                .containsEntry("metadata.servers", "10.0.0.3:5437,db1:5437,db2:5437")
                .containsEntry("object-store.endpoints", "https://10.0.0.3:5447")
                .containsEntry("cut.retention", "2h");
        assertThat(Files.readAllLines(directory.resolve("db1/worker-2.db1.jvm-options")))
                .anyMatch(option -> option.startsWith("-XX:MaxRAMPercentage="));
    }

    @Test
    void onlyTheOwnerCanReadFilesWithSecrets() throws Exception {
        Path earlierFile = Files.createDirectory(directory.resolve("db1")).resolve("log-1.db1.properties");
        Files.setPosixFilePermissions(Files.createFile(earlierFile), PosixFilePermissions.fromString("rw-r--r--"));

        createDeployment(HOSTS).writeFiles(directory, Path.of("/data"));

        try (Stream<Path> files = Files.walk(directory)) {
            assertThat(files.filter(file -> file.toString().matches(".*(\\.properties|\\.p12|admin-password)")))
                    .contains(earlierFile, directory.resolve("db2/admin-password"))
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .isEqualTo("rw-------"));
        }
    }

    @Test
    void portsOfOneHostDoNotOverlap() {
        List<NodeLayout> nodes = createDeployment(
                        List.of("db1 east metadata*3 log*3 gateway*3 worker*3 tiering*3 object-store*3"))
                .getNodes();

        assertThat(nodes.stream()
                        .flatMap(node -> IntStream.range(0, NodeSpec.countPorts(node.role()))
                                .mapToObj(index -> node.firstPort() + index)))
                .hasSize(48)
                .doesNotHaveDuplicates();
    }

    @Test
    void spreadsheetExportInAnotherOrderGivesTheSameNodes() {
        List<String> lines = List.of(
                "\uFEFFHost;Zone;Roles",
                "",
                "10.0.0.3;north;\"metadata, log, Object-Store\"",
                "DB2\tWest\ttiering worker gateway log metadata # rack 4",
                ";;",
                "db1,east,metadata,log,gateway,worker,worker,tiering");

        assertThat(createDeployment(lines).getNodes())
                .isEqualTo(createDeployment(HOSTS).getNodes());
    }

    @Test
    void addedHostLeavesTheOtherNodesUnchanged() {
        assertThat(createDeployment(appendLine("db0 east log worker")).getNodes())
                .containsAll(createDeployment(HOSTS).getNodes());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            db4 east wroker | line 4 of the host list: invalid role "wroker"
            db4 east worker*0 | invalid role "worker*0": expected 1 to 256
            db4 log worker | zone "log" is the name of a role
            db4 east | expected HOST ZONE ROLE
            ../db4 east log | host "../db4" is neither
            db1 west log | host "db1" is listed twice
            db4 east metadata | 4 metadata nodes; expected exactly 3
            """)
    void invalidLineIsRefusedWithItsCause(String line, String expectedMessage) {
        assertThatThrownBy(() -> createDeployment(appendLine(line))).hasMessageContaining(expectedMessage);
    }

    @Test
    void warnsOfRolesThatDoNotSurviveTheLossOfAZone() {
        assertThat(createDeployment(HOSTS).listWarnings()).isEmpty();
        assertThat(createDeployment(HOSTS.stream()
                                .map(line -> line.replace("north", "east"))
                                .toList())
                        .listWarnings())
                .hasSize(2)
                .allMatch(warning -> warning.contains("2 of the 3 zones"));
    }

    private static Deployment createDeployment(List<String> lines) {
        return new Deployment(lines, 5433, Map.of());
    }

    private static List<String> appendLine(String line) {
        return Stream.concat(HOSTS.stream(), Stream.of(line)).toList();
    }
}
