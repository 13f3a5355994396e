package com.sonmar.tiering;

import com.google.common.collect.Comparators;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.CutRound;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogSpace;
import com.sonmar.logoffload.OffloadedCuts;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides when, and to which cut, the log is trimmed ahead of {@code cut.retention}. One thread uses it. */
final class LogTrimmer {
    /** A log node starts a new file only for an entry, so a shard that gets none for this long would keep its trimmed ones. */
    static final Duration MAX_SHARD_IDLE_TIME = Duration.ofMinutes(10);

    private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(2);
    /** No table has this ID. */
    private static final long FILLER_TABLE_ID = Long.MAX_VALUE;

    private final LogClient log;
    private final OffloadedCuts backupCuts;
    private final Consumer<List<Long>> trim;
    private final Periods periods;
    /** The cut of the next trim; null until this node has the job. */
    private @Nullable Sample target;
    /** The cut at the last search for idle shards. */
    private @Nullable Sample idleSample;

    /**
     * @param offloadInterval the least age of trimmed entries while the disks have space
     * @param backupInterval the time between two of the backups' cuts
     */
    record Periods(Duration offloadInterval, Duration backupInterval, Duration maxShardIdleTime) {
        Duration getCheckInterval() {
            return Comparators.min(offloadInterval.dividedBy(2), MAX_CHECK_INTERVAL);
        }
    }

    private record Sample(List<Long> positions, long nanos) {
        boolean isOlderThan(Duration age) {
            return System.nanoTime() - nanos >= age.toNanos();
        }
    }

    /** {@code trim} backs up the cluster, and then trims the log to a cut. */
    LogTrimmer(LogClient log, OffloadedCuts backupCuts, Consumer<List<Long>> trim, Periods periods) {
        this.log = log;
        this.backupCuts = backupCuts;
        this.trim = trim;
        this.periods = periods;
    }

    /** Trims the log if that is due, and this node has the job. */
    void runCheck(boolean isAssigned) {
        if (!isAssigned) {
            target = null;
            return;
        }
        CutRound round = Futures.getResult(log.runCutRound());
        Sample fresh = new Sample(round.positions(), System.nanoTime());
        if (target == null) {
            // The backups' cuts outlast the previous holder of the job, and this process.
            backupCuts
                    .findEarlierCut(periods.offloadInterval.dividedBy(periods.backupInterval))
                    .ifPresent(this::trimIfBehind);
            target = fresh;
        }
        if (log.getSpace() != LogSpace.SUFFICIENT) {
            trimIfBehind(fresh.positions);
        }
        if (target.isOlderThan(periods.offloadInterval)) {
            trim.accept(target.positions);
            target = fresh;
        }
        if (!(idleSample instanceof Sample earlier)
                || (earlier.isOlderThan(periods.maxShardIdleTime) && appendToIdleShards(earlier.positions, round))) {
            idleSample = fresh;
        }
    }

    private void trimIfBehind(List<Long> positions) {
        if (IntStream.range(0, positions.size())
                .anyMatch(shard -> Futures.getResult(log.readTrimPosition(shard)) < positions.get(shard))) {
            trim.accept(positions);
        }
    }

    /** Returns false if the entries were not committed, so that the next check repeats it. */
    private boolean appendToIdleShards(List<Long> earlierPositions, CutRound round) {
        List<LogPart> parts = IntStream.range(0, earlierPositions.size())
                .filter(shard -> earlierPositions.get(shard) > 0
                        && earlierPositions.get(shard).equals(round.positions().get(shard)))
                .mapToObj(shard -> new LogPart(shard, FILLER_TABLE_ID, 0, new byte[1]))
                .toList();
        return parts.isEmpty()
                || (log.getSpace() == LogSpace.SUFFICIENT
                        && Futures.getResult(log.commit(CommitRequest.createBuilder(round.barrierVersion())
                                        .addParts(log.stageParts(parts).stream()
                                                .map(Futures::getResult)
                                                .toList())
                                        .buildRequest()))
                                instanceof CommitResult.Committed);
    }
}
