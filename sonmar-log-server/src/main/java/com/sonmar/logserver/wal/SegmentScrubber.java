package com.sonmar.logserver.wal;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.sonmar.log.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans the segments of a running node repeatedly, as a restart would and past the page cache, so that damage is repaired before
 * a second disk has any. It is confined to the event loop.
 */
final class SegmentScrubber {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentScrubber.class);
    private static final int SLICE_BYTES = 1 << 20;

    /** At most 8 MiB a second, which leaves the disk to the appends. */
    private static final Duration SLICE_DELAY = Duration.ofMillis(125);

    /** @param missingPositions the segment's entries when the scan began, without those that it has found since */
    private record Scan(Segment segment, int endOffset, Map<LogId, RangeSet<Long>> missingPositions) {}

    private final EventLoop loop;
    private final Disk disk;
    private final Executor executor;
    private final WriteAheadLog wal;
    private final Duration interval;
    private final ScrubTarget target;
    private Iterator<Segment> remainingSegments = List.<Segment>of().iterator();

    SegmentScrubber(
            EventLoop loop, Disk disk, Executor executor, WriteAheadLog wal, Duration interval, ScrubTarget target) {
        this.loop = loop;
        this.disk = disk;
        this.executor = executor;
        this.wal = wal;
        this.interval = interval;
        this.target = target;
    }

    void schedulePass() {
        loop.schedule(interval, () -> {
            remainingSegments = wal.listVerifiedSegments().iterator();
            scrubNextSegment();
        });
    }

    private void scrubNextSegment() {
        if (remainingSegments.hasNext()) {
            scrubSegment(remainingSegments.next());
        } else {
            schedulePass();
        }
    }

    private void scrubSegment(Segment segment) {
        scanSlice(new Scan(segment, segment.getScanEndOffset(), segment.copyPositions()), SegmentFormat.HEADER_BYTES);
    }

    private void scanSlice(Scan scan, int offset) {
        loop.schedule(SLICE_DELAY, () -> {
            if (!wal.hasSegment(scan.segment)) {
                finishSegment();
                return;
            }
            loop.handleResult(
                    CompletableFuture.supplyAsync(() -> readSlice(scan, offset), executor),
                    nextOffset -> nextOffset.ifPresentOrElse(next -> scanSlice(scan, next), () -> finishScan(scan)),
                    failure -> {
                        throw failure;
                    });
        });
    }

    /** Returns the offset of the next slice, if the scan continues. */
    private OptionalInt readSlice(Scan scan, int offset) {
        try {
            SegmentScanner scanner = SegmentScanner.openUncached(disk, scan.segment.id, scan.endOffset);
            if (offset == SegmentFormat.HEADER_BYTES && !scanner.hasHeader(scan.segment.salt)) {
                return OptionalInt.empty();
            }
            return scanner.scanFrames(scan.segment.salt, offset, SLICE_BYTES, (key, _, _) -> {
                if (scan.missingPositions.get(key.getLogId()) instanceof RangeSet<Long> positions) {
                    positions.remove(Range.closedOpen(key.position(), key.position() + 1));
                }
            });
        } catch (IOException e) {
            LOGGER.info("cannot scrub {} from offset {}: {}", scan.segment.fileName, offset, e.toString());
            return OptionalInt.empty();
        }
    }

    private void finishScan(Scan scan) {
        scan.missingPositions.values().removeIf(RangeSet::isEmpty);
        if (scan.missingPositions.isEmpty() || !wal.hasSegment(scan.segment)) {
            finishSegment();
            return;
        }
        LOGGER.warn("{} is damaged; rewriting the entries {}", scan.segment.fileName, scan.missingPositions);
        wal.setScrubRepairing(true);
        scan.segment.markDamaged(scan.missingPositions);
        rewriteNextLog(scan.segment, scan.missingPositions.entrySet().iterator());
    }

    private void rewriteNextLog(Segment segment, Iterator<Map.Entry<LogId, RangeSet<Long>>> logs) {
        if (!logs.hasNext()) {
            // What was appended during the scan may follow a corrupt frame header too.
            wal.runAfterSync(() -> scrubSegment(segment));
            return;
        }
        Map.Entry<LogId, RangeSet<Long>> log = logs.next();
        Iterator<Long> positions = log.getValue().asRanges().stream()
                .flatMap(range -> ContiguousSet.create(range, DiscreteDomain.longs()).stream())
                .iterator();
        target.rewriteEntries(log.getKey(), segment.id, positions, () -> rewriteNextLog(segment, logs));
    }

    private void finishSegment() {
        wal.setScrubRepairing(false);
        scrubNextSegment();
    }
}
