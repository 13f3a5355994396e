package com.sonmar.incremental.feed;

import com.sonmar.incremental.rows.TimeRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that one log entry adds and removes. The entries of a shard are linked forwards, so unused ones are collected. */
final class EntryDelta {
    private final long position;
    private final List<TimeRows> rows;
    private final @Nullable DecodedEntry decoded;
    private volatile @Nullable EntryDelta next;

    EntryDelta(long position, List<TimeRows> rows, @Nullable DecodedEntry decoded) {
        this.decoded = decoded;
        this.position = position;
        this.rows = rows;
    }

    void setNext(EntryDelta entry) {
        next = entry;
    }

    /** Adds the rows of the following entries before {@code endPosition}, and returns the last of those, or this one. */
    EntryDelta collectFollowingRows(long endPosition, List<TimeRows> collected) {
        EntryDelta last = this;
        for (EntryDelta entry = next; entry != null && entry.position < endPosition; entry = entry.next) {
            collected.addAll(entry.rows);
            last = entry;
        }
        return last;
    }

    /** Frees what the following entries up to {@code last} can decode again. */
    void releaseFollowingRows(EntryDelta last) {
        for (EntryDelta entry = next; entry != null && entry.position <= last.position; entry = entry.next) {
            entry.rows.forEach(TimeRows::releaseColumns);
            if (entry.decoded != null) {
                entry.decoded.releaseRows();
            }
        }
    }
}
