package com.sonmar.log.restore;

import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.restore.RestoreProtocol.Inventory;
import com.sonmar.metadata.CommitCopy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a restored log takes from the log nodes' disks.
 *
 * @param shards the data shards, and then the commit shard
 * @param startPositions from where the disks have each data shard's entries
 * @param commits the catalog commits that the recovered barriers have published after the backup
 * @param registerNames the registers that the recovered commit records write
 * @param lossReason which acknowledged writes may be missing, and why; null if none can be
 */
public record RecoveredLog(
        List<RecoveredShard> shards,
        List<Long> startPositions,
        List<Long> endPositions,
        List<CommitCopy> commits,
        Set<String> registerNames,
        @Nullable String lossReason) {
    /** Returns a log with no commit record, whose first one will have the ends of {@code dataShards}. Those have no staged part. */
    public static RecoveredLog withoutRecords(List<RecoveredShard> dataShards, List<Inventory> disks) {
        int commitShard = CommitRecord.getCommitShard(dataShards.size());
        RecoveredShard chain = new ChainBuilder(commitShard, disks).buildChain(0);
        List<RecoveredShard> shards = new ArrayList<>(dataShards);
        shards.add(chain.withoutEntries(0, "no disk has the commit records that follow the backup"));

        // A log from before the commit shard has no trace of it.
        boolean mayHaveCommits = disks.stream()
                .anyMatch(disk -> disk.commitShard() != null
                        || !disk.firstPartIndexesByShard().isEmpty()
                        || (chain.lossReason() != null
                                && disk.records().stream().anyMatch(record -> record.shard() == commitShard)));
        Map<String, List<Integer>> shardsByReason = new LinkedHashMap<>();
        for (RecoveredShard shard : mayHaveCommits ? shards : dataShards) {
            if (shard.lossReason() instanceof String reason) {
                shardsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(shard.shard());
            }
        }
        return new RecoveredLog(
                shards,
                dataShards.stream().map(RecoveredShard::trimPosition).toList(),
                dataShards.stream().map(RecoveredShard::endPosition).toList(),
                List.of(),
                Set.of(),
                shardsByReason.entrySet().stream()
                        .map(group -> "shards " + group.getValue() + ": " + group.getKey())
                        .reduce((first, second) -> first + "; " + second)
                        .orElse(null));
    }
}
