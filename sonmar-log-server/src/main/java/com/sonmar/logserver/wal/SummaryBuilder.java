package com.sonmar.logserver.wal;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/** Collects the {@link SegmentSummary} of one segment from its durable entries. */
final class SummaryBuilder {
    private final Function<LogKind, StateBuilder> stateBuilderFactory;
    private final Map<LogId, LogBuilder> logs = new LinkedHashMap<>();

    private static final class LogBuilder {
        final StateBuilder state;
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
            return new SegmentSummary.LogContent(id, positions, state.encodeState(), state.encodeKeys());
        }
    }

    SummaryBuilder(Function<LogKind, StateBuilder> stateBuilderFactory) {
        this.stateBuilderFactory = stateBuilderFactory;
    }

    void addEntry(EntryKey key, byte[] entry) {
        LogBuilder log =
                logs.computeIfAbsent(key.getLogId(), id -> new LogBuilder(stateBuilderFactory.apply(id.kind())));
        if (key.position() != log.endPosition) {
            log.startRange(key.position());
        }
        log.endPosition = key.position() + 1;
        log.state.addEntry(key.position(), entry);
    }

    byte[] encodeFile(long salt) {
        return SegmentSummary.encodeFile(
                salt,
                logs.entrySet().stream()
                        .map(log -> log.getValue().buildContent(log.getKey()))
                        .toList());
    }
}
