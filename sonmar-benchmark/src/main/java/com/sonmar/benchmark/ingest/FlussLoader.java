package com.sonmar.benchmark.ingest;

import com.sonmar.benchmark.data.Table;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ServiceLoader;

/** Loads the module {@code sonmar-fluss-peer}, which is not on the product's class path. */
public final class FlussLoader {
    private static final Path DIRECTORY = Path.of("target/peers/fluss").toAbsolutePath();

    private FlussLoader() {}

    public static IngestTarget startTarget(Table table, Path parentDirectory) {
        try {
            URL[] jars = {
                DIRECTORY.resolve("driver.jar").toUri().toURL(),
                DIRECTORY.resolve("fluss-client.jar").toUri().toURL()
            };
            ClassLoader loader = new URLClassLoader(jars, FlussLoader.class.getClassLoader());
            // The client finds its plugins through this loader, which new threads inherit.
            Thread.currentThread().setContextClassLoader(loader);
            return ServiceLoader.load(IngestTarget.Factory.class, loader)
                    .findFirst()
                    .orElseThrow(() -> SqlState.INVALID_PARAMETER_VALUE.toException(
                            "%s has no Fluss driver; build it with bin/mvn -Pfluss -Dquick -DskipTests package",
                            DIRECTORY))
                    .startTarget(table, DIRECTORY, parentDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
