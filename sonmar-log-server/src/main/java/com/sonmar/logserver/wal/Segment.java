package com.sonmar.logserver.wal;

import java.util.HashMap;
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
        extendLog(key.getLogId(), key.position() + 1);
        endOffset = location.offset() + SegmentFormat.FRAME_HEADER_BYTES + location.entryBytes();
        fileBytes = Math.max(fileBytes, endOffset);
    }

    void extendLog(LogId log, long endPosition) {
        endPositions.merge(log, endPosition, Math::max);
    }

    /** Entries are discarded from the start of an epoch, so only each epoch's last one here is tested. */
    boolean hasRetainedEntry(Predicate<EntryKey> isRetained) {
        return endPositions.entrySet().stream()
                .anyMatch(end -> isRetained.test(end.getKey().toKey(end.getValue() - 1)));
    }

    long getFileBytes() {
        return fileBytes;
    }

    int getEndOffset() {
        return endOffset;
    }
}
