package com.sonmar.tiering.importer;

import com.google.common.collect.RangeSet;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ImportLedger;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotTotals;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.TableEntry;
import com.sonmar.tiering.WriterPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Reads and rewrites the imported rows of one snapshot, by their source. The caller holds a pin on the snapshot. */
final class ImportedRows {

    private final Archive archive;
    private final TableEntry entry;
    private final TableDefinition table;
    private final ArchiveSnapshot snapshot;
    private final ArchiveReader reader;
    private final WriterPool pool;

    ImportedRows(Archive archive, TableEntry entry, WriterPool pool) {
        this.archive = archive;
        this.entry = entry;
        this.pool = pool;
        table = entry.definition();
        snapshot = archive.loadSnapshot(entry);
        reader = new ArchiveReader(archive.getStore(), HeapLimit.TIERED_CHUNKS.getBytes());
    }

    /** Returns whether the snapshot has fewer rows than were imported and logged. It reads no data file. */
    boolean mayLackRows(ImportLedger ledger) {
        return snapshot.findTotals().map(SnapshotTotals::rowCount).orElse(0L)
                != ledger.sources().stream()
                                .mapToLong(ImportLedger.Source::rowCount)
                                .sum()
                        + Arrays.stream(archive.loadCoverage(entry).offsets()).sum();
    }

    /** Returns import row numbers, which include that of a row of {@code sources} if and only if the row is live. */
    Roaring64NavigableMap readLiveImportRows(Collection<ImportLedger.Source> sources) {
        Roaring64NavigableMap importRows = new Roaring64NavigableMap();
        pool.runJobs(findFiles(sources), this::readLiveImportRows, importRows::or);
        return importRows;
    }

    private Roaring64NavigableMap readLiveImportRows(ArchiveFile file) {
        Roaring64NavigableMap importRows = new Roaring64NavigableMap();
        reader.readLiveRows(
                table,
                file,
                List.of(HiddenColumn.ROW_IDENTITY.getIndex()),
                batch -> Arrays.stream(((LongVector) batch.getColumn(0)).values(), 0, batch.rowCount())
                        .filter(identity -> identity < 0)
                        .forEach(identity -> importRows.addLong(identity - ImportLedger.toRowIdentity(0))));
        importRows.runOptimize();
        return importRows;
    }

    /** Returns how many rows of {@code source} are not in {@code liveRows}, a result of {@link #readLiveImportRows(Collection)}. */
    static long countMissingRows(Roaring64NavigableMap liveRows, ImportLedger.Source source) {
        return source.rowCount()
                - countRowsBelow(liveRows, source.firstImportRow() + source.rowCount())
                + countRowsBelow(liveRows, source.firstImportRow());
    }

    private static long countRowsBelow(Roaring64NavigableMap importRows, long endRow) {
        return endRow == 0 ? 0 : importRows.rankLong(endRow - 1);
    }

    /** Throws SQLSTATE 55000 if an erasure may have deleted a row of one of {@code sources}, which a replacement would restore. */
    void checkNoErasedRows(Collection<ImportLedger.Source> sources) {
        if (sources.isEmpty()) {
            return;
        }
        ImportLedger ledger = archive.loadLedger(entry);
        List<ImportLedger.Source> candidates =
                sources.stream().filter(ledger::mayHaveErasedRows).toList();
        Roaring64NavigableMap liveRows = readLiveImportRows(candidates);
        for (ImportLedger.Source source : candidates) {
            long missingRowCount = countMissingRows(liveRows, source);
            if (missingRowCount > 0) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "table \"%s\" lacks %d of the %d rows of %s, which a DELETE or UPDATE may have erased, and loading the file would restore them; if it is unchanged, run the import again, and otherwise remove those rows from it and add --allow-erased-rows",
                        table.name(), missingRowCount, source.rowCount(), source.path());
            }
        }
    }

    /** Returns whether a live row of {@code source} has a value in one of {@code columns}. */
    boolean hasValues(ImportLedger.Source source, List<Integer> columns) {
        if (columns.isEmpty()) {
            return false;
        }
        RangeSet<Long> sourceRows = ImportLedger.getRowIdentities(List.of(source));
        List<Integer> readColumns = new ArrayList<>(columns);
        readColumns.add(HiddenColumn.ROW_IDENTITY.getIndex());
        AtomicBoolean hasValue = new AtomicBoolean();
        pool.runJobs(findFiles(List.of(source)), file -> {
            reader.readLiveRowsExcept(
                    table, file, readColumns, columns.size(), identity -> !sourceRows.contains(identity), rows -> {
                        if (rows.columns().subList(0, columns.size()).stream()
                                .anyMatch(column ->
                                        !IntStream.range(0, rows.rowCount()).allMatch(column::isNull))) {
                            hasValue.set(true);
                        }
                    });
            return file;
        });
        return hasValue.get();
    }

    /** Returns the files that may have a row of {@code sources}. */
    List<ArchiveFile> findFiles(Collection<ImportLedger.Source> sources) {
        return sources.isEmpty() ? List.of() : snapshot.findImportedFiles(ImportLedger.getRowIdentities(sources));
    }

    /** Writes copies of {@code files} without the rows of {@code excludedSources}. */
    List<WrittenFile> rewriteFiles(
            List<ArchiveFile> files, Set<ImportLedger.Source> excludedSources, ObjectLocations locations) {
        RangeSet<Long> excludedRows = ImportLedger.getRowIdentities(excludedSources);
        List<Integer> columns = StoredColumns.getWholeRowColumns(table);
        List<WrittenFile> copies = new ArrayList<>();
        pool.runJobs(
                files,
                file -> {
                    DataFileWriter writer = new DataFileWriter(
                            archive.getStore(), locations, table, file.shard(), pool.getBufferBytes());
                    reader.readLiveRowsExcept(
                            table, file, columns, columns.size() - 1, excludedRows::contains, writer::appendRows);
                    return writer.finishFiles();
                },
                copies::addAll);
        return copies;
    }

    /** Returns the primary keys of all rows except those of {@code excludedSources}. */
    List<DuplicateKeyCheck.KeySource> listKeySources(Set<ImportLedger.Source> excludedSources) {
        RangeSet<Long> excludedRows = ImportLedger.getRowIdentities(excludedSources);
        int keyColumnCount = table.primaryKey().size();
        List<Integer> columns = new ArrayList<>(table.primaryKey());
        columns.add(HiddenColumn.ROW_IDENTITY.getIndex());
        return snapshot.planFiles(ScanBounds.ALL).stream()
                .map(file -> new DuplicateKeyCheck.KeySource(
                        file.getLiveRowCount(),
                        consumer -> reader.readLiveRowsExcept(
                                table,
                                file,
                                columns,
                                keyColumnCount,
                                excludedRows::contains,
                                rows -> consumer.accept(
                                        new Batch(rows.columns().subList(0, keyColumnCount), rows.rowCount()), 0)),
                        _ -> "an earlier import"))
                .toList();
    }
}
