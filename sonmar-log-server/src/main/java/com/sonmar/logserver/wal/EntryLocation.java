package com.sonmar.logserver.wal;

/** Where an entry's frame starts in the WAL, and the size of the entry without the frame header. */
public record EntryLocation(int segmentId, int offset, int entryBytes) {}
