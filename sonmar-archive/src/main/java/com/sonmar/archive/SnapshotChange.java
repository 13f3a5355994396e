package com.sonmar.archive;

import com.sonmar.archive.erasure.ErasureLog;
import com.sonmar.archive.summary.SummaryIndex;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The difference between a snapshot and its parent. */
public sealed interface SnapshotChange {
    List<WrittenFile> addedFiles();

    default List<ArchiveFile> removedFiles() {
        return List.of();
    }

    default Map<ArchiveFile, RoaringBitmap> deletedRows() {
        return Map.of();
    }

    /** Returns the table's summaries after this change, if it includes their cells. */
    default @Nullable SummaryIndex summaries() {
        return null;
    }

    /** Returns whether the table's rows change other than through the log, which needs a barrier. */
    default boolean isContentChange() {
        return this instanceof Import || this instanceof Retention || this instanceof Erasure;
    }

    /**
     * Archives the log from {@code start} to {@code end}.
     *
     * @param deletedRows for each existing or added file that the range deletes from, all its deleted rows, the earlier ones too
     * @param coveredTime {@code end} includes every write acknowledged before it; null keeps the parent's
     * @param coveredContentId {@code end} follows the commit of this {@link ContentVersion}; null keeps the parent's
     */
    record Tiering(
            LogCoverage start,
            LogCoverage end,
            List<WrittenFile> addedFiles,
            Map<ArchiveFile, RoaringBitmap> deletedRows,
            @Nullable Instant coveredTime,
            @Nullable Long coveredContentId,
            @Nullable SummaryIndex summaries)
            implements SnapshotChange {
        public Tiering(
                LogCoverage start,
                LogCoverage end,
                List<WrittenFile> addedFiles,
                Map<ArchiveFile, RoaringBitmap> deletedRows) {
            this(start, end, addedFiles, deletedRows, null, null, null);
        }

        public Tiering withCoveredTime(Instant time) {
            return new Tiering(start, end, addedFiles, deletedRows, time, coveredContentId, summaries);
        }

        public Tiering withCoveredContent(long contentId) {
            return new Tiering(start, end, addedFiles, deletedRows, coveredTime, contentId, summaries);
        }

        public Tiering withSummaries(SummaryIndex index) {
            return new Tiering(start, end, addedFiles, deletedRows, coveredTime, coveredContentId, index);
        }
    }

    /** Replaces the summaries, and changes no row. */
    record Summaries(SummaryIndex summaries) implements SnapshotChange {
        @Override
        public List<WrittenFile> addedFiles() {
            return List.of();
        }
    }

    /**
     * Deletes rows of an append-only table.
     *
     * @param deletedRows as in {@link Tiering}
     * @param times has the time of each deleted row; {@code Long.MIN_VALUE} stands for NULL
     * @param days ranges that touch each UTC day of those times
     * @param rowFiles a copy of the rows, which is no part of the table; null if there is none
     */
    record Erasure(
            List<ArchiveFile> removedFiles,
            Map<ArchiveFile, RoaringBitmap> deletedRows,
            IntegerRange times,
            List<IntegerRange> days,
            @Nullable List<ArchiveFile> rowFiles,
            long rowCount,
            @Nullable String userName,
            Instant time)
            implements SnapshotChange {
        @Override
        public List<WrittenFile> addedFiles() {
            return List.of();
        }
    }

    /** Applies {@code update} to each entry of the {@link ErasureLog}, and changes no row. */
    record ErasureProgress(UnaryOperator<ErasureLog.Entry> update) implements SnapshotChange {
        @Override
        public List<WrittenFile> addedFiles() {
            return List.of();
        }
    }

    /** Replaces files with others that have the same live rows. */
    record Compaction(
            List<ArchiveFile> removedFiles, List<WrittenFile> addedFiles, Map<ArchiveFile, RoaringBitmap> deletedRows)
            implements SnapshotChange {
        public Compaction(List<ArchiveFile> removedFiles, List<WrittenFile> addedFiles) {
            this(removedFiles, addedFiles, Map.of());
        }
    }

    /** Replaces files with others that lack the rows whose time is before {@code firstRetainedTime}. */
    record Retention(
            List<ArchiveFile> removedFiles,
            List<WrittenFile> addedFiles,
            Map<ArchiveFile, RoaringBitmap> deletedRows,
            long firstRetainedTime)
            implements SnapshotChange {
        public Retention(List<ArchiveFile> removedFiles, List<WrittenFile> addedFiles, long firstRetainedTime) {
            this(removedFiles, addedFiles, Map.of(), firstRetainedTime);
        }
    }

    /** Adds the rows of {@code sources}, and replaces {@code removedFiles} with files that lack the rows of {@code replacedSources}. */
    record Import(
            List<ImportLedger.Source> sources,
            List<WrittenFile> addedFiles,
            Set<ImportLedger.Source> replacedSources,
            List<ArchiveFile> removedFiles,
            ImportLedger.Copies copies)
            implements SnapshotChange {
        public Import(
                List<ImportLedger.Source> sources,
                List<WrittenFile> addedFiles,
                Set<ImportLedger.Source> replacedSources,
                List<ArchiveFile> removedFiles) {
            this(sources, addedFiles, replacedSources, removedFiles, ImportLedger.Copies.NONE);
        }

        public Import(List<ImportLedger.Source> sources, List<WrittenFile> addedFiles) {
            this(sources, addedFiles, Set.of(), List.of());
        }

        public boolean changesRows() {
            return !sources.isEmpty() || !addedFiles.isEmpty() || !replacedSources.isEmpty();
        }
    }
}
