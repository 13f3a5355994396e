package com.sonmar.tiering;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Rewrites one table's files in passes of bounded size, without committing them. */
final class Compactor {

    private final TieringContext context;
    private final ObjectLocations locations;
    /** Outputs of jobs that exceeded the writer's buffer. Merging them again would give as many files. */
    private final Set<String> fullPaths = ConcurrentHashMap.newKeySet();

    Compactor(TieringContext context, ObjectLocations locations) {
        this.context = context;
        this.locations = locations;
    }

    /** Rewrites the files of {@code base} that {@code selector} selects. It returns nothing if there is none. */
    Optional<SnapshotChange.Compaction> writeChange(TableEntry base, CompactionSelector selector) {
        return writeChange(
                base,
                selector.selectJobs(context.archive().loadSnapshot(base), file -> !fullPaths.contains(file.path())));
    }

    /** Merges the files of each job. It returns nothing if there is none. */
    Optional<SnapshotChange.Compaction> writeChange(TableEntry base, List<List<ArchiveFile>> jobs) {
        List<ArchiveFile> removedFiles = jobs.stream().flatMap(List::stream).toList();
        if (jobs.isEmpty()) {
            return Optional.empty();
        }
        List<WrittenFile> addedFiles = new ArrayList<>();
        context.writerPool().runJobs(jobs, job -> rewriteFiles(base.definition(), job), addedFiles::addAll);
        removedFiles.forEach(file -> fullPaths.remove(file.path()));
        return Optional.of(new SnapshotChange.Compaction(removedFiles, addedFiles));
    }

    private List<WrittenFile> rewriteFiles(TableDefinition table, List<ArchiveFile> inputs) {
        DataFileWriter writer =
                context.createWriter(locations, table, inputs.getFirst().shard());
        for (ArchiveFile input : inputs) {
            if (input.getLiveRowCount() > 0) {
                context.reader()
                        .readLiveRows(table, input, StoredColumns.getWholeRowColumns(table), writer::appendRows);
            }
        }
        List<WrittenFile> outputs = writer.finishFiles();
        List<ArchiveFile> outputFiles = outputs.stream().map(WrittenFile::file).toList();
        checkState(
                CompactionPlanner.countLiveRows(outputFiles) == CompactionPlanner.countLiveRows(inputs),
                "compaction of %s gave files with another row count: %s",
                inputs,
                outputFiles);
        if (writer.getFlushCount() > 1) {
            outputFiles.forEach(file -> fullPaths.add(file.path()));
        }
        return outputs;
    }
}
