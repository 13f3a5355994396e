package com.sonmar.tiering.importer;

import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A format whose metadata determines which of its Parquet files, and which of their rows, belong to a table. */
enum TableFormat {
    DELTA("Delta Lake", "_delta_log", ".*"),
    HUDI("Hudi", ".hoodie", ".*"),
    ICEBERG("Iceberg", "metadata", "(v\\d+|\\d+-[\\p{XDigit}-]{36})(\\.gz)?\\.metadata\\.json(\\.gz)?"),
    PAIMON("Paimon", "schema", "schema-\\d+"),
    SPARK_STREAMING("Spark Structured Streaming", "_spark_metadata", ".*");

    private final String displayName;
    private final String metadataDirectoryName;
    private final Pattern metadataFileName;

    TableFormat(String displayName, String metadataDirectoryName, String metadataFileRegex) {
        this.displayName = displayName;
        this.metadataDirectoryName = metadataDirectoryName;
        metadataFileName = Pattern.compile(metadataFileRegex);
    }

    /** Throws SQLSTATE 0A000 if one of {@code files} is at any depth below the root directory of such a table. */
    static void checkStandaloneFiles(Collection<Path> files) {
        Set<Path> checkedDirectories = new HashSet<>();
        for (Path file : files) {
            try {
                for (Path path : List.of(file.toAbsolutePath().normalize(), file.toRealPath())) {
                    for (Path parent = path.getParent();
                            parent != null && checkedDirectories.add(parent);
                            parent = parent.getParent()) {
                        checkNotTableRoot(parent, file);
                    }
                }
            } catch (IOException | UncheckedIOException e) {
                throw SourcePaths.toReadError(file, e);
            }
        }
    }

    private static void checkNotTableRoot(Path directory, Path file) throws IOException {
        for (TableFormat format : values()) {
            Path metadataDirectory = directory.resolve(format.metadataDirectoryName);
            if (format.hasMetadataFile(metadataDirectory)) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "%s belongs to the %s table whose metadata is in %s, so it may have deleted or uncommitted rows; export that table to plain Parquet files in another directory, and import those",
                        file, format.displayName, metadataDirectory);
            }
        }
    }

    private boolean hasMetadataFile(Path directory) throws IOException {
        if (!Files.isDirectory(directory) || !Files.isReadable(directory)) {
            return false;
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).anyMatch(metadataFileName.asMatchPredicate());
        }
    }
}
