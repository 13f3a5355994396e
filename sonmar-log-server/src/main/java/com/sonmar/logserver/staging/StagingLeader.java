package com.sonmar.logserver.staging;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.logserver.replication.KeyRunReader;
import com.sonmar.logserver.replication.Leader;
import com.sonmar.logserver.replication.LeaderRole;
import com.sonmar.logserver.storage.WriteRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The leader of a data shard in one epoch. It appends any part for which the disks have room. */
public record StagingLeader(Leader leader, PartTrimmer trimmer) implements LeaderRole {
    @Override
    public void runTick() {
        trimmer.runTick();
    }

    /** Returns the part's staging index once two replicas have fsynced it. */
    public CompletableFuture<Long> stagePart(byte[] entry) {
        if (leader.findCapacityFailure(entry.length) instanceof SonmarException failure) {
            if (failure.getState() == SqlState.DISK_FULL) {
                trimmer.onDiskFull();
            }
            throw failure;
        }
        long index = leader.getAppendedEnd();
        return leader.appendEntry(entry).thenApply(_ -> index);
    }

    /** Searches the streams and idempotency keys of releases before 0.4.0. Of those keys, only registrations have fingerprints. */
    public CompletableFuture<ClientProtocol.LegacyKeyReply> findLegacyKey(ClientProtocol.FindLegacyKey request) {
        CompletableFuture<Optional<WriteRecord>> search;
        if (request.id() instanceof WriteId.Keyed id) {
            KeyRunReader reader = leader.getKeyRuns();
            List<KeyRun> runs =
                    request.isRegistration() ? reader.listCandidateRuns(id, 0) : reader.listRuns(request.minPosition());
            search = reader.searchRuns(runs, id, request.minPosition());
        } else {
            search = CompletableFuture.completedFuture(
                    Optional.ofNullable(leader.getHistory().findRecord(request.id())));
        }
        return search.thenApply(found -> found.map(
                        record -> new ClientProtocol.LegacyKeyReply(true, record.rowCount(), record.registration()))
                .orElseGet(() -> new ClientProtocol.LegacyKeyReply(false, 0, new byte[0])));
    }
}
