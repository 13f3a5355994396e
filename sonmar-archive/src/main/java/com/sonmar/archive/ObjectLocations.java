package com.sonmar.archive;

import com.sonmar.metadata.ArchivePointer;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the objects that one lease writes for one table. Each name has a random part and is never reused, and its
 * directory is the lease's ID, so that expiry can tell whether an uncommitted object may still be committed.
 *
 * @param tableLocation the prefix of all the table's objects, with no trailing slash
 */
public record ObjectLocations(String tableLocation, String leaseId) {
    private static final Pattern SHARD_SUFFIX = Pattern.compile("-shard(\\d+)\\.parquet$");

    public static String getTableLocation(ObjectStore store, String objectPrefix, long tableId) {
        return store.toLocation(objectPrefix + "/tables/" + tableId);
    }

    /** Returns the ID of the lease that wrote an object under {@code tableLocation}. */
    public static String parseLeaseId(String tableLocation, String location) {
        String relativePath = location.substring(tableLocation.length() + 1);
        return relativePath.substring(0, Math.max(0, relativePath.indexOf('/')));
    }

    static int parseShard(String dataLocation) {
        Matcher matcher = SHARD_SUFFIX.matcher(dataLocation);
        return matcher.find() ? Integer.parseInt(matcher.group(1)) : ArchiveFile.ANY_SHARD;
    }

    /** Returns the sequence number of the snapshot of {@code pointer}, which restarts at a TRUNCATE. */
    public static long parseSequenceNumber(ArchivePointer pointer) {
        String fileName = getFileName(pointer.metadataLocation());
        return Long.parseLong(fileName.substring(0, fileName.indexOf('-')));
    }

    static String getFileName(String location) {
        return location.substring(location.lastIndexOf('/') + 1);
    }

    String createMetadataLocation(long sequenceNumber) {
        return getLocation("%08d-%s.metadata.json".formatted(sequenceNumber, UUID.randomUUID()));
    }

    private String getLocation(String fileName) {
        return tableLocation + "/" + leaseId + "/" + fileName;
    }

    public String createLocation(String suffix) {
        return getLocation(UUID.randomUUID() + suffix);
    }

    public String getDataLocation(UUID id, int shard) {
        return getLocation(id + (shard == ArchiveFile.ANY_SHARD ? ".parquet" : "-shard" + shard + ".parquet"));
    }
}
