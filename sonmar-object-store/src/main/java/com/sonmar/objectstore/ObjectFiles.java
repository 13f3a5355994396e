package com.sonmar.objectstore;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.type.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Objects as plain files under {@code objects-v1}, with a sorted index in memory for listing. An object is written
 * under {@code temporary}, fsynced and renamed, so a reader sees all of it or none of it.
 */
final class ObjectFiles {
    private final Path root;
    private final Path temporaryDirectory;
    private final NavigableMap<ByteString, Summary> index = new ConcurrentSkipListMap<>();
    /** Guards changes to the directory tree and the index. */
    private final Object lock = new Object();

    record Summary(ObjectName name, long size, Instant lastModified) {}

    enum WriteMode {
        REPLACE,
        CREATE_ONLY
    }

    ObjectFiles(Path dataDirectory) throws IOException {
        root = Files.createDirectories(dataDirectory.resolve("objects-v1"));
        temporaryDirectory = Files.createDirectories(dataDirectory.resolve("temporary"));
        MoreFiles.deleteDirectoryContents(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        syncPath(dataDirectory);
        try (Stream<Path> files = Files.find(root, Integer.MAX_VALUE, (_, attributes) -> attributes.isRegularFile())) {
            for (Path file : (Iterable<Path>) files::iterator) {
                addToIndex(ObjectName.fromRelativePath(root.relativize(file)), file);
            }
        }
    }

    /** Returns an unused path, whose file is deleted at the next start at the latest. */
    Path createTemporaryPath() {
        return temporaryDirectory.resolve(UUID.randomUUID().toString());
    }

    /** Makes {@code temporaryFile} the object, durably. */
    void publish(ObjectName name, Path temporaryFile, WriteMode mode) throws IOException {
        Path file = name.resolveIn(root);
        syncPath(temporaryFile);
        synchronized (lock) {
            if (mode == WriteMode.CREATE_ONLY && index.containsKey(name.toSortKey())) {
                throw S3Error.PRECONDITION_FAILED.toException("key \"%s\" exists", name.key());
            }
            if (Files.isDirectory(file)) {
                throw S3Error.NOT_IMPLEMENTED.toException("key \"%s\" is a path prefix of another key", name.key());
            }
            createDirectory(requireNonNull(file.getParent()), name);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            addToIndex(name, file);
        }
        syncParent(file);
    }

    Summary getSummary(ObjectName name) {
        Summary summary = index.get(name.toSortKey());
        if (summary == null) {
            throw toMissingKey(name);
        }
        return summary;
    }

    FileChannel openObject(ObjectName name) throws IOException {
        try {
            return FileChannel.open(name.resolveIn(root));
        } catch (NoSuchFileException e) {
            throw toMissingKey(name);
        }
    }

    /** Deletes an object if it exists. */
    void deleteObject(ObjectName name) throws IOException {
        Path deleted = name.resolveIn(root);
        synchronized (lock) {
            if (!index.containsKey(name.toSortKey())) {
                return;
            }
            Files.deleteIfExists(deleted);
            index.remove(name.toSortKey());
            while (deleteEmptyDirectory(requireNonNull(deleted.getParent()))) {
                deleted = requireNonNull(deleted.getParent());
            }
        }
        syncParent(deleted);
    }

    /** Returns the first object whose sort key is {@code sortKey} or later, in any bucket. */
    @Nullable
    Summary findFirstFrom(ByteString sortKey) {
        Map.Entry<ByteString, Summary> entry = index.ceilingEntry(sortKey);
        return entry == null ? null : entry.getValue();
    }

    private static S3Error.RequestException toMissingKey(ObjectName name) {
        return S3Error.NO_SUCH_KEY.toException("key \"%s\" does not exist in bucket %s", name.key(), name.bucket());
    }

    private void addToIndex(ObjectName name, Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        index.put(
                name.toSortKey(),
                new Summary(
                        name, attributes.size(), attributes.lastModifiedTime().toInstant()));
    }

    private static void createDirectory(Path directory, ObjectName name) throws IOException {
        if (Files.isDirectory(directory)) {
            return;
        }
        if (Files.exists(directory)) {
            throw S3Error.NOT_IMPLEMENTED.toException("another key is a path prefix of key \"%s\"", name.key());
        }
        createDirectory(requireNonNull(directory.getParent()), name);
        Files.createDirectory(directory);
        syncParent(directory);
    }

    private boolean deleteEmptyDirectory(Path directory) throws IOException {
        try {
            return !directory.equals(root) && Files.deleteIfExists(directory);
        } catch (DirectoryNotEmptyException e) {
            return false;
        }
    }

    private static void syncParent(Path path) throws IOException {
        Path parent = requireNonNull(path.getParent());
        try {
            syncPath(parent);
        } catch (NoSuchFileException e) {
            // A concurrent delete removed the directory.
            syncParent(parent);
        }
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
