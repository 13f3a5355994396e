package com.sonmar.log;

import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitCopy;
import com.sonmar.metadata.PendingChange;
import com.sonmar.metadata.TaskLease;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits catalog edits and a commit record atomically: the edits wait as the pending change, and the record is their barrier. */
public record CatalogCommitter(LogClient log, CatalogStore catalogStore) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogCommitter.class);

    /** Lets {@code catalogStore} end the pending changes of failed processes through {@code log}, and refuse DDL for which that has no room. */
    public static void connectCatalog(CatalogStore catalogStore, LogClient log) {
        catalogStore.setArbiter(
                version -> Futures.getResult(log.writeBarrier(version)).commitId());
        catalogStore.setLogSpaceCheck(() -> {
            if (log.getSpace() == LogSpace.EXHAUSTED) {
                throw SqlState.DISK_FULL.toException(
                        "cannot change the catalog: the log's disks are full, and the rest of log.min-free-size is kept for a trim");
            }
        });
    }

    /** Returns a barrier's payload. */
    public static byte[] encodeCommit(CommitCopy commit) {
        byte[] payload = ChecksummedCodec.encodeObject(commit);
        return payload.length <= LogClient.MAX_PAYLOAD_BYTES / 2
                ? payload
                : ChecksummedCodec.encodeObject(new CommitCopy(commit.versions(), null));
    }

    /**
     * Returns the outcome of the edits and the record together. It is {@link RefusalReason#STALE_CATALOG} if another writer of the
     * catalog has aborted the edits. An exception means that neither has committed, unless {@code commitRecord} threw it.
     *
     * @param createEdits derives at least one edit from the latest catalog, or throws; it may be called again
     * @param lease if not null, the edits are refused with SQLSTATE 40001 once it has ended
     * @param commitRecord commits one request that has the given barrier, and the content version that {@code createEdits} last saw
     */
    public CommitResult commitChange(
            Function<Catalog, List<CatalogEdit>> createEdits,
            @Nullable TaskLease lease,
            Function<Barrier, CommitResult> commitRecord) {
        PendingChange change = catalogStore.proposeChange(createEdits, lease);
        // A restore needs the payloads of all earlier barriers, which the log would refuse after this one.
        Futures.getResult(log.writeBarrier(change.baseContentVersion()));
        CommitResult result =
                commitRecord.apply(new Barrier(change.getVersion(), change.commitId(), encodeCommit(change.copy())));
        try {
            boolean isCommitted = catalogStore.endChange(change, result instanceof CommitResult.Committed);
            if (!(result instanceof CommitResult.Unknown)) {
                return result;
            }
            return isCommitted
                    ? new CommitResult.Committed(
                            Futures.getResult(log.runCutRound()).positions())
                    : new CommitResult.Refused(RefusalReason.STALE_CATALOG, "the catalog change was aborted");
        } catch (SonmarException e) {
            LOGGER.warn("The next reader or writer of the catalog will end pending version {}", change.getVersion(), e);
            return result;
        }
    }
}
