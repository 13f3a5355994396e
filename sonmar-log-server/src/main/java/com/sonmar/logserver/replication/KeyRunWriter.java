package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.KeyManifest;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.storage.KeyBlock;
import com.sonmar.logserver.storage.KeyedRecordTable;
import com.sonmar.logserver.storage.WriteRecord;
import com.sonmar.logserver.wal.LogKind;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves a leader's idempotency keys from memory to disk, one {@link KeyRun} at a time: it commits the run's blocks, and
 * then lists them in the shard's {@link KeyManifest}, which makes every replica forget those keys. A run is never
 * rewritten; it leaves the manifest when its newest key has expired.
 */
final class KeyRunWriter {
    /** Clients' appends share the WAL's queue, and wait for at most this many of a shard's blocks. */
    private static final int MAX_UNCOMMITTED_BLOCK_COUNT = 64;

    /** A restart of the next leader extends the retention of the keys by at most this and its downtime. */
    private static final Duration MAX_CLOCK_INTERVAL = Duration.ofSeconds(10);

    private final ReplicationContext context;
    private final KeyOptions options;
    private final Leader leader;
    private final QuorumWriter blocks;

    /** The manifest's clock minus this process's. */
    private final long clockOffsetNanos;

    /** The run that is being encoded, committed or listed. */
    private @Nullable KeyRun pendingRun;

    private boolean isProposing;

    KeyRunWriter(ReplicationContext context, Leader leader, long manifestNanos) {
        this.context = context;
        this.leader = leader;
        options = context.options().keys();
        blocks = new QuorumWriter(context, leader.getRecord(), LogKind.KEY_BLOCKS);
        clockOffsetNanos = leader.getRecord().keys().clockNanos() - manifestNanos;
    }

    void stop() {
        blocks.stop();
    }

    boolean hasLostBlock() {
        return blocks.hasLostEntry();
    }

    void runTick() {
        blocks.runTick();
        updateManifest();
        if (leader.isServing() && leader.getHistory().getKeyedRecordBytes() >= options.runHeapBytes()) {
            startRun();
        }
    }

    /** Starts to write the oldest committed keys that are in memory, unless a run is pending. */
    void startRun() {
        if (pendingRun != null) {
            return;
        }
        ChainHistory history = leader.getHistory();
        long committedEnd = leader.getCommits().getCommittedEnd();
        // A backlog, as after a metadata outage, is divided to bound the memory of the copies.
        long endPosition = history.streamKeyedPositions(committedEnd)
                .sorted()
                .skip(2 * options.runHeapBytes() / KeyedRecordTable.RECORD_BYTES)
                .map(position -> position + 1)
                .findFirst()
                .orElse(committedEnd);
        List<WriteRecord> records = history.listKeyedRecords(endPosition);
        if (records.isEmpty()) {
            return;
        }
        KeyRun run = new KeyRun(
                leader.getRecord().keys().endPosition(),
                endPosition,
                leader.getRecord().epoch().number(),
                blocks.getAppendedEnd(),
                KeyBlock.computeBlockCount(records),
                records.stream()
                        .mapToLong(record -> record.storedNanos() + clockOffsetNanos)
                        .max()
                        .orElseThrow());
        pendingRun = run;
        context.loop()
                .handleResult(
                        CompletableFuture.supplyAsync(
                                () -> KeyBlock.encodeEntries(run, records), context.backgroundExecutor()),
                        entries -> appendBlocks(entries.iterator()),
                        failure -> {
                            throw failure;
                        });
    }

    private void appendBlocks(Iterator<byte[]> entries) {
        if (!entries.hasNext()) {
            updateManifest();
        } else if (leader.isServing()) {
            for (int count = 0; count < MAX_UNCOMMITTED_BLOCK_COUNT && entries.hasNext(); count++) {
                blocks.appendEntry(entries.next());
            }
            // It fails only after a seal, and the next leader writes a run of its own.
            context.loop()
                    .handleResult(
                            blocks.getCommits().awaitCommit(blocks.getAppendedEnd()),
                            _ -> appendBlocks(entries),
                            _ -> {});
        }
    }

    /** Lists a committed run, removes the expired ones and saves the clock. A lost proposal is repeated at the next tick. */
    private void updateManifest() {
        if (isProposing || !leader.isServing()) {
            return;
        }
        ShardRecord record = leader.getRecord();
        KeyManifest manifest = record.keys();
        if (pendingRun != null && pendingRun.endPosition() <= manifest.endPosition()) {
            pendingRun = null;
        }
        long clockNanos = context.loop().getNanos() + clockOffsetNanos;
        long retentionNanos = options.retention().toNanos();
        if (pendingRun != null
                && pendingRun.getEndBlockIndex() <= blocks.getCommits().getCommittedEnd()) {
            manifest = manifest.withBlocks(
                    new KeyManifest.BlockRange(
                            pendingRun.epoch(), pendingRun.firstBlockIndex(), pendingRun.getEndBlockIndex()),
                    pendingRun.endPosition());
        } else if (!manifest.hasBlocks()
                || clockNanos - manifest.clockNanos() < Math.min(retentionNanos, MAX_CLOCK_INTERVAL.toNanos())) {
            return;
        }
        for (KeyRun run : leader.getKeyRuns().listRuns(0)) {
            if (clockNanos - run.clockNanos() < retentionNanos) {
                break;
            }
            manifest = manifest.withoutBlocksBefore(run.epoch(), run.getEndBlockIndex());
        }
        isProposing = true;
        context.directory().propose(record.withKeys(manifest.withClock(clockNanos)), () -> isProposing = false);
    }
}
