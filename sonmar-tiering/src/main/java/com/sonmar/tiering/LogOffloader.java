package com.sonmar.tiering;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.SegmentRange;
import com.sonmar.logoffload.SegmentRetention;
import com.sonmar.metadata.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies old entries to the object store and then trims them, so that neither a stalled table nor {@code cut.retention}
 * fills the log nodes' disks. Every trimmed position is thus offloaded or unneeded. Any number of nodes may run it at once.
 */
final class LogOffloader {
    /** Also bounds the checkpoints that the log nodes write at once. */
    static final int SHARD_PARALLELISM = 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(LogOffloader.class);
    private static final int MAX_SEGMENT_BYTES = 16 << 20;
    private static final int MAX_READ_BYTES = 4 << 20;

    /** A segment is in memory three times while it is encoded, and all together may use a fifth of the heap. */
    private static final long SEGMENT_BYTES =
            Math.min(MAX_SEGMENT_BYTES, Runtime.getRuntime().maxMemory() / (15 * SHARD_PARALLELISM));

    private final TieringContext context;
    private final LogClient walClient;
    private final Runnable backUpRegisters;
    private final IntPredicate isAssignedShard;

    /** The committed ends at the previous successful run; empty before it. */
    private List<Long> previousEnds = List.of();

    private record Segment(SegmentRange range, List<DataEntry> entries) {}

    LogOffloader(TieringContext context, LogClient walClient, Runnable backUpRegisters, IntPredicate isAssignedShard) {
        this.backUpRegisters = backUpRegisters;
        this.context = context;
        this.walClient = walClient;
        this.isAssignedShard = isAssignedShard;
    }

    /** Offloads what was already committed at the previous call. */
    void offloadOldEntries() {
        List<Long> currentEnds = Futures.getResult(walClient.runCutRound()).positions();
        List<Long> ends = previousEnds;
        int[] shards = IntStream.range(0, ends.size()).filter(isAssignedShard).toArray();
        if (shards.length > 0) {
            processShards(shards, (retention, shard) -> {
                if (copyShard(shard, ends.get(shard), retention)) {
                    context.storeVerifier().verifyStore();
                    Futures.getResult(walClient.trim(shard, ends.get(shard)));
                }
            });
        }
        previousEnds = currentEnds;
    }

    /** Stores the catalog, the registers and the committed entries of all shards. It trims nothing, so readers are unaffected. */
    void copyAllEntries() {
        context.storeVerifier().verifyStore();
        // A restore uses a register only with the log up to the positions that were stored with it.
        backUpRegisters.run();
        List<Long> ends = Futures.getResult(walClient.runCutRound()).positions();
        processShards(IntStream.range(0, ends.size()).toArray(), (retention, shard) -> {
            copyShard(shard, ends.get(shard), retention);
            context.offloadStore().deleteCorruptBackupIndexes(shard, ends.get(shard));
        });
        context.backups().repairBackup(context.metadata());
        context.storeVerifier().writeHeartbeat();
    }

    /**
     * Stores the registers, and the untiered entries that were committed before {@code catalog} was read, for the backup of
     * {@code catalog} and later ones. It trims nothing.
     */
    synchronized void copyEntriesOfBackup(Catalog catalog) {
        List<Long> ends = Futures.getResult(walClient.runCutRound()).positions();
        backUpRegisters.run();
        List<List<Long>> coverages = catalog.getTables().stream()
                .map(table -> LogRetention.loadPositions(table, context.archive()))
                .toList();
        runForShards(IntStream.range(0, ends.size()).toArray(), shard -> {
            long start = coverages.stream()
                    .mapToLong(coverage -> coverage.get(shard))
                    .reduce(ends.get(shard), Math::min);
            copyRangeOfBackup(new SegmentRange(shard, start, ends.get(shard)), catalog.getVersion());
        });
    }

    /**
     * Stops at an entry of a catalog version above {@code version}, which the backup would misread. It was appended after the
     * catalog was read, and so was the rest of the shard.
     */
    private void copyRangeOfBackup(SegmentRange range, long version) {
        int shard = range.shard();
        OffloadStore store = context.offloadStore().forBackup(version);
        long trimPosition = Futures.getResult(walClient.readTrimPosition(shard));
        try {
            for (long position = store.findFirstGap(shard, Math.max(range.start(), trimPosition));
                    position < range.end(); ) {
                // The copy of a register has the maximum version.
                Segment segment = readSegment(
                        new SegmentRange(shard, position, range.end()),
                        SEGMENT_BYTES,
                        entry -> entry.catalogVersion() > version && entry.catalogVersion() != Long.MAX_VALUE);
                if (segment.range().end() == position) {
                    return;
                }
                // A cut of an earlier version may still be saved, and needs the entries of other tables.
                position = writeSegment(store, segment, SegmentRetention.ALL);
            }
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            // Another job has trimmed the entries, so they are stored or unneeded.
            copyRangeOfBackup(range, version);
        }
    }

    /** Runs one at a time, which bounds the memory of the segments. */
    private synchronized void processShards(int[] shards, ObjIntConsumer<LogRetention> action) {
        context.storeVerifier().verifyStore();
        long horizon = context.advanceHorizon();
        LogRetention retention =
                new LogRetention(horizon, context.backups().readBackedUpHistory(context.metadata()), context.archive());
        // A restore must know the tables, schemas and registers of all offloaded entries.
        context.backUpLatestCatalog();
        backUpRegisters.run();
        runForShards(shards, shard -> action.accept(retention, shard));
    }

