package com.sonmar.logserver.wal;

import com.google.common.hash.Hashing;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.random.RandomGenerator;

/** The file that ties a WAL directory to its cluster and gives it a random disk ID. */
public final class DiskIdentity {
    private static final String FILE_NAME = "identity";
    private static final int FORMAT_VERSION = 1;
    private static final int CONTENT_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private DiskIdentity() {}

    /** Returns the stored disk ID, or stores a new one if the file is missing or corrupt. */
    public static long loadDiskId(Disk disk, String clusterId, RandomGenerator random) throws IOException {
        long clusterHash =
                Hashing.sha256().hashString(clusterId, StandardCharsets.UTF_8).asLong();
        disk.createFile(FILE_NAME);
        ByteBuffer stored = ByteBuffer.wrap(disk.readFile(FILE_NAME));
        long diskId;
        if (SegmentFormat.hasTrailingChecksum(stored, CONTENT_BYTES)) {
            SegmentFormat.checkVersion(FILE_NAME, stored.getInt(), FORMAT_VERSION);
            if (stored.getLong() != clusterHash) {
                throw SqlState.CONFIG_FILE_ERROR.toException(
                        "the log's data directory belongs to another cluster than %s", clusterId);
            }
            diskId = stored.getLong();
        } else {
            diskId = random.nextLong();
            ByteBuffer content = ByteBuffer.allocate(CONTENT_BYTES + Integer.BYTES);
            content.putInt(FORMAT_VERSION).putLong(clusterHash).putLong(diskId);
            disk.write(FILE_NAME, 0, SegmentFormat.appendChecksum(content).flip());
        }
        disk.force(FILE_NAME);
        return diskId;
    }
}
