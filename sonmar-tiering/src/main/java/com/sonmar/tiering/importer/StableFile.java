package com.sonmar.tiering.importer;

import com.sonmar.common.error.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/** Reads one version of a local file. A read throws SQLSTATE 55000 once the file is replaced or modified. Thread-safe. */
final class StableFile {
    private final Path path;
    private final BasicFileAttributes attributes;

    StableFile(Path path) throws IOException {
        this.path = path;
        attributes = Files.readAttributes(path, BasicFileAttributes.class);
    }

    long getSize() {
        return attributes.size();
    }

    void copyTo(OutputStream output) throws IOException {
        Files.copy(path, output);
        checkUnchanged();
    }

    byte[] readRange(long offset, int length) {
        if (offset < 0 || length < 0 || offset > getSize() - length) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "%s has %d bytes, but its footer names %d bytes at offset %d", path, getSize(), length, offset);
        }
        try (InputStream input = Files.newInputStream(path)) {
            byte[] bytes = new byte[length];
            long skippedCount = input.skip(offset);
            int readCount = input.readNBytes(bytes, 0, length);
            checkUnchanged();
            if (skippedCount != offset || readCount != length) {
                throw new EOFException("read " + readCount + " of " + length + " bytes at offset " + offset);
            }
            return bytes;
        } catch (IOException e) {
            throw SourcePaths.toReadError(path, e);
        }
    }

    private void checkUnchanged() throws IOException {
        BasicFileAttributes current = Files.readAttributes(path, BasicFileAttributes.class);
        if (!Objects.equals(current.fileKey(), attributes.fileKey())
                || current.size() != attributes.size()
                || !current.lastModifiedTime().equals(attributes.lastModifiedTime())) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "%s has changed during the import, and none of its rows were loaded; run the import again", path);
        }
    }
}
