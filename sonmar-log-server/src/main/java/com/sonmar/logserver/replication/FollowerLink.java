package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Replica;
import com.sonmar.logserver.storage.EpochLog;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Streams a leader's entries to one follower, with a few requests in flight; entries that arrive meanwhile share the
 * next request. After any failure it probes for the follower's end with an empty request, and resumes there.
 */
final class FollowerLink {
    private static final int MAX_IN_FLIGHT_COUNT = 4;
    private static final int MAX_REQUEST_BYTES = 512 << 10;

    /** A request has at least one entry, of any size. */
    private static final long MAX_IN_FLIGHT_BYTES = 4 << 20;

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PROBE_DELAY = Duration.ofMillis(20);

    private final ReplicationContext context;
    private final int shard;
    private final EpochLog log;
    private final Replica follower;
    private final BooleanSupplier mustSyncFirst;
    private final Runnable onProgress;
    private long nextPosition;
    private long durableEnd;

    /** The highest durable end of the leader that the follower is known to have received. */
    private long reportedLeaderEnd;

    private int inFlightCount;
    private long inFlightBytes;
    /** Rises at each failure, so that the outcomes of earlier requests are ignored. */
    private int generation;

    private boolean isReading;
    private boolean isProbing;
    private boolean isStopped;

    /** What the reply's handler needs of a request, whose entries can thus be collected. */
    private record SentRequest(int generation, long endPosition, long leaderDurableEnd, long byteCount) {}

    FollowerLink(
            ReplicationContext context,
            int shard,
            EpochLog log,
            Replica follower,
            BooleanSupplier mustSyncFirst,
            Runnable onProgress) {
        this.context = context;
        this.shard = shard;
        this.log = log;
        this.follower = follower;
        this.mustSyncFirst = mustSyncFirst;
        this.onProgress = onProgress;
        durableEnd = log.getFirstPosition();
        reportedLeaderEnd = durableEnd;
    }

    long getDurableEnd() {
        return durableEnd;
    }

    void stop() {
        isStopped = true;
    }

    void sendEntries() {
        nextPosition = Math.max(nextPosition, log.getFirstPosition());
        if (isStopped
                || isProbing
                || isReading
                || inFlightCount >= MAX_IN_FLIGHT_COUNT
                || inFlightBytes >= MAX_IN_FLIGHT_BYTES) {
            return;
        }
        boolean isSyncedFirst = mustSyncFirst.getAsBoolean();
        long endPosition = isSyncedFirst ? log.getDurableEnd() : log.getHighestEnd();
        if (nextPosition >= endPosition) {
            if (inFlightCount == 0
                    && (durableEnd < nextPosition || (isSyncedFirst && reportedLeaderEnd < endPosition))) {
                scheduleProbe();
            }
            return;
        }
        isReading = true;
        int readGeneration = generation;
        // A trim may advance nextPosition while the read waits for the disk.
        long firstPosition = nextPosition;
        log.readEntries(firstPosition, endPosition, MAX_REQUEST_BYTES, entries -> {
            isReading = false;
            if (readGeneration == generation && entries.isEmpty()) {
                scheduleProbe();
            } else if (readGeneration == generation) {
                sendRequest(firstPosition, entries);
            }
            sendEntries();
        });
    }

    private void sendRequest(long firstPosition, List<byte[]> entries) {
        var request = new PeerProtocol.Replicate(
                log.getKind(), shard, log.getEpoch(), firstPosition, entries, log.getDurableEnd());
        nextPosition = firstPosition + entries.size();
        SentRequest sent = new SentRequest(
                generation,
                nextPosition,
                request.leaderDurableEnd(),
                entries.stream().mapToLong(entry -> entry.length).sum());
        inFlightCount++;
        inFlightBytes += sent.byteCount();
        context.loop()
                .handleResult(
                        context.rpc().call(follower.address(), PeerProtocol.REPLICATE, request, REQUEST_TIMEOUT),
                        reply -> onReply(sent, reply),
                        _ -> {
                            if (sent.generation() == generation) {
                                scheduleProbe();
                            }
                        });
    }

    private void onReply(SentRequest request, PeerProtocol.ReplicateReply reply) {
        if (isStopped) {
            return;
        }
        durableEnd = Math.max(durableEnd, reply.durableEnd());
        reportedLeaderEnd = Math.max(reportedLeaderEnd, request.leaderDurableEnd());
        onProgress.run();
        if (request.generation() != generation) {
            return;
        }
        inFlightCount--;
        inFlightBytes -= request.byteCount();
        if (isProbing) {
            isProbing = false;
            nextPosition = reply.acceptedEnd();
        } else if (reply.acceptedEnd() < request.endPosition()) {
            scheduleProbe();
        }
        sendEntries();
    }

    private void scheduleProbe() {
        generation++;
        inFlightCount = 0;
        inFlightBytes = 0;
        isProbing = true;
        context.loop().schedule(PROBE_DELAY, () -> {
            if (!isStopped) {
                sendRequest(nextPosition, List.of());
            }
        });
    }
}
