package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.Epoch;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.storage.EntryStore;
import com.sonmar.logserver.storage.EpochLog;
import com.sonmar.rpc.NodeAddress;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries of one shard that this node should have and lacks, one request at a time. The same code catches
 * up a new or restarted replica, completes an epoch that is being sealed, and replaces corrupt entries.
 */
final class Backfill {
    private record Gap(EpochLog log, long fromPosition, long endPosition) {}

    private final ReplicationContext context;
    private final ShardRecord record;
    private long openEpochTargetEnd;
    private int sourceIndex;
    private int failureCount;
    private boolean isFetching;
    private boolean isStopped;

    /** Creates the backfill for one version of the shard's record. */
    Backfill(ReplicationContext context, ShardRecord record) {
        this.context = context;
        this.record = record;
    }

    void stop() {
        isStopped = true;
    }

    void copyOpenEpoch(long targetEnd) {
        openEpochTargetEnd = targetEnd;
        fetchNextGap();
    }

    void fetchNextGap() {
        Gap gap = isStopped || isFetching || context.wal().isQueueHalfFull() ? null : findGap();
        if (gap == null) {
            return;
        }
        List<Replica> sources = listSources();
        if (sources.isEmpty()) {
            return;
        }
        isFetching = true;
        NodeAddress address = sources.get(sourceIndex % sources.size()).address();
        var request = new PeerProtocol.Fetch(
                gap.log().getKind(), record.shard(), gap.log().getEpoch(), gap.fromPosition(), gap.endPosition());
        context.loop()
                .handleResult(
                        context.fetchQueue().submitFetch(address, request),
                        reply -> onEntries(gap, reply.entries(), sources.size()),
                        _ -> onEntries(gap, List.of(), sources.size()));
    }

    private void onEntries(Gap gap, List<byte[]> entries, int sourceCount) {
        isFetching = false;
        if (entries.isEmpty() || !entries.stream().allMatch(EntryCodec::hasValidChecksum)) {
            sourceIndex = (sourceIndex + 1) % sourceCount;
            // Once every source has failed, only the next tick tries again.
            if (++failureCount < sourceCount) {
                fetchNextGap();
            }
            return;
        }
        failureCount = 0;
        // All shards may have started a fetch while the queue had room.
        if (!context.wal().isQueueFull()) {
            gap.log().storeEntries(gap.fromPosition(), entries);
            context.meters().counter("sonmar.log.copied.entries").increment(entries.size());
        }
        context.wal().runAfterSync(this::fetchNextGap);
    }

    private @Nullable Gap findGap() {
        Epoch epoch = record.epoch();
        EpochLog openLog =
                context.store().getEpoch(record.shard(), epoch.number()).entries();
        long acceptedEnd = epoch.replicas().contains(context.self()) ? openLog.getHighestEnd() : 0;
        Gap gap = findGap(openLog, Math.max(acceptedEnd, openEpochTargetEnd));
        // A leader cannot take writes, nor trim, without the sealed epochs, so it may use the disk's reserve.
        boolean hasSpace = context.wal().isWritable() || epoch.getLeader().equals(context.self());
        if (!epoch.hasNode(context.self().name()) || !hasSpace) {
            return gap;
        }
        Iterator<EntryStore.SealedLog> sealedLogs =
                context.store().listSealedLogs(record).iterator();
        while (gap == null && sealedLogs.hasNext()) {
            EntryStore.SealedLog sealedLog = sealedLogs.next();
            gap = findGap(sealedLog.log(), sealedLog.endPosition());
        }
        return gap;
    }

    private static @Nullable Gap findGap(EpochLog log, long endPosition) {
        long fromPosition = log.getFirstMissingPosition();
        return fromPosition < endPosition ? new Gap(log, fromPosition, endPosition) : null;
    }

    private List<Replica> listSources() {
        Set<String> holderNames =
                record.getHolders().stream().map(Replica::name).collect(Collectors.toSet());
        return context.peers().getLiveReplicas().stream()
                .filter(replica -> holderNames.contains(replica.name()) && !replica.equals(context.self()))
                .toList();
    }
}
