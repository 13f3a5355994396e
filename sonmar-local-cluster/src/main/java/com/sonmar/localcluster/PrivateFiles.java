package com.sonmar.localcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Files for keys and for settings, any of which may be a credential. */
final class PrivateFiles {
    private PrivateFiles() {}

    /** Replaces {@code file} with an empty one of mode 0600, and returns it. */
    static Path createFile(Path file) throws IOException {
        Files.deleteIfExists(file);
        return Files.createFile(
                file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
}
