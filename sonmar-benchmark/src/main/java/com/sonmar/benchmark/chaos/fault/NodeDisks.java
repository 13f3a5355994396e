package com.sonmar.benchmark.chaos.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.localcluster.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Damages the data directories of nodes that are not running. */
record NodeDisks(Path copyDirectory) {
    private static final int MAX_CORRUPT_BYTES_PER_FILE = 3;

    void saveCopy(NodeStatus node) throws IOException {
        replaceTree(node.dataDirectory(), copyDirectory.resolve(node.name()));
    }

    void restoreCopy(NodeStatus node) throws IOException {
        replaceTree(copyDirectory.resolve(node.name()), node.dataDirectory());
    }

    static void deleteTree(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Changes a few bytes in each of a random subset of the files, but not in their preallocated, zero-filled ends. */
    static void corruptFiles(Path directory, Random random) throws IOException {
        List<Path> files = new ArrayList<>(listFiles(directory));
        Collections.shuffle(files, random);
        for (Path file : files.subList(0, files.isEmpty() ? 0 : 1 + random.nextInt(files.size()))) {
            byte[] bytes = Files.readAllBytes(file);
            int length = bytes.length;
            while (length > 0 && bytes[length - 1] == 0) {
                length--;
            }
            for (int count = 1 + random.nextInt(MAX_CORRUPT_BYTES_PER_FILE); count > 0 && length > 0; count--) {
                bytes[random.nextInt(length)] ^= (byte) random.nextInt(1, 256);
            }
            Files.write(file, bytes);
        }
    }

    private static void replaceTree(Path source, Path target) throws IOException {
        deleteTree(target);
        Files.createDirectories(target);
        for (Path file : listFiles(source)) {
            Path copy = target.resolve(source.relativize(file));
            MoreFiles.createParentDirectories(copy);
            Files.copy(file, copy);
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
