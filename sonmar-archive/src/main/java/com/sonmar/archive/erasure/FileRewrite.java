package com.sonmar.archive.erasure;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Replaces files with copies of their rows. It is rebased onto a concurrent erasure by deleting the same rows from the copies, and
 * loses only the jobs whose inputs are gone. One thread uses it.
 */
public final class FileRewrite implements ArchiveCommitter.Rebaser {
    private static final int PARALLELISM = 8;

    private final Archive archive;
    private final ArchiveReader reader;
    private final ChangeFactory factory;
    private List<Job> jobs;

    /**
     * @param deletedRows the rows of {@code outputs} that the deletion vectors of {@code inputs} have gained since the copy
     */
    public record Job(
            List<ArchiveFile> inputs, List<WrittenFile> outputs, Map<ArchiveFile, RoaringBitmap> deletedRows) {
        public Job(List<ArchiveFile> inputs, List<WrittenFile> outputs) {
            this(inputs, outputs, Map.of());
        }
    }

    @FunctionalInterface
    public interface ChangeFactory {
        SnapshotChange createChange(
                List<ArchiveFile> removedFiles,
                List<WrittenFile> addedFiles,
                Map<ArchiveFile, RoaringBitmap> deletedRows);
    }

    public FileRewrite(Archive archive, ArchiveReader reader, List<Job> jobs, ChangeFactory factory) {
        this.archive = archive;
        this.reader = reader;
        this.jobs = jobs;
        this.factory = factory;
    }

    /** Returns the change for the last head, or for the base before any rebase. */
    public SnapshotChange createChange() {
        Map<ArchiveFile, RoaringBitmap> deletedRows = new HashMap<>();
        jobs.forEach(job -> deletedRows.putAll(job.deletedRows));
        return factory.createChange(
                listInputs(), jobs.stream().flatMap(job -> job.outputs.stream()).toList(), deletedRows);
    }

    @Override
    public Optional<SnapshotChange> rebaseChange(TableEntry head) {
        TableDefinition table = head.definition();
        Map<String, ArchiveFile> currentFiles = archive.loadSnapshot(head).findCurrentFiles(listInputs());
        // Only an append-only table's rows have an identity that is unique.
        Predicate<ArchiveFile> isValid = input -> currentFiles.get(input.path()) instanceof ArchiveFile current
                && (!table.isKeyed() || current.equals(input));
        jobs = TaskGroup.mapConcurrently(
                jobs.stream()
                        .filter(job -> job.inputs.stream().allMatch(isValid))
                        .toList(),
                PARALLELISM,
                job -> rebaseJob(
                        table,
                        job,
                        Transforms.mapList(job.inputs, input -> requireNonNull(currentFiles.get(input.path())))));
        return jobs.isEmpty() ? Optional.empty() : Optional.of(createChange());
    }

    private List<ArchiveFile> listInputs() {
        return jobs.stream().flatMap(job -> job.inputs.stream()).toList();
    }

    private Job rebaseJob(TableDefinition table, Job job, List<ArchiveFile> currentInputs) {
        if (currentInputs.equals(job.inputs) || job.outputs.isEmpty()) {
            return new Job(currentInputs, job.outputs, job.deletedRows);
        }
        RowIdentities erasedRows = new RowIdentities(table);
        RowLocator locator = new RowLocator(reader, erasedRows);
        Streams.forEachPair(job.inputs.stream(), currentInputs.stream(), (input, current) -> {
            if (!input.equals(current)) {
                addIdentities(
                        table,
                        current,
                        RoaringBitmap.andNot(reader.loadDeletedRows(current), reader.loadDeletedRows(input)),
                        erasedRows);
            }
        });
        List<WrittenFile> outputs = new ArrayList<>();
        Map<ArchiveFile, RoaringBitmap> deletedRows = new HashMap<>();
        for (WrittenFile output : job.outputs) {
            ArchiveFile file = output.file();
            RoaringBitmap rows = RoaringBitmap.or(
                    job.deletedRows.getOrDefault(file, new RoaringBitmap()),
                    requireNonNull(locator.searchFile(table, file).rows()));
            if (rows.getCardinality() < file.rowCount()) {
                outputs.add(output);
                if (!rows.isEmpty()) {
                    rows.runOptimize();
                    deletedRows.put(file, rows);
                }
            }
        }
        return new Job(currentInputs, outputs, deletedRows);
    }

    /** Adds the {@code rows} of {@code file} to {@code identities}. */
    private void addIdentities(TableDefinition table, ArchiveFile file, RoaringBitmap rows, RowIdentities identities) {
        for (RowGroup group : reader.listRowGroups(table, file, ScanBounds.ALL)) {
            if (rows.intersects(group.firstRow(), (long) group.firstRow() + group.rowCount())) {
                reader.readRowGroup(table, file, group, RowLocator.listColumns(table))
                        .forEachRemaining(read -> {
                            long[] values = ((LongVector) read.batch().getColumn(0)).values();
                            LongVector times = RowLocator.findTimes(read);
                            for (int fileRow : rows.selectRange(
                                    read.firstRow(),
                                    (long) read.firstRow() + read.batch().rowCount())) {
                                int row = fileRow - read.firstRow();
                                identities.addRow(values[row], RowLocator.getTime(times, row));
                            }
                        });
            }
        }
    }
}
