package com.sonmar.archive.erasure;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.DeletionVectorWriter;
import com.sonmar.archive.ImportLedger;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes the snapshot that lacks the rows of one request, again for each head that a concurrent commit creates. It searches each
 * file, and uploads its deletion vector, once. One thread uses it.
 */
public final class ErasureWriter {
    /** Each view scans the copied rows once. With more rows, a reload of their times costs less. */
    private static final long MAX_COPIED_ROW_COUNT = 1 << 20;

    private final ArchiveEraser eraser;
    private final Archive archive;
    private final ErasureRequest request;
    private final ObjectLocations locations;
    private final RowLocator locator;
    private final DeletionVectorWriter vectorWriter;
    private @Nullable List<ArchiveFile> rowFiles;
    private @Nullable ArchivePointer parentPointer;
    private @Nullable ArchivePointer newPointer;

    public ErasureWriter(ArchiveEraser eraser, ErasureRequest request, TaskLease lease) {
        this.eraser = eraser;
        this.request = request;
        archive = eraser.archive();
        locations = new ObjectLocations(
                ObjectLocations.getTableLocation(
                        archive.getStore(), eraser.metadata().getClusterInfo().getObjectPrefix(), request.getTableId()),
                lease.getId());
        locator = new RowLocator(eraser.reader(), request.rows());
        vectorWriter = new DeletionVectorWriter(archive, locations);
    }

    public long getTableId() {
        return request.getTableId();
    }

    /** Writes the successor of the snapshot in {@code catalog}, which the caller has pinned, or throws {@link ErasureConflictException}. */
    public void writeSnapshot(Catalog catalog) {
        TableEntry head = catalog.getTable(getTableId());
        if (findPointer(head).isEmpty()) {
            newPointer = archive.writeSnapshot(locations, head, prepareChange(head), vectorWriter);
            parentPointer = head.archive();
        }
    }

    /** Does the part of {@link #writeSnapshot} that stays valid for the unchanged files of a later snapshot. */
    public void prepareFiles(Catalog catalog) {
        vectorWriter.uploadVectors(prepareChange(catalog.getTable(getTableId())).deletedRows());
    }

    private SnapshotChange.Erasure prepareChange(TableEntry head) {
        ArchiveSnapshot snapshot = archive.loadSnapshot(head);
        try {
            checkIdentitiesUnchanged(head, snapshot);
        } catch (SonmarException e) {
            if (e.getState() != SqlState.UNDEFINED_FILE) {
                throw e;
            }
            throw new ErasureConflictException(
                    head.definition().name(), "the snapshot that the transaction has read has expired");
        }
        List<RowLocator.Match> matches = locator.findMatches(snapshot);
        long rowCount =
                matches.stream().mapToLong(RowLocator.Match::getRowCount).sum();
        checkRowsPresent(head, rowCount);
        boolean removesWholeFile = matches.stream().anyMatch(match -> match.rows() == null);
        if (rowFiles == null && !removesWholeFile && rowCount <= MAX_COPIED_ROW_COUNT) {
            rowFiles = locator.copyRows(head.definition(), matches, archive.getStore(), locations);
        }
        return createChange(matches);
    }

    /** Returns the written snapshot, if {@code head} has its parent. */
    public Optional<ArchivePointer> findPointer(TableEntry head) {
        return Optional.ofNullable(newPointer).filter(_ -> Objects.equals(head.archive(), parentPointer));
    }

    private void checkRowsPresent(TableEntry head, long matchedRowCount) {
        long selectedRowCount = request.rows().getRowCount();
        if (matchedRowCount != selectedRowCount) {
            throw new ErasureConflictException(
                    head.definition().name(),
                    "a concurrent commit has deleted or updated %d of the %d selected rows"
                            .formatted(selectedRowCount - matchedRowCount, selectedRowCount));
        }
    }

    /** Offsets restart after a TRUNCATE, and an import can reuse the identities of a source that was replaced. */
    private void checkIdentitiesUnchanged(TableEntry head, ArchiveSnapshot snapshot) {
        TableEntry read = request.readEntry();
        if (head.definition().truncateVersion() != read.definition().truncateVersion()) {
            throw new ErasureConflictException(head.definition().name(), "it was truncated");
        }
        if (snapshot.getContentVersion().id()
                != archive.loadSnapshot(read).getContentVersion().id()) {
            List<ImportLedger.Source> readSources = archive.loadLedger(read).sources();
            Set<ImportLedger.Source> sources =
                    Set.copyOf(archive.loadLedger(head).sources());
            if (!sources.containsAll(readSources)
                    || (request.rows() instanceof TimeSelection && sources.size() != readSources.size())) {
                throw new ErasureConflictException(head.definition().name(), "an import has changed its rows");
            }
        }
    }

    private SnapshotChange.Erasure createChange(List<RowLocator.Match> matches) {
        List<ArchiveFile> removedFiles = new ArrayList<>();
        Map<ArchiveFile, RoaringBitmap> deletedRows = new HashMap<>();
        for (RowLocator.Match match : matches) {
            if (match.getRowCount() == match.file().getLiveRowCount()) {
                removedFiles.add(match.file());
            } else {
                RoaringBitmap rows =
                        RoaringBitmap.or(eraser.reader().loadDeletedRows(match.file()), requireNonNull(match.rows()));
                rows.runOptimize();
                deletedRows.put(match.file(), rows);
            }
        }
        return new SnapshotChange.Erasure(
                removedFiles,
                deletedRows,
                matches.stream().map(RowLocator.Match::times).reduce(IntegerRange.EMPTY, IntegerRange::merge),
                matches.stream().flatMap(match -> match.days().stream()).toList(),
                rowFiles,
                request.rows().getRowCount(),
                request.userName(),
                eraser.metadata().getClock().instant());
    }
}