    private static void runForShards(int[] shards, IntConsumer action) {
        try (TaskGroup tasks = new TaskGroup(SHARD_PARALLELISM)) {
            Arrays.stream(shards).forEach(shard -> tasks.submit(() -> action.accept(shard)));
            tasks.awaitCompletion();
        }
    }

    /** Stores the needed entries before {@code endPosition}, and returns whether the log nodes have any. */
    private boolean copyShard(int shard, long endPosition, LogRetention retention) {
        long trimPosition = Futures.getResult(walClient.readTrimPosition(shard));
        long start = retention.findFirstNeededPosition(shard, trimPosition);
        if (start >= endPosition) {
            return false;
        }
        try {
            repairSegments(new SegmentRange(shard, start, endPosition), retention);
            for (long position = context.offloadStore().findFirstGap(shard, start); position < endPosition; ) {
                position = writeSegment(new SegmentRange(shard, position, endPosition), SEGMENT_BYTES, retention);
            }
            return true;
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD
                    && (e.getState() != SqlState.UNDEFINED_FILE
                            || Futures.getResult(walClient.readTrimPosition(shard)) == trimPosition)) {
                throw e;
            }
            // Another job has trimmed the entries, so they are stored or unneeded, and may have deleted their segment.
            return copyShard(shard, endPosition, retention);
        }
    }

    /** Compares the segments that overlap {@code range} with the log, which is trimmed on their word. */
    private void repairSegments(SegmentRange range, LogRetention retention) {
        OffloadStore store = context.offloadStore();
        List<SegmentRange> segments = listSegments(range);
        // The deletion of an index can uncover a shorter segment with the same start.
        while (deleteWrongIndexes(segments, range.start())) {
            segments = listSegments(range);
        }
        for (SegmentRange segment :
                store.findMissingObjects(range.shard(), segments, retention).keySet()) {
            writeSegment(
                    new SegmentRange(range.shard(), Math.max(range.start(), segment.start()), segment.end()),
                    Long.MAX_VALUE,
                    retention);
        }
    }

    private List<SegmentRange> listSegments(SegmentRange range) {
        return context.offloadStore().listRanges(range.shard()).stream()
                .filter(range::overlaps)
                .toList();
    }

    /** Deletes the indexes that lack an entry from {@code fromPosition} on, and returns whether there was one. */
    private boolean deleteWrongIndexes(List<SegmentRange> segments, long fromPosition) {
        List<SegmentRange> wrongSegments = segments.stream()
                .filter(segment -> !matchesLog(segment, fromPosition))
                .toList();
        for (SegmentRange segment : wrongSegments) {
            LOGGER.error("Replacing the offloaded {}, whose index does not match this log", segment);
            context.offloadStore().deleteIndex(segment);
        }
        return !wrongSegments.isEmpty();
    }

    private boolean matchesLog(SegmentRange segment, long fromPosition) {
        for (long position = Math.max(fromPosition, segment.start()); position < segment.end(); ) {
            ReadResult result = readEntries(segment.shard(), position);
            if (result.nextPosition() == position) {
                // Every segment of this log ends at a committed position.
                if (Futures.getResult(walClient.runCutRound()).positions().get(segment.shard()) < segment.end()) {
                    return false;
                }
            } else if (!context.offloadStore().isIndexed(segment, result.entries())) {
                return false;
            }
            position = result.nextPosition();
        }
        return true;
    }

    private ReadResult readEntries(int shard, long position) {
        return Futures.getResult(
                walClient.read(new ReadRequest(shard, position, null, MAX_READ_BYTES, Duration.ofSeconds(1))));
    }

    /** Stores a prefix of {@code maxRange} with about {@code maxBytes} at most, and returns its end. */
    private long writeSegment(SegmentRange maxRange, long maxBytes, LogRetention retention) {
        return writeSegment(context.offloadStore(), readSegment(maxRange, maxBytes, _ -> false), retention);
    }

    private long writeSegment(OffloadStore store, Segment segment, SegmentRetention retention) {
        store.writeSegment(segment.range(), segment.entries(), retention);
        context.meterRegistry().counter("sonmar.log.offloaded.bytes").increment((double) segment.entries().stream()
                .mapToLong(OffloadStore::getSizeInBytes)
                .sum());
        return segment.range().end();
    }

    /** Reads a prefix of {@code maxRange} with about {@code maxBytes} at most, which ends before the first entry that {@code isExcluded} accepts. */
    private Segment readSegment(SegmentRange maxRange, long maxBytes, Predicate<DataEntry> isExcluded) {
        List<DataEntry> entries = new ArrayList<>();
        long byteCount = 0;
        long position = maxRange.start();
        long end = maxRange.end();
        while (position < end && byteCount < maxBytes) {
            ReadResult result = readEntries(maxRange.shard(), position);
            for (DataEntry entry : result.entries()) {
                if (isExcluded.test(entry)) {
                    end = Math.min(end, entry.position());
                } else if (entry.position() < end) {
                    entries.add(entry);
                    byteCount += OffloadStore.getSizeInBytes(entry);
                }
            }
            position = Math.min(end, result.nextPosition());
        }
        return new Segment(new SegmentRange(maxRange.shard(), maxRange.start(), position), entries);
    }
}
