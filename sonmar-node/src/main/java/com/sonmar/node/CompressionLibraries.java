package com.sonmar.node;

import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.OSInfo;
import org.xerial.snappy.Snappy;

/**
 * Loads the native libraries at a node's start, because a failed first use leaves their classes unusable. The data directory
 * keeps copies, so that a restart needs no disk space. Without a copy, a library unpacks itself into the temporary directory.
 */
final class CompressionLibraries {
    private static final Logger LOG = LoggerFactory.getLogger(CompressionLibraries.class);
    private static final String ZSTD_PATH_PROPERTY = "ZstdNativePath";
    private static final String SNAPPY_PATH_PROPERTY = "org.xerial.snappy.lib.path";

    private CompressionLibraries() {}

    static synchronized void loadLibraries(Role role, Path dataDirectory) {
        if (!Set.of(Role.GATEWAY, Role.WORKER, Role.SCANNER, Role.TIERING).contains(role)) {
            return;
        }
        Path directory = dataDirectory.resolve("native").toAbsolutePath();
        boolean isExecutable = tryLoadZstdCopy(directory);
        Native.load();
        if (role == Role.GATEWAY) {
            // Snappy cannot repeat a failed load, so it uses only a directory from which zstd has loaded.
            if (isExecutable && System.getProperty(SNAPPY_PATH_PROPERTY) == null) {
                String resourceDirectory = "/org/xerial/snappy/native/" + OSInfo.getNativeLibFolderPathForCurrentOS();
                storeCopy(resourceDirectory, "snappyjava", directory)
                        .ifPresent(_ -> System.setProperty(SNAPPY_PATH_PROPERTY, directory.toString()));
            }
            LOG.debug("Loaded Snappy {} for Kafka sources", Snappy.getNativeLibraryVersion());
        }
    }

    /** Returns whether this call has loaded zstd from {@code directory}, which a {@code noexec} mount prevents. */
    private static boolean tryLoadZstdCopy(Path directory) {
        if (Native.isLoaded() || System.getProperty(ZSTD_PATH_PROPERTY) != null) {
            return false;
        }
        String osName = System.getProperty("os.name").toLowerCase(Locale.ROOT);
        String resourceDirectory =
                "/" + (osName.startsWith("mac") ? "darwin" : osName) + "/" + System.getProperty("os.arch");
        try {
            storeCopy(resourceDirectory, "zstd-jni-" + ZstdVersion.VERSION, directory)
                    .ifPresent(file -> {
                        System.setProperty(ZSTD_PATH_PROPERTY, file.toString());
                        Native.load();
                    });
        } catch (UnsatisfiedLinkError e) {
            LOG.warn("Cannot load zstd from {}; using the temporary directory: {}", directory, e.toString());
        } finally {
            System.clearProperty(ZSTD_PATH_PROPERTY);
        }
        return Native.isLoaded();
    }

    /** Returns a file in {@code directory} that equals the library's resource, and writes it only if it differs. */
    private static Optional<Path> storeCopy(String resourceDirectory, String libraryName, Path directory) {
        String fileName = System.mapLibraryName(libraryName);
        Path file = directory.resolve(fileName);
        try (InputStream resource =
                CompressionLibraries.class.getResourceAsStream(resourceDirectory + "/" + fileName)) {
            if (resource == null) {
                return Optional.empty();
            }
            byte[] bytes = resource.readAllBytes();
            if (!Files.exists(file) || !Arrays.equals(bytes, Files.readAllBytes(file))) {
                Files.createDirectories(directory);
                Files.write(file, bytes);
            }
            return Optional.of(file);
        } catch (IOException e) {
            LOG.warn("Cannot store {}; using the temporary directory: {}", file, e.toString());
            return Optional.empty();
        }
    }
}
