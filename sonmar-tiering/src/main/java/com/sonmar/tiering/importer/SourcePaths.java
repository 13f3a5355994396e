package com.sonmar.tiering.importer;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the Parquet files that an import names. */
final class SourcePaths {
    private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    private SourcePaths() {}

    /**
     * Replaces each directory with the Parquet files below it, in order of path. Names that start with a dot or an
     * underscore are left out, as Spark and Hive do; other files that are not Parquet are reported.
     */
    static List<Path> findFiles(List<Path> paths, Consumer<String> progress) {
        Set<Path> files = new LinkedHashSet<>();
        for (Path path : paths) {
            if (!Files.exists(path)) {
                throw SqlState.UNDEFINED_FILE.toException("%s does not exist", path);
            }
            files.addAll(Files.isDirectory(path) ? findInDirectory(path, progress) : List.of(path));
        }
        TableFormat.checkStandaloneFiles(files);
        return List.copyOf(files);
    }

    /** Returns the absolute path with the symbolic links, {@code .} and {@code ..} of its directory resolved. It need not exist. */
    static Path toCanonicalPath(Path file) {
        try {
            return requireNonNull(file.toAbsolutePath().getParent())
                    .toFile()
                    .getCanonicalFile()
                    .toPath()
                    .resolve(file.getFileName());
        } catch (IOException e) {
            throw toReadError(file, e);
        }
    }

    static SonmarException toReadError(Path path, Exception cause) {
        return new SonmarException(SqlState.IO_ERROR, "could not read " + path + ": " + cause, cause);
    }

    private static List<Path> findInDirectory(Path directory, Consumer<String> progress) {
        List<Path> files = new ArrayList<>();
        try (Stream<Path> descendants = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
            for (Path file : descendants.filter(Files::isRegularFile).sorted().toList()) {
                if (isHidden(directory.relativize(file))) {
                    continue;
                }
                if (isParquet(file)) {
                    files.add(file);
                } else {
                    progress.accept("Skipping " + file + ", which is not a Parquet file");
                }
            }
        } catch (IOException | UncheckedIOException e) {
            throw toReadError(directory, e);
        }
        if (files.isEmpty()) {
            throw SqlState.UNDEFINED_FILE.toException("directory %s has no Parquet files", directory);
        }
        return files;
    }

    /** A name with an equals sign is a partition directory, such as {@code _day=1}. */
    private static boolean isHidden(Path relativePath) {
        return IntStream.range(0, relativePath.getNameCount())
                .mapToObj(index -> relativePath.getName(index).toString())
                .anyMatch(name -> name.startsWith(".") || (name.startsWith("_") && !name.contains("=")));
    }

    private static boolean isParquet(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return file.toString().toLowerCase(Locale.ROOT).endsWith(".parquet")
                    || Arrays.equals(input.readNBytes(PARQUET_MAGIC.length), PARQUET_MAGIC);
        }
    }
}
