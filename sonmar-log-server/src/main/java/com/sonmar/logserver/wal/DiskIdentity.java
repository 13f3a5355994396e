package com.sonmar.logserver.wal;

import com.google.common.hash.Hashing;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that ties a WAL directory to its cluster and gives it a random disk ID. */
public final class DiskIdentity {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskIdentity.class);
    private static final String FILE_NAME = "identity";
    private static final String MARKER_PREFIX = "restored-";
    private static final int FORMAT_VERSION = 1;
    private static final int CONTENT_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private DiskIdentity() {}

    /** Returns the stored disk ID, or stores a new one if the file is missing or corrupt. */
    public static long loadDiskId(Disk disk, String clusterId, RandomGenerator random) throws IOException {
        if (belongsToOtherLog(disk, clusterId)) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "the log's data directory belongs to another cluster than %s, or is separated from it by a restore",
                    clusterId);
        }
        disk.createFile(FILE_NAME);
        ByteBuffer stored = ByteBuffer.wrap(disk.readFile(FILE_NAME));
        long diskId;
        if (SegmentFormat.hasTrailingChecksum(stored, CONTENT_BYTES)) {
            diskId = stored.getLong(CONTENT_BYTES - Long.BYTES);
        } else {
            diskId = random.nextLong();
            writeIdentity(disk, clusterId, diskId);
        }
        disk.force(FILE_NAME);
        return diskId;
    }

    /**
     * Is like {@link #loadDiskId}, for a node that is about to serve {@code logId}. The disk then belongs to no other log,
     * because the logs before and after a restore give different entries the same epochs and positions.
     */
    public static long bindToLog(Disk disk, String logId, RandomGenerator random) throws IOException {
        long diskId = loadDiskId(disk, logId, random);
        List<String> markerNames = disk.listFiles().stream()
                .filter(name -> name.startsWith(MARKER_PREFIX))
                .toList();
        if (!markerNames.isEmpty()) {
            writeIdentity(disk, logId, diskId);
            disk.force(FILE_NAME);
            for (String name : markerNames) {
                disk.deleteFile(name);
            }
        }
        return diskId;
    }

    /** Returns whether the disk has an identity, and neither it nor {@link #addLogId} ties the disk to {@code logId}. */
    public static boolean belongsToOtherLog(Disk disk, String logId) throws IOException {
        List<String> fileNames = disk.listFiles();
        ByteBuffer stored = ByteBuffer.wrap(fileNames.contains(FILE_NAME) ? disk.readFile(FILE_NAME) : new byte[0]);
        if (!SegmentFormat.hasTrailingChecksum(stored, CONTENT_BYTES)) {
            return false;
        }
        SegmentFormat.checkVersion(FILE_NAME, stored.getInt(), FORMAT_VERSION);
        return stored.getLong() != hashLogId(logId) && !fileNames.contains(getMarkerName(logId));
    }

    /** Ties the disk also to {@code logId}, the new ID that a restore gives to its log. */
    public static void addLogId(Disk disk, String logId) throws IOException {
        disk.createFile(getMarkerName(logId));
    }

    /** Rewrites the file of a running node if it is corrupt, blocking. A restart would count the whole disk as lost. */
    public static void scrubFile(Disk disk, String logId, long diskId) {
        try {
            ByteBuffer stored = ByteBuffer.allocate(CONTENT_BYTES + Integer.BYTES);
            disk.readUncached(FILE_NAME, 0, stored);
            if (!SegmentFormat.hasTrailingChecksum(stored.flip(), CONTENT_BYTES)) {
                LOGGER.warn("{} is damaged; rewriting it", FILE_NAME);
                writeIdentity(disk, logId, diskId);
                disk.force(FILE_NAME);
            }
        } catch (IOException e) {
            LOGGER.warn("cannot scrub {}: {}", FILE_NAME, e.toString());
        }
    }

    private static void writeIdentity(Disk disk, String logId, long diskId) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(CONTENT_BYTES + Integer.BYTES);
        content.putInt(FORMAT_VERSION).putLong(hashLogId(logId)).putLong(diskId);
        disk.write(FILE_NAME, 0, SegmentFormat.appendChecksum(content).flip());
    }

    private static String getMarkerName(String logId) {
        return MARKER_PREFIX + HexFormat.of().toHexDigits(hashLogId(logId));
    }

    private static long hashLogId(String logId) {
        return Hashing.sha256().hashString(logId, StandardCharsets.UTF_8).asLong();
    }
}
