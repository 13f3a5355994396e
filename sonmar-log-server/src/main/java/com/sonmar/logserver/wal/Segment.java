package com.sonmar.logserver.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One use of a WAL file. It is confined to the event loop, except for its constants. */
final class Segment {
    private static final Pattern FILE_NAME = Pattern.compile("segment-(\\d{10})\\.wal");

    final int id;
    final long salt;
    final String fileName;
    final boolean isNewFile;

    private final Map<LogId, Long> endPositions = new HashMap<>();

    /** The entries that a scan of the file should find. */
    private final Map<LogId, RangeSet<Long>> positionsByLog = new LinkedHashMap<>();

    private boolean isDamaged;
    private boolean isAbandoned;
    private long fileBytes;
    private int endOffset = SegmentFormat.HEADER_BYTES;

    Segment(int id, long salt, long fileBytes) {
        this.id = id;
        this.salt = salt;
        this.fileBytes = fileBytes;
        fileName = getFileName(id);
        isNewFile = fileBytes == 0;
    }

    static String getFileName(int id) {
        return String.format(Locale.ROOT, "segment-%010d.wal", id);
    }

    static String getSummaryName(int id) {
        return String.format(Locale.ROOT, "segment-%010d.summary", id);
    }

    static OptionalInt parseId(String fileName) {
        Matcher matcher = FILE_NAME.matcher(fileName);
        return matcher.matches() ? OptionalInt.of(Integer.parseInt(matcher.group(1))) : OptionalInt.empty();
    }

    void addEntry(EntryKey key, EntryLocation location) {
        addPositions(key.getLogId(), Range.closedOpen(key.position(), key.position() + 1));
        endOffset = location.offset() + SegmentFormat.FRAME_HEADER_BYTES + location.entryBytes();
        fileBytes = Math.max(fileBytes, endOffset);
    }

    void addPositions(LogId log, Range<Long> positions) {
        endPositions.merge(log, positions.upperEndpoint(), Math::max);
        positionsByLog.computeIfAbsent(log, _ -> TreeRangeSet.create()).add(positions);
    }

    Map<LogId, RangeSet<Long>> copyPositions() {
        return new LinkedHashMap<>(Maps.transformValues(positionsByLog, TreeRangeSet::create));
    }

    /** A damaged segment gets no further entries, and no longer counts as a copy of {@code lostPositions}. */
    void markDamaged(Map<LogId, RangeSet<Long>> lostPositions) {
        isDamaged = true;
        lostPositions.forEach(
                (log, positions) -> requireNonNull(positionsByLog.get(log)).removeAll(positions));
    }

    /** A segment that fills slowly gets no further entries, and its file is not reused, so that its trimmed entries leave the disk. */
    void markAbandoned() {
        isAbandoned = true;
    }

    boolean isAbandoned() {
        return isAbandoned;
    }

    boolean isDamaged() {
        return isDamaged;
    }

    /** Returns the end of the durable frames, or the file's size if only a summary has listed them. */
    int getScanEndOffset() {
        return endOffset > SegmentFormat.HEADER_BYTES ? endOffset : (int) fileBytes;
    }

    /** Entries are discarded from the start of an epoch, so only each epoch's last one here is tested. */
    boolean hasRetainedEntry(Predicate<EntryKey> isRetained) {
        return endPositions.entrySet().stream()
                .anyMatch(end -> isRetained.test(end.getKey().toKey(end.getValue() - 1)));
    }

    /** All entries of a segment are of one kind. */
    boolean hasKind(LogKind kind) {
        return !endPositions.isEmpty()
                && endPositions.keySet().iterator().next().kind() == kind;
    }

    long getFileBytes() {
        return fileBytes;
    }

    int getEndOffset() {
        return endOffset;
    }
}
