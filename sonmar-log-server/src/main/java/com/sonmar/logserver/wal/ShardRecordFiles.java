package com.sonmar.logserver.wal;

import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.metadata.VersionedBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A disk's copies of the shard records, for a restore. Two files are overwritten in turn, so a torn write leaves the
 * previous copies, and a full disk accepts a write that fits the file's blocks.
 */
public final class ShardRecordFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRecordFiles.class);
    private static final Pattern LEGACY_FILE_NAME = Pattern.compile("shard-\\d+\\.record");
    private static final int FILE_COUNT = 2;

    private final Disk disk;
    private volatile Content content = new Content(-1, List.of());

    private record Content(long sequence, List<byte[]> records) {}

    /** Reads the newest intact file, or the legacy files if there is none, blocking. */
    public ShardRecordFiles(Disk disk) throws IOException {
        this.disk = disk;
        List<String> fileNames = disk.listFiles();
        for (int index = 0; index < FILE_COUNT; index++) {
            if (fileNames.contains(getFileName(index))) {
                loadFile(getFileName(index));
            }
        }
        if (content.sequence() < 0) {
            content = new Content(-1, readLegacyFiles(fileNames));
        }
    }

    /** Returns the durable records. */
    public List<ShardRecord> getRecords() {
        return content.records().stream().map(ShardRecord::decode).toList();
    }

    /** Replaces all records. The previous call must have completed. */
    public CompletableFuture<Boolean> writeRecords(Executor executor, List<ShardRecord> records) {
        return DiskTask.submit(executor, () -> {
            Content next = new Content(
                    content.sequence() + 1,
                    records.stream().map(ShardRecord::encode).toList());
            byte[] bytes = ChecksummedCodec.encodeObject(next);
            String fileName = getFileName(next.sequence());
            disk.createFile(fileName);
            disk.write(
                    fileName,
                    0,
                    ByteBuffer.allocate(Integer.BYTES + bytes.length)
                            .putInt(bytes.length)
                            .put(bytes)
                            .flip());
            disk.force(fileName);
            content = next;
            return true;
        });
    }

    private void loadFile(String fileName) throws IOException {
        // After a process crash the page cache still shows writes that were never forced.
        disk.force(fileName);
        byte[] bytes = disk.readFile(fileName);
        if (bytes.length < Integer.BYTES) {
            return;
        }
        int length = Math.clamp(ByteBuffer.wrap(bytes).getInt(), 0, bytes.length - Integer.BYTES);
        try {
            Content stored = ChecksummedCodec.decodeObject(
                    fileName, Arrays.copyOfRange(bytes, Integer.BYTES, Integer.BYTES + length), Content.class);
            if (stored.sequence() > content.sequence()) {
                content = stored;
            }
        } catch (SonmarException e) {
            LOGGER.warn("ignoring torn or corrupt {}: {}", fileName, e.toString());
        }
    }

    /** Earlier releases stored one file for each shard. */
    private List<byte[]> readLegacyFiles(List<String> fileNames) throws IOException {
        List<byte[]> records = new ArrayList<>();
        for (String fileName : fileNames) {
            try {
                if (LEGACY_FILE_NAME.matcher(fileName).matches()) {
                    records.add(ChecksummedCodec.decodeObject(fileName, disk.readFile(fileName), VersionedBytes.class)
                            .data());
                }
            } catch (SonmarException e) {
                LOGGER.warn("ignoring corrupt {}: {}", fileName, e.toString());
            }
        }
        return records;
    }

    private static String getFileName(long sequence) {
        return "shard-records-" + sequence % FILE_COUNT;
    }
}
