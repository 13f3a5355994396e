package com.sonmar.worker;

import com.sonmar.archive.Archive;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.tail.ShardTail;
import com.sonmar.union.tail.TailStore;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one table's tails current for the shards that this worker owns, so that a query reads only the last entries from
 * the log, and frees what the archive has taken over.
 */
final class TailFollower implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TailFollower.class);
    private static final Duration BUSY_INTERVAL = Duration.ofMillis(100);
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

    /** A read of this many entries may have ended at its size limit, before the committed end. */
    private static final int MIN_TRUNCATED_READ_ENTRY_COUNT = 4;

    private final long tableId;
    private final int shard;
    private final CatalogStore catalogStore;
    private final Archive archive;
    private final TailStore tails;
    private final TailRetention retention;

    /** A segment store that still uses an older snapshot would rebuild a trimmed tail, while every refresh waits. */
    private final LongSupplier requiredStart;

    private boolean hasAwaitedRequiredStart;
    private long lastCatchUpNanos = System.nanoTime();

    TailFollower(
            long tableId,
            int shard,
            CatalogStore catalogStore,
            Archive archive,
            TailStore tails,
            Duration minRetention,
            LongSupplier requiredStart) {
        this.requiredStart = requiredStart;
        this.tableId = tableId;
        this.shard = shard;
        this.catalogStore = catalogStore;
        this.archive = archive;
        this.tails = tails;
        retention = new TailRetention(minRetention);
    }

    /** Runs until the thread is interrupted. */
    @Override
    public void run() {
        boolean isBusy = true;
        while (!Thread.currentThread().isInterrupted()) {
            try {
                Futures.sleep(isBusy ? BUSY_INTERVAL : IDLE_INTERVAL);
                isBusy = false;
                isBusy = followLog(catalogStore.getCached().getTable(tableId));
            } catch (SonmarException e) {
                LOGGER.debug("Cannot follow table {} in shard {}: {}", tableId, shard, e.getMessage());
            }
        }
    }

    /** Returns whether the log has grown. */
    private boolean followLog(TableEntry table) {
        if (!hasAwaitedRequiredStart) {
            // Restored views need an older tail, which includes the one that this follower would create.
            var _ = requiredStart.getAsLong();
            hasAwaitedRequiredStart = true;
        }
        long coveredPosition = archive.loadCoverage(table).positions().get(shard);
        long now = System.nanoTime();
        retention.recordCoverage(coveredPosition, now);
        tails.takeOldestScanStart(tableId, shard).ifPresent(start -> retention.recordScan(start, now));
        ShardTail tail = tails.getTail(table, shard, coveredPosition);
        long trimPosition = retention.findTrimPosition(now);
        if (trimPosition > tail.getView().getStartPosition()) {
            tail.trim(Math.min(trimPosition, requiredStart.getAsLong()));
        }
        long earlierEnd = tail.getView().getEndPosition();
        boolean hasChanges = tail.readCommitted();
        if (tail.getView().getEndPosition() - earlierEnd >= MIN_TRUNCATED_READ_ENTRY_COUNT
                && now - lastCatchUpNanos > IDLE_INTERVAL.toNanos()) {
            lastCatchUpNanos = now;
            tail.readToCommittedEnd();
        }
        return hasChanges;
    }
}
