package com.sonmar.incremental.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.rows.Lookup;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table's content at some log positions. A feed's versions are totally ordered and linked forwards, so whatever was
 * computed at one version can be brought to any later one, and versions that nobody holds are collected.
 */
public final class Version {
    private final long number;
    private final List<Long> positions;

    private final long createdNanos = System.nanoTime();
    private final long totalBytes;
    private volatile @Nullable Links links;

    /** @param delta the rows that changed since the previous version */
    private record Links(
            List<EntryDelta> lastEntries, Supplier<List<TimeRows>> delta, AtomicReference<@Nullable Version> next) {}

    private Version(
            long number,
            List<Long> positions,
            long totalBytes,
            List<EntryDelta> lastEntries,
            Supplier<List<TimeRows>> delta) {
        this.number = number;
        this.positions = positions;
        this.totalBytes = totalBytes;
        links = new Links(lastEntries, delta, new AtomicReference<>());
    }

    /** @param lastEntries for each shard that the table uses, the entry after which those from {@code positions} are linked */
    static Version createFirst(List<Long> positions, List<EntryDelta> lastEntries) {
        return new Version(0, positions, 0, lastEntries, List::of);
    }

    /** Appends the version at {@code newPositions}, up to which the entries are linked. */
    Version createNext(TableDefinition table, List<Long> newPositions, long newTotalBytes) {
        List<EntryDelta> lastEntries = getLinks().lastEntries();
        List<TimeRows> rows = new ArrayList<>();
        List<EntryDelta> newLastEntries = new ArrayList<>();
        for (int shard = 0; shard < lastEntries.size(); shard++) {
            newLastEntries.add(lastEntries.get(shard).collectFollowingRows(newPositions.get(shard), rows));
        }
        Version version = new Version(
                number + 1,
                newPositions,
                newTotalBytes,
                newLastEntries,
                Suppliers.memoize(() -> TimeRows.combine(
                        table, rows.stream().map(TimeRows::selectAll).toList())));
        getLinks().next().set(version);
        return version;
    }

    /** Returns whether no position of {@code left} is after that of {@code right}. */
    public static boolean isAtOrBefore(List<Long> left, List<Long> right) {
        for (int shard = 0; shard < left.size(); shard++) {
            if (left.get(shard) > right.get(shard)) {
                return false;
            }
        }
        return true;
    }

    public long getNumber() {
        return number;
    }

    public List<Long> getPositions() {
        return positions;
    }

    public long getAgeNanos() {
        return System.nanoTime() - createdNanos;
    }

    /** Adds the rows within {@code slice} that changed between this version and {@code later}. */
    public void selectChangesUpTo(Version later, Slice slice, @Nullable Lookup lookup, List<RowSelection> selections) {
        for (Version version = this; version.number < later.number; ) {
            version = requireNonNull(version.getLinks().next().get());
            for (TimeRows rows : version.getDelta()) {
                rows.selectRows(slice, lookup, selections);
            }
        }
    }

    /** Returns a time before the end of {@code slice} that no row of {@link #selectChangesUpTo} exceeds. */
    public long findMaxChangeTime(Version later, Slice slice) {
        long maxTime = Slice.NULL_TIME;
        for (Version version = this; version.number < later.number; ) {
            version = requireNonNull(version.getLinks().next().get());
            for (TimeRows rows : version.getDelta()) {
                maxTime = Math.max(maxTime, rows.getMaxTime(slice.end()));
            }
        }
        return maxTime < slice.start() ? Slice.NULL_TIME : maxTime;
    }

    /** Returns the rows that changed between this version and {@code endPositions}, up to which the feed has read. */
    public List<TimeRows> getChangesUpTo(List<Long> endPositions) {
        List<EntryDelta> lastEntries = getLinks().lastEntries();
        List<TimeRows> rows = new ArrayList<>();
        for (int shard = 0; shard < lastEntries.size(); shard++) {
            lastEntries.get(shard).collectFollowingRows(endPositions.get(shard), rows);
        }
        return rows;
    }

    /** Returns the rows that changed since the previous version. */
    List<TimeRows> getDelta() {
        return getLinks().delta().get();
    }

    /** Frees the decoded entries up to {@code later}. Queries read them one by one only until their version exists. */
    void releaseEntriesUpTo(Version later) {
        List<EntryDelta> lastEntries = getLinks().lastEntries();
        for (int shard = 0; shard < lastEntries.size(); shard++) {
            lastEntries
                    .get(shard)
                    .releaseFollowingRows(later.getLinks().lastEntries().get(shard));
        }
    }

    /** Returns the size of all entries that the feed had read when this version was created. */
    long getTotalBytes() {
        return totalBytes;
    }

    /** Unlinks the later versions, so that a slow scan that started at this one does not keep them in memory. */
    void release() {
        links = null;
    }

    private Links getLinks() {
        Links current = links;
        if (current == null) {
            throw OutdatedCuts.createError("version " + number + " has been released");
        }
        return current;
    }
}
