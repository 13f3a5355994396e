package com.sonmar.logserver.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The files of one directory. Methods block and are thread-safe. Only forced writes are sure to survive a crash. */
public interface Disk {
    List<String> listFiles() throws IOException;

    /** Creates an empty file, or keeps the existing one, and makes its name durable. */
    void createFile(String name) throws IOException;

    void deleteFile(String name) throws IOException;

    long getFileBytes(String name) throws IOException;

    /** Fills {@code target}, or throws if the file ends first. */
    void read(String name, long offset, ByteBuffer target) throws IOException;

    /** Like {@link #read}, from the device: the page cache would hide its damage until the host restarts. */
    default void readUncached(String name, long offset, ByteBuffer target) throws IOException {
        read(name, offset, target);
    }

    /** Writes all remaining bytes of {@code source}. */
    void write(String name, long offset, ByteBuffer source) throws IOException;

    void force(String name) throws IOException;

    long getUsableBytes() throws IOException;

    default byte[] readFile(String name) throws IOException {
        byte[] content = new byte[Math.toIntExact(getFileBytes(name))];
        read(name, 0, ByteBuffer.wrap(content));
        return content;
    }
}
