package com.sonmar.log.client;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.Barrier;
import com.sonmar.log.CatalogCommitter;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitCopy;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Writes barriers that carry the catalog commits which they publish. The commit shard thus holds every acknowledged change of content
 * since its trim position, and a restore can bring a catalog backup up to date.
 *
 * @param appendBarrier commits a barrier unless the last one has its version or a higher one, and returns the last one
 */
record BarrierWriter(LogClient log, CatalogStore catalog, Function<Barrier, CompletableFuture<Barrier>> appendBarrier) {
    CompletableFuture<Barrier> writeBarriers(long catalogVersion) {
        return log.runCutRound()
                .thenApplyAsync(
                        round -> appendMissingBarriers(round.barrierVersion(), catalogVersion),
                        Thread::startVirtualThread);
    }

    /** A leader ignores a barrier below its last one, so the commits go one after another. */
    private Barrier appendMissingBarriers(long completedVersion, long catalogVersion) {
        if (completedVersion < catalogVersion) {
            for (CommitCopy commit : catalog.copyCommits(completedVersion, catalogVersion)) {
                Futures.getResult(appendBarrier.apply(
                        new Barrier(commit.getVersion(), Barrier.NO_COMMIT_ID, CatalogCommitter.encodeCommit(commit))));
            }
        }
        return Futures.getResult(appendBarrier.apply(Barrier.createEmpty(catalogVersion)));
    }
}
