package com.sonmar.log.restore;

import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.metadata.CommitCopy;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls from a restore to a log node whose disk has outlived the metadata. */
public final class RestoreProtocol {
    public static final RpcMethod<Scan, Inventory> SCAN = new RpcMethod<>("log.scanDisk", Scan.class, Inventory.class);

    /** Returns the first commit records of a range that the last scan has found, at least one. */
    public static final RpcMethod<EntryRange, Entries> READ_RECORDS =
            new RpcMethod<>("log.readCommitRecords", EntryRange.class, Entries.class);

    /** Returns those of the given logs that the disk belongs to. */
    public static final RpcMethod<LogIds, LogIds> FIND_LOG_IDS =
            new RpcMethod<>("log.findLogIds", LogIds.class, LogIds.class);

    /** Returns the unverified cluster ID in the node's data directory, or an empty string. The request's value is unused. */
    public static final RpcMethod<Boolean, String> READ_CLUSTER_ID =
            new RpcMethod<>("log.readClusterId", Boolean.class, String.class);

    /** Makes the disk belong also to the log with the given ID. */
    public static final RpcMethod<String, Boolean> ADD_LOG_ID =
            new RpcMethod<>("log.addLogId", String.class, Boolean.class);

    private RestoreProtocol() {}

    public record LogIds(List<String> values) {}

    public record Entries(List<byte[]> values) {}

    /** Names the log and the catalog version of the backup. */
    public record Scan(String logId, long catalogVersion) {}

    /**
     * What one disk holds.
     *
     * @param records the last record of each shard that the node has seen
     * @param commits the catalog commits after the backup that a release without a commit shard has stored
     * @param registers the newest copy of each register that such a release has stored
     * @param firstPartIndexesByShard the lowest index of a staged part
     * @param commitShard the shard of the commit records; null if the disk has none
     */
    public record Inventory(
            Replica node,
            List<ShardRecord> records,
            List<EntryRange> ranges,
            List<StoredRun> keyRuns,
            List<CommitCopy> commits,
            List<RegisterCopy> registers,
            Map<Integer, Long> firstPartIndexesByShard,
            @Nullable Integer commitShard) {}

    /** Consecutive intact entries, committed or not. */
    public record EntryRange(int shard, long epoch, long startPosition, long endPosition) {}

    /** A run of idempotency keys, committed or not, of which the disk has all blocks but {@code missingBlockIndexes}. */
    public record StoredRun(int shard, KeyRun run, List<Long> missingBlockIndexes) {}
}
