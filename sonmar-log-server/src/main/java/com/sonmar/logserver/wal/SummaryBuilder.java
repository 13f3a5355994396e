package com.sonmar.logserver.wal;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Collects the {@link SegmentSummary} of one segment from its durable entries. */
final class SummaryBuilder {
    /** Beyond this share of a segment, its commit records are not copied, since a scan then reads little else. */
    private static final int MAX_COPIED_FRACTION = 8;

    private final Function<LogKind, StateBuilder> stateBuilderFactory;
    private final Map<LogId, LogBuilder> logs = new LinkedHashMap<>();
    private long remainingCopyBytes;

    private static final class LogBuilder {
        final StateBuilder state;
        final Map<Long, byte[]> copies = new TreeMap<>();
        final RangeSet<Long> positions = TreeRangeSet.create();

        /** The latest consecutive positions, which are not in {@link #positions} yet. */
        long startPosition;

        long endPosition;

        LogBuilder(StateBuilder state) {
            this.state = state;
        }

        void startRange(long position) {
            positions.add(Range.closedOpen(startPosition, endPosition));
            startPosition = position;
        }

        SegmentSummary.LogContent buildContent(LogId id) {
            startRange(endPosition);
            return new SegmentSummary.LogContent(
                    id,
                    positions,
                    state.encodeState(),
                    state.encodeKeys(),
                    copies.isEmpty() ? new byte[0] : MessageCodec.encode(new SegmentSummary.EntryCopies(copies)));
        }
    }

    SummaryBuilder(Function<LogKind, StateBuilder> stateBuilderFactory, int segmentBytes) {
        this.stateBuilderFactory = stateBuilderFactory;
        remainingCopyBytes = segmentBytes / MAX_COPIED_FRACTION;
    }

    void addEntry(EntryKey key, byte[] entry) {
        LogBuilder log =
                logs.computeIfAbsent(key.getLogId(), id -> new LogBuilder(stateBuilderFactory.apply(id.kind())));
        if (key.position() != log.endPosition) {
            log.startRange(key.position());
        }
        log.endPosition = key.position() + 1;
        log.state.addEntry(key.position(), entry);
        if (remainingCopyBytes >= 0 && EntryCodec.decodeHeader(entry).kind() == EntryHeader.Kind.COMMIT) {
            log.copies.put(key.position(), entry);
            remainingCopyBytes -= entry.length;
            if (remainingCopyBytes < 0) {
                logs.values().forEach(builder -> builder.copies.clear());
            }
        }
    }

    byte[] encodeFile(long salt) {
        return SegmentSummary.encodeFile(
                salt,
                logs.entrySet().stream()
                        .map(log -> log.getValue().buildContent(log.getKey()))
                        .toList());
    }
}
