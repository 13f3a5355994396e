package com.sonmar.metadata.zookeeper;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.Adler32;
import java.util.zip.CheckedInputStream;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/**
 * The valid frames at the start of a transaction log file.
 *
 * @param validLength the offset at which they end; 0 if the file's header is invalid
 * @param lastZxid the zxid of the last of them; -1 if there is none
 * @param isIntact whether the header is valid, and only zeros follow them
 */
record LogScan(Path file, long validLength, long lastZxid, boolean isIntact) {
    static final int LOG_HEADER_BYTES = 16;
    private static final int FRAME_HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final byte FRAME_END = 'B';
    private static final int READ_BLOCK_BYTES = 16 << 10;
    private static final int ZXID_OFFSET = Long.BYTES + Integer.BYTES;
    private static final int ZXID_END_OFFSET = ZXID_OFFSET + Long.BYTES;

    @FunctionalInterface
    interface FileOpener {
        InputStream openFile(Path file) throws IOException;
    }

    void checkIntact() throws IOException {
        if (!isIntact) {
            throw new IOException("%s is corrupt after byte %d".formatted(file, validLength));
        }
    }

    /** A frame is an Adler-32 checksum, a length, the transaction and {@link #FRAME_END}. A mapped read can fail on a full disk. */
    static LogScan scanFile(Path file, FileOpener opener) throws IOException {
        long fileLength = Files.size(file);
        try (DataInputStream log = new DataInputStream(new BufferedInputStream(opener.openFile(file)))) {
            if (fileLength < LOG_HEADER_BYTES || log.readInt() != FileTxnLog.TXNLOG_MAGIC) {
                return new LogScan(file, 0, -1, false);
            }
            log.skipNBytes(LOG_HEADER_BYTES - Integer.BYTES);
            long frameStart = LOG_HEADER_BYTES;
            long lastZxid = -1;
            while (fileLength - frameStart > FRAME_HEADER_BYTES) {
                long expectedChecksum = log.readLong();
                int length = log.readInt();
                long start = frameStart + FRAME_HEADER_BYTES;
                if (length < ZXID_END_OFFSET || length >= fileLength - start) {
                    break;
                }
                Adler32 checksum = new Adler32();
                DataInputStream transaction = new DataInputStream(new CheckedInputStream(log, checksum));
                transaction.skipNBytes(ZXID_OFFSET);
                long zxid = transaction.readLong();
                transaction.skipNBytes(length - ZXID_END_OFFSET);
                if (checksum.getValue() != expectedChecksum || log.readByte() != FRAME_END) {
                    break;
                }
                frameStart = start + length + 1;
                lastZxid = zxid;
            }
            return new LogScan(file, frameStart, lastZxid, hasOnlyZeros(file, opener, frameStart));
        }
    }

    private static boolean hasOnlyZeros(Path file, FileOpener opener, long offset) throws IOException {
        try (InputStream log = opener.openFile(file)) {
            log.skipNBytes(offset);
            byte[] block = new byte[READ_BLOCK_BYTES];
            byte[] zeros = new byte[READ_BLOCK_BYTES];
            int length;
            do {
                length = log.read(block);
            } while (length > 0 && Arrays.equals(block, 0, length, zeros, 0, length));
            return length < 0;
        }
    }
}
