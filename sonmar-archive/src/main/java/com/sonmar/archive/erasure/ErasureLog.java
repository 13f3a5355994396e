package com.sonmar.archive.erasure;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ContentVersion;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The commits that have deleted rows of an append-only table, oldest first, and how far the removal of their bytes is. */
public record ErasureLog(List<Entry> entries) {
    public static final ErasureLog EMPTY = new ErasureLog(List.of());

    /** A view that is more erasures behind is computed again. */
    private static final int MAX_STEPPED_ENTRY_COUNT = 64;

    private static final int MAX_REMOVED_ENTRY_COUNT = 1000;

    /**
     * @param sequenceNumber that of the snapshot that first lacks the rows
     * @param delta null if the rows were too many to copy, and in an old entry
     * @param purge null while a file of the current snapshot may contain the rows
     * @param removalMillis when the last of them left the object store and the log; null until then
     */
    public record Entry(
            long sequenceNumber,
            long commitMillis,
            @Nullable String userName,
            long rowCount,

            @Nullable Delta delta,
            @Nullable Purge purge,
            @Nullable Long removalMillis) {
        public Entry withPurge(Purge newPurge) {
            return new Entry(sequenceNumber, commitMillis, userName, rowCount, delta, newPurge, removalMillis);
        }

        public Entry withRemoval(long millis) {
            Purge completed = new Purge(requireNonNull(purge).sequenceNumber, purge.timeMillis, List.of());
            return new Entry(sequenceNumber, commitMillis, userName, rowCount, null, completed, millis);
        }

        /** Returns whether {@code other}, a version of the table with the same {@code truncateVersion}, may refer to the rows. */
        public boolean isReferencedBy(TableEntry other) {
            return purge == null
                    || other.archive() == null
                    || ObjectLocations.parseSequenceNumber(other.archive()) < purge.sequenceNumber;
        }

        private Entry withoutDelta() {
            return new Entry(sequenceNumber, commitMillis, userName, rowCount, null, purge, removalMillis);
        }
    }

    /** The difference between two {@link ContentVersion}s. Only the erasure's own snapshot retains {@code rowFiles}. */
    public record Delta(long previousContentId, long contentId, List<ArchiveFile> rowFiles) {}

    /**
     * @param sequenceNumber no snapshot from this one on has a file with the rows, or with cells that count them
     * @param positions a cut that follows the rows' log entries; empty once they are removed
     */
    public record Purge(long sequenceNumber, long timeMillis, List<Long> positions) {}

    public ErasureLog withEntry(Entry added) {
        List<Entry> all = new ArrayList<>(entries);
        all.add(added);
        int oldIndex = all.size() - 1 - MAX_STEPPED_ENTRY_COUNT;
        if (oldIndex >= 0) {
            all.set(oldIndex, all.get(oldIndex).withoutDelta());
        }
        long removedCount =
                all.stream().takeWhile(entry -> entry.removalMillis != null).count();
        return new ErasureLog(all.stream()
                .skip(Math.max(0, removedCount - MAX_REMOVED_ENTRY_COUNT))
                .toList());
    }

    /** Returns the files with exactly the rows that {@code earlierId} has and {@code laterId} lacks, if nothing else distinguishes them. */
    public Optional<List<ArchiveFile>> findRowFiles(long earlierId, long laterId) {
        List<ArchiveFile> files = new ArrayList<>();
        long contentId = laterId;
        for (Entry entry : entries.reversed()) {
            if (entry.delta == null || entry.delta.contentId != contentId) {
                break;
            }
            files.addAll(entry.delta.rowFiles);
            contentId = entry.delta.previousContentId;
            if (contentId == earlierId) {
                return Optional.of(files);
            }
        }
        return Optional.empty();
    }

    /** Returns the locations of the row files that the snapshot with {@code sequenceNumber} retains. */
    public List<String> listRetainedLocations(long sequenceNumber) {
        return !entries.isEmpty()
                        && entries.getLast().sequenceNumber == sequenceNumber
                        && entries.getLast().delta instanceof Delta delta
                ? delta.rowFiles.stream().map(ArchiveFile::path).toList()
                : List.of();
    }
}
