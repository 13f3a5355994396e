package com.sonmar.testsupport;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Damages the unnamed temporary files of a test's own process. It needs Linux. */
public final class SpillFileFaults {
    private SpillFileFaults() {}

    /**
     * Fills the spill files that process {@code pid} has open below {@code directory} with zeros, as if the disk had lost their writes.
     * Returns their total size.
     */
    public static long zeroSpillFiles(long pid, Path directory) throws IOException {
        Path realDirectory = directory.toRealPath();
        long byteCount = 0;
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                if (isSpillFile(descriptor, realDirectory)) {
                    try (RandomAccessFile file = new RandomAccessFile(descriptor.toFile(), "rw")) {
                        byteCount += file.length();
                        file.write(new byte[Math.toIntExact(file.length())]);
                    }
                }
            }
        }
        return byteCount;
    }

    private static boolean isSpillFile(Path descriptor, Path directory) throws IOException {
        try {
            Path target = Files.readSymbolicLink(descriptor);
            return target.startsWith(directory)
                    && directory.relativize(target).toString().matches(".*spill.*\\(deleted\\)");
        } catch (NoSuchFileException _) {
            // The descriptor was closed after the listing.
            return false;
        }
    }
}
