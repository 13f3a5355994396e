package com.sonmar.cli;

import com.google.common.collect.Maps;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapRole;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.common.settings.Setting;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.node.Node;
import com.sonmar.node.NodeSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground, until SIGTERM or Ctrl-C.")
final class NodeCommand implements Callable<Integer> {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "A properties file in UTF-8, with the keys that `sonmar settings` lists.")
    Path configFile = Path.of("");

    @Option(names = "--exit-on-eof", description = "Exit at once when standard input ends.")
    boolean exitOnEof;

    @Override
    public Integer call() {
        Settings settings = readSettings(configFile);
        if (exitOnEof) {
            startInputWatch();
        }
        MemoryTree.PROCESS.setRole(
                switch (settings.get(NodeSettings.ROLE)) {
                    case GATEWAY -> HeapRole.GATEWAY;
                    case WORKER -> HeapRole.WORKER;
                    case SCANNER -> HeapRole.SCANNER;
                    case TIERING -> HeapRole.TIERING;
                    case LOG -> HeapRole.LOG;
                    case METADATA, OBJECT_STORE -> HeapRole.OTHER;
                });
        Node node = Node.start(settings, NodeAssembly::startRole);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node)));
        throw node.waitForFatalError();
    }

    static Settings readSettings(Path file) {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        } catch (IOException | IllegalArgumentException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException("cannot read the configuration file %s: %s", file, e);
        }
        for (Setting<String> path : SecuritySettings.FILES) {
            String value = properties.getProperty(path.key(), "").strip();
            if (!value.isEmpty()) {
                properties.setProperty(path.key(), file.resolveSibling(value).toString());
            }
        }
        Settings settings = new Settings(Maps.fromProperties(properties));
        settings.validate(NodeAssembly.listSettings());
        for (Setting<?> required : List.of(NodeSettings.NAME, NodeSettings.ROLE, MetadataSettings.SERVERS)) {
            if (!settings.values().containsKey(required.key())) {
                throw SqlState.CONFIG_FILE_ERROR.toException("%s lacks the setting %s", file, required.key());
            }
        }
        return settings;
    }

    /** Every role is safe against a crash, so a stop that takes long is cut short. */
    private static void stopNode(Node node) {
        try {
            Thread.ofPlatform().daemon().name("node-stop").start(node::close).join(SHUTDOWN_TIMEOUT);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Halts this JVM when its standard input ends. */
    static void startInputWatch() {
        Thread.ofPlatform().daemon().name("stdin-watch").start(NodeCommand::haltAfterEndOfInput);
    }

    private static void haltAfterEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
