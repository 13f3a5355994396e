package com.sonmar.logserver.wal;

import com.google.common.collect.RangeSet;
import com.sonmar.common.error.SonmarException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a disk's segments at start. It scans only those with no valid summary, normally the ones that were active. */
record WalReplay(
        Disk disk,
        SegmentPool pool,
        SegmentVerifier verifier,
        Function<LogKind, StateBuilder> stateBuilderFactory,
        int segmentBytes,
        ReplayTarget target) {
    private static final Logger LOGGER = LoggerFactory.getLogger(WalReplay.class);

    List<Segment> replaySegments() throws IOException {
        Set<String> fileNames = new LinkedHashSet<>(disk.listFiles());
        List<Segment> segments = openSegments(fileNames);
        int scannedCount = 0;
        for (Segment segment : segments) {
            if (!fileNames.contains(Segment.getSummaryName(segment.id)) || !tryRestoreSummary(segment)) {
                scanSegment(segment);
                scannedCount++;
            }
        }
        LOGGER.info("opened {} WAL segments, of which {} needed a scan", segments.size(), scannedCount);
        return segments;
    }

    /** Key blocks come first, because they tell which keys of the entries need no memory. */
    private List<Segment> openSegments(Set<String> fileNames) throws IOException {
        List<Segment> segments = new ArrayList<>();
        List<Segment> entrySegments = new ArrayList<>();
        for (String fileName : fileNames) {
            OptionalInt id = Segment.parseId(fileName);
            if (id.isEmpty()) {
                continue;
            }
            pool.reserveId(id.getAsInt());
            long fileBytes = disk.getFileBytes(fileName);
            ByteBuffer prefix = SegmentScanner.readPrefix(disk, fileName);
            OptionalLong salt = SegmentFormat.decodeSalt(fileName, prefix);
            if (salt.isEmpty()) {
                pool.releaseFile(new SegmentPool.SegmentFile(id.getAsInt(), fileBytes));
            } else {
                (SegmentFormat.hasKeyBlocks(prefix) ? segments : entrySegments)
                        .add(new Segment(id.getAsInt(), salt.getAsLong(), fileBytes));
            }
        }
        segments.addAll(entrySegments);
        return segments;
    }

    private boolean tryRestoreSummary(Segment segment) {
        String fileName = Segment.getSummaryName(segment.id);
        Map<LogId, RangeSet<Long>> positionsByLog = new LinkedHashMap<>();
        Map<LogId, SegmentSummary.LogSummary> logsWithCopies = new HashMap<>();
        try {
            SegmentSummary summary = SegmentSummary.readFile(disk, fileName);
            if (summary.salt() != segment.salt) {
                return false;
            }
            for (SegmentSummary.LogSummary log : summary.logs()) {
                target.restoreState(log.id(), log.state(), () -> log.readKeys(disk, fileName));
                positionsByLog.put(log.id(), log.toPositions());
                if (log.copiesBytes() > 0) {
                    logsWithCopies.put(log.id(), log);
                }
            }
        } catch (IOException | SonmarException e) {
            LOGGER.warn("ignoring torn or corrupt {}: {}", fileName, e.toString());
            return false;
        }
        positionsByLog.forEach(
                (log, positions) -> positions.asRanges().forEach(range -> segment.addPositions(log, range)));
        verifier.addSegment(segment, positionsByLog, logsWithCopies, target);
        return true;
    }

    private void scanSegment(Segment segment) throws IOException {
        // After a process crash the page cache still shows writes that were never forced.
        disk.force(segment.fileName);
        SummaryBuilder summary = new SummaryBuilder(stateBuilderFactory, segmentBytes);
        SegmentScanner.scanSegment(disk, segment.id, segment.salt, (key, entry, location) -> {
            segment.addEntry(key, location);
            summary.addEntry(key, entry);
            target.visitEntry(key, entry, location);
        });
        byte[] content = summary.encodeFile(segment.salt);
        if (pool.tryAllocateOutsideReserve(content.length)) {
            SegmentSummary.writeFile(disk, Segment.getSummaryName(segment.id), content);
        }
    }
}
