package com.sonmar.localcluster;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.net.PortRange;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's class data sharing archive of the classes that nodes load, which it maps instead of parsing and verifying
 * them. A JVM ignores an archive that is missing, or was created for other jars. See journal/jvm-warm-up.md.
 */
public final class ClassArchive {
    private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);
    private static final String DIRECTORY_PROPERTY = "sonmar.class-archive-directory";
    private static final String TRAINING_CLASS = "com.sonmar.cli.TrainingRun";
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

    private final Path directory;

    private ClassArchive(Path directory) {
        this.directory = directory.toAbsolutePath();
    }

    /** Returns the archive in the directory that {@code bin/sonmar} or the tests' configuration names. */
    public static Optional<ClassArchive> findConfigured() {
        return Optional.ofNullable(System.getProperty(DIRECTORY_PROPERTY))
                .map(Path::of)
                .map(ClassArchive::new);
    }

    /** Returns the options that make a child JVM use the configured archive, if its file exists. */
    static List<String> listJvmOptions() {
        return findConfigured().map(ClassArchive::getFile).filter(Files::exists).stream()
                .map(file -> "-XX:SharedArchiveFile=" + file)
                .toList();
    }

    public Path getFile() {
        return directory.resolve("classes.jsa");
    }

    /** Creates or replaces the archive, and returns its file. */
    public Path createArchive() {
        return ClusterDirectory.create(directory).runExclusively(this::writeArchive);
    }

    /** Tries once for each JDK and set of jars to create the archive. Nodes run without it, so a failure is only logged. */
    void refreshArchive() {
        try {
            ClusterDirectory.create(directory).runExclusively(() -> isAttempted() ? getFile() : writeArchive());
        } catch (SonmarException e) {
            if (e.getState() == SqlState.QUERY_CANCELED) {
                throw e;
            }
            LOG.warn("Nodes start more slowly without a class archive: {}", e.getMessage());
        }
    }

    private boolean isAttempted() throws IOException {
        return Files.exists(getInputsFile())
                && Files.readString(getInputsFile()).equals(describeInputs());
    }

    private Path writeArchive() throws IOException {
        LOG.info("Creating the class archive {}", getFile());
        Path workDirectory = directory.resolve("training");
        List.of(getInputsFile(), getFile(), getLogFile(), workDirectory).forEach(ClusterDirectory::deleteTree);
        try {
            Path classList = recordClasses(ClusterDirectory.create(workDirectory));
            Path dump = workDirectory.resolve(requireNonNull(getFile().getFileName()));
            runJvm(
                    listJars(),
                    List.of("-Xshare:dump", "-XX:SharedClassListFile=" + classList, "-XX:SharedArchiveFile=" + dump));
            try (FileChannel channel = FileChannel.open(dump)) {
                channel.force(true);
            }
            return Files.move(dump, getFile(), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            ClusterDirectory.deleteTree(workDirectory);
            if (!Thread.currentThread().isInterrupted()) {
                ClusterDirectory.replaceFile(getInputsFile(), describeInputs());
            }
        }
    }

    /** Returns a file that lists the classes of a training run. */
    private Path recordClasses(ClusterDirectory cluster) throws IOException {
        Path classList = cluster.root().resolve("classes.txt");
        try (PortRange ports = PortRange.reserve()) {
            ClusterSpec spec = ClusterSpec.create(new ClusterOptions()
                    .setBasePort(ports.getBasePort())
                    .putSetting("log.segment-size", "1MiB")
                    .putSetting("object-store.latency", "0"));
            List<String> arguments = new ArrayList<>(List.of("-XX:DumpLoadedClassList=" + classList, TRAINING_CLASS));
            for (NodeSpec node : spec.nodes()) {
                cluster.writeConfiguration(spec, node);
                arguments.add(cluster.getConfigFile(node).toString());
            }
            runJvm(JavaCommand.getClassPath(), arguments);
        }
        return classList;
    }

    private void runJvm(List<Path> classPath, List<String> arguments) throws IOException {
        ProcessBuilder builder = JavaCommand.createBuilder(classPath, JvmOptions.createTrainingOptions())
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
        builder.command().addAll(arguments);
        Process process = builder.start();
        try {
            if (!process.waitFor(STEP_TIMEOUT) || process.exitValue() != 0) {
                throw SqlState.SYSTEM_ERROR.toException(
                        "java %s failed or exceeded %d s; see %s",
                        arguments.getFirst(), STEP_TIMEOUT.toSeconds(), getLogFile());
            }
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    private Path getInputsFile() {
        return directory.resolve("inputs.txt");
    }

    private Path getLogFile() {
        return directory.resolve("creation.log");
    }

    private static String describeInputs() throws IOException {
        List<String> lines = new ArrayList<>(JvmOptions.createTrainingOptions());
        lines.add(System.getProperty("java.home") + " " + Runtime.version());
        for (Path jar : listJars()) {
            lines.add(jar + " " + Files.size(jar) + " " + Files.getLastModifiedTime(jar));
        }
        return String.join("\n", lines);
    }

    private static List<Path> listJars() {
        return JavaCommand.getClassPath().stream().filter(Files::isRegularFile).toList();
    }
}
