package com.sonmar.tiering;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.FileBatch;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.erasure.FileRewrite;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.roaringbitmap.RoaringBitmap;

/** Rewrites one table's files in passes of bounded size, without committing them. */
final class Compactor {
    /** A job has up to 64 small files, whose requests would otherwise hold up the table's rounds one after another. */
    private static final int READ_PARALLELISM = 32;

    /** The pages that a job fetches at once take this fraction of a writer's buffer, or are those of one row group. */
    private static final double FETCHED_BUFFER_FRACTION = 0.125;

    private final TieringContext context;
    private final ObjectLocations locations;
    /** Outputs of jobs that exceeded the writer's buffer. Merging them again would give as many files. */
    private final Set<String> fullPaths = ConcurrentHashMap.newKeySet();

    private record InputGroup(ArchiveFile file, RowGroup rowGroup, RoaringBitmap deletedRows) {}

    Compactor(TieringContext context, ObjectLocations locations) {
        this.context = context;
        this.locations = locations;
    }

    /** Rewrites the files of {@code base} that {@code selector} selects. It returns nothing if there is none. */
    Optional<FileRewrite> writeChange(TableEntry base, CompactionSelector selector) {
        return writeChange(
                base,
                selector.selectJobs(context.archive().loadSnapshot(base), file -> !fullPaths.contains(file.path())));
    }

    /** Merges the files of each job. It returns nothing if there is none. */
    Optional<FileRewrite> writeChange(TableEntry base, List<List<ArchiveFile>> jobs) {
        List<ArchiveFile> removedFiles = jobs.stream().flatMap(List::stream).toList();
        if (jobs.isEmpty()) {
            return Optional.empty();
        }
        List<FileRewrite.Job> results = context.writerPool()
                .runJobs(jobs, job -> new FileRewrite.Job(job, rewriteFiles(base.definition(), job)));
        removedFiles.forEach(file -> fullPaths.remove(file.path()));
        return Optional.of(new FileRewrite(context.archive(), context.reader(), results, Compactor::createChange));
    }

    private static SnapshotChange createChange(
            List<ArchiveFile> removedFiles, List<WrittenFile> addedFiles, Map<ArchiveFile, RoaringBitmap> deletedRows) {
        long rowCount = CompactionPlanner.countLiveRows(Transforms.mapList(addedFiles, WrittenFile::file))
                - deletedRows.values().stream()
                        .mapToLong(RoaringBitmap::getLongCardinality)
                        .sum();
        checkState(
                rowCount == CompactionPlanner.countLiveRows(removedFiles),
                "compaction of %s gave files with another row count: %s",
                removedFiles,
                addedFiles);
        return new SnapshotChange.Compaction(removedFiles, addedFiles, deletedRows);
    }

    private List<WrittenFile> rewriteFiles(TableDefinition table, List<ArchiveFile> inputs) {
        DataFileWriter writer =
                context.createWriter(locations, table, inputs.getFirst().shard());
        List<InputGroup> window = new ArrayList<>();
        long windowBytes = 0;
        for (InputGroup group : listInputGroups(table, inputs)) {
            long pageBytes = context.reader()
                    .measureColumns(table, group.file, group.rowGroup, StoredColumns.getWholeRowColumns(table))
                    .pageBytes();
            if (windowBytes + pageBytes
                    > FETCHED_BUFFER_FRACTION * context.writerPool().getBufferBytes()) {
                copyLiveRows(table, window, writer);
                window.clear();
                windowBytes = 0;
            }
            window.add(group);
            windowBytes += pageBytes;
        }
        copyLiveRows(table, window, writer);
        List<WrittenFile> outputs = writer.finishFiles();
        if (writer.getFlushCount() > 1) {
            outputs.forEach(output -> fullPaths.add(output.file().path()));
        }
        return outputs;
    }

    private Iterable<InputGroup> listInputGroups(TableDefinition table, List<ArchiveFile> inputs) {
        return Iterables.concat(TaskGroup.mapConcurrently(
                inputs.stream().filter(file -> file.getLiveRowCount() > 0).toList(), READ_PARALLELISM, file -> {
                    RoaringBitmap deletedRows = context.reader().loadDeletedRows(file);
                    return Transforms.mapList(
                            context.reader().listRowGroups(table, file, ScanBounds.ALL),
                            rowGroup -> new InputGroup(file, rowGroup, deletedRows));
                }));
    }

    private void copyLiveRows(TableDefinition table, List<InputGroup> groups, DataFileWriter writer) {
        List<Integer> columns = StoredColumns.getWholeRowColumns(table);
        List<Iterator<FileBatch>> batchesByGroup = TaskGroup.mapConcurrently(
                groups,
                READ_PARALLELISM,
                group -> context.reader().readRowGroup(table, group.file, group.rowGroup, columns));
        for (int index = 0; index < groups.size(); index++) {
            RoaringBitmap deletedRows = groups.get(index).deletedRows;
            batchesByGroup.get(index).forEachRemaining(rows -> writer.appendRows(rows.selectLiveRows(deletedRows)));
        }
    }
}
