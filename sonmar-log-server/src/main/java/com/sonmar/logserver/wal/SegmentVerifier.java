package com.sonmar.logserver.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.RangeSet;
import com.sonmar.common.error.SonmarException;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.wal.ReplayTarget.VerifiedEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans the segments of which a start has read only the summaries, one at a time while the node serves. That checks
 * every entry and finds its location. A segment that a read waits for goes first. It is confined to the event loop.
 */
final class SegmentVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentVerifier.class);

    private record Task(
            Segment segment,
            Map<LogId, RangeSet<Long>> positionsByLog,
            Map<LogId, SegmentSummary.LogSummary> logsWithCopies,
            ReplayTarget target) {}

    private final EventLoop loop;
    private final Disk disk;
    private final Executor executor;
    private final SequencedMap<Integer, Task> tasksBySegment = new LinkedHashMap<>();
    private final SequencedMap<Integer, List<Runnable>> callbacksBySegment = new LinkedHashMap<>();

    SegmentVerifier(EventLoop loop, Disk disk, Executor executor) {
        this.loop = loop;
        this.disk = disk;
        this.executor = executor;
    }

    void addSegment(
            Segment segment,
            Map<LogId, RangeSet<Long>> positionsByLog,
            Map<LogId, SegmentSummary.LogSummary> logsWithCopies,
            ReplayTarget target) {
        positionsByLog.forEach((log, positions) -> target.addUnverifiedEntries(log, segment.id, positions));
        tasksBySegment.put(segment.id, new Task(segment, positionsByLog, logsWithCopies, target));
    }

    boolean isFinished() {
        return tasksBySegment.isEmpty();
    }

    boolean isVerified(int segmentId) {
        return !tasksBySegment.containsKey(segmentId);
    }

    /** The segment must be unverified. */
    void runAfterVerification(int segmentId, Runnable callback) {
        callbacksBySegment.computeIfAbsent(segmentId, _ -> new ArrayList<>()).add(callback);
    }

    /**
     * Reads the copies of the entries of {@code log} in the summaries of unverified segments. It stops after {@code maxBytes}, or at a
     * summary that has no intact copies.
     */
    CompletableFuture<Map<Long, byte[]>> readCopies(LogId log, Iterator<Integer> segmentIds, int maxBytes) {
        Map<Integer, SegmentSummary.LogSummary> summariesBySegment = new LinkedHashMap<>();
        for (long byteCount = 0; byteCount < maxBytes && segmentIds.hasNext(); ) {
            Task task = requireNonNull(tasksBySegment.get(segmentIds.next()));
            SegmentSummary.LogSummary summary = task.logsWithCopies.get(log);
            if (summary == null) {
                break;
            }
            byteCount += summariesBySegment.put(task.segment.id, summary) == null ? summary.copiesBytes() : 0;
        }
        return summariesBySegment.isEmpty()
                ? CompletableFuture.completedFuture(Map.of())
                : CompletableFuture.supplyAsync(() -> readSummaries(summariesBySegment), executor);
    }

    private Map<Long, byte[]> readSummaries(Map<Integer, SegmentSummary.LogSummary> summariesBySegment) {
        Map<Long, byte[]> entries = new HashMap<>();
        try {
            for (Map.Entry<Integer, SegmentSummary.LogSummary> summary : summariesBySegment.entrySet()) {
                entries.putAll(summary.getValue()
                        .readCopies(disk, Segment.getSummaryName(summary.getKey()))
                        .entriesByPosition());
            }
        } catch (IOException | SonmarException e) {
            LOGGER.warn("ignoring a summary's commit records: {}", e.toString());
        }
        return entries;
    }

    /** Verifies all segments. It is called once, after the last one was added. */
    void verifySegments() {
        if (tasksBySegment.isEmpty()) {
            return;
        }
        Task task = callbacksBySegment.isEmpty()
                ? tasksBySegment.firstEntry().getValue()
                : requireNonNull(
                        tasksBySegment.get(callbacksBySegment.firstEntry().getKey()));
        loop.handleResult(
                CompletableFuture.supplyAsync(() -> scanSegment(task), executor),
                entries -> reportNextLog(task, task.positionsByLog.entrySet().iterator(), entries),
                failure -> {
                    throw failure;
                });
    }

    private ListMultimap<LogId, VerifiedEntry> scanSegment(Task task) {
        ListMultimap<LogId, VerifiedEntry> entries = ArrayListMultimap.create();
        try {
            SegmentScanner.scanSegment(disk, task.segment.id, task.segment.salt, (key, entry, location) -> {
                // The summary has no state of other frames, such as those of a batch whose fdatasync failed.
                RangeSet<Long> positions = task.positionsByLog.get(key.getLogId());
                if (positions != null && positions.contains(key.position())) {
                    long tableId = EntryCodec.decodeHeader(entry).tableId();
                    entries.put(key.getLogId(), new VerifiedEntry(key.position(), location, tableId));
                }
            });
        } catch (IOException e) {
            LOGGER.warn("cannot read the rest of {}: {}", task.segment.fileName, e.toString());
        }
        return entries;
    }

    /** Each log is one task of the loop, so that appends pass between them. */
    private void reportNextLog(
            Task task, Iterator<Map.Entry<LogId, RangeSet<Long>>> logs, ListMultimap<LogId, VerifiedEntry> entries) {
        int segmentId = task.segment.id;
        if (logs.hasNext()) {
            Map.Entry<LogId, RangeSet<Long>> log = logs.next();
            task.target.finishVerification(log.getKey(), segmentId, log.getValue(), entries.get(log.getKey()));
            loop.execute(() -> reportNextLog(task, logs, entries));
            return;
        }
        tasksBySegment.remove(segmentId);
        List<Runnable> callbacks = callbacksBySegment.remove(segmentId);
        if (callbacks != null) {
            callbacks.forEach(Runnable::run);
        }
        if (tasksBySegment.isEmpty()) {
            LOGGER.info("verified every WAL segment");
        }
        verifySegments();
    }
}
