package com.sonmar.logserver.commit;

import static java.util.Objects.requireNonNull;

import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.replication.PeerProtocol;
import com.sonmar.logserver.replication.ReplicationContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed records into this node's {@link CommitIndex}, with one long poll at a time. It asks the leader, and the other
 * holders if the leader is down, unreachable or lacks a sealed record.
 */
public final class CommitFollower {
    private static final Duration POLL_WAIT = Duration.ofMillis(250);

    /** A poll that may have to wait for a disk. */
    private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    /** The index stays current for this many failure timeouts without a reply, which covers a failover. */
    private static final int STALE_TIMEOUT_FACTOR = 2;

    private final ReplicationContext context;
    private final CommitIndex index;
    private final RecordReader localReader;
    private @Nullable ShardRecord record;
    private @Nullable Replica source;

    /** Rises with each poll, so that the outcomes of earlier ones are ignored. */
    private int generation;

    private int failureCount;
    private long silentTicks;

    public CommitFollower(ReplicationContext context, CommitIndex index, RecordReader localReader) {
        this.context = context;
        this.index = index;
        this.localReader = localReader;
    }

    /** Takes a newer record of the commit shard. */
    public void applyRecord(ShardRecord newRecord) {
        boolean isNewEpoch =
                record == null || record.epoch().number() != newRecord.epoch().number();
        record = newRecord;
        if (index.applyTrim(newRecord.trimPosition()) || isNewEpoch) {
            failureCount = 0;
            sendPoll();
        }
    }

    public void runTick() {
        if (++silentTicks > STALE_TIMEOUT_FACTOR * context.options().getFailureTicks()) {
            index.markStale();
        }
        if (source != null && !listSources().contains(source)) {
            sendPoll();
        }
    }

    public void stop() {
        generation++;
        source = null;
    }

    private void sendPoll() {
        int pollGeneration = ++generation;
        List<Replica> sources = listSources();
        source = sources.get(failureCount % sources.size());
        var request = new PeerProtocol.Follow(
                index.getRecordEnd(), index.isCurrent() || index.findState() == null ? POLL_WAIT : Duration.ZERO);
        context.loop()
                .handleResult(
                        source.equals(context.self())
                                ? localReader.readRecords(request)
                                : context.rpc()
                                        .call(
                                                source.address(),
                                                PeerProtocol.FOLLOW,
                                                request,
                                                index.isCurrent()
                                                        ? context.options().failureTimeout()
                                                        : REPLAY_TIMEOUT),
                        reply -> {
                            if (pollGeneration == generation) {
                                onReply(reply, sources.size());
                            }
                        },
                        _ -> {
                            if (pollGeneration == generation) {
                                onFailure(sources.size());
                            }
                        });
    }

    private void onReply(PeerProtocol.FollowReply reply, int sourceCount) {
        if (!reply.entries().stream().allMatch(EntryCodec::hasValidChecksum)) {
            onFailure(sourceCount);
            return;
        }
        failureCount = 0;
        silentTicks = 0;
        index.applyRecords(reply);
        sendPoll();
    }

    private void onFailure(int sourceCount) {
        int failedGeneration = generation;
        context.loop().schedule(++failureCount % sourceCount == 0 ? RETRY_DELAY : Duration.ZERO, () -> {
            if (failedGeneration == generation) {
                sendPoll();
            }
        });
    }

    /** Returns the live holders that can have the next record, or the leader if there are none. */
    private List<Replica> listSources() {
        ShardRecord known = requireNonNull(record);
        boolean isSealed = index.getRecordEnd() < known.epoch().startPosition();
        List<Replica> sources = new ArrayList<>();
        for (Replica holder : known.getHolders()) {
            for (Replica node : context.peers().getLiveReplicas()) {
                if (!node.name().equals(holder.name())) {
                    continue;
                }
                if (!node.equals(context.self())) {
                    sources.add(node);
                } else if (isSealed || node.equals(known.epoch().getLeader())) {
                    sources.addFirst(node);
                }
            }
        }
        return sources.isEmpty() ? List.of(known.epoch().getLeader()) : sources;
    }
}
