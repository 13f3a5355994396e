package com.sonmar.log.client;

import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitCopy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Writes barriers that carry the catalog commits which they publish. Each shard thus holds every acknowledged change of content
 * since its trim position, and a restore can bring a catalog backup up to date.
 *
 * @param appendBarrier appends a barrier with a version and a payload to every shard
 */
record BarrierWriter(
        LogClient log, CatalogStore catalog, BiFunction<Long, byte[], CompletableFuture<Void>> appendBarrier) {
    CompletableFuture<Void> writeBarriers(long catalogVersion) {
        return log.runCutRound()
                .thenAcceptAsync(
                        round -> appendMissingBarriers(round.barrierVersion(), catalogVersion),
                        Thread::startVirtualThread);
    }

    /** A leader ignores a barrier below its last one, so the commits go one after another. */
    private void appendMissingBarriers(long completedVersion, long catalogVersion) {
        if (completedVersion >= catalogVersion) {
            return;
        }
        List<CommitCopy> commits = catalog.copyCommits(completedVersion, catalogVersion);
        for (CommitCopy commit : commits) {
            Futures.getResult(appendBarrier.apply(commit.getVersion(), encodeCommit(commit)));
        }
        if (commits.isEmpty() || commits.getLast().getVersion() < catalogVersion) {
            Futures.getResult(appendBarrier.apply(catalogVersion, new byte[0]));
        }
    }

    private static byte[] encodeCommit(CommitCopy commit) {
        byte[] payload = ChecksummedCodec.encodeObject(commit);
        return payload.length <= LogClient.MAX_PAYLOAD_BYTES
                ? payload
                : ChecksummedCodec.encodeObject(new CommitCopy(commit.versions(), null));
    }
}
