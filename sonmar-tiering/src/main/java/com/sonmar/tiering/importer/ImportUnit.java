package com.sonmar.tiering.importer;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ImportLedger;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.parquet.ParquetFooter.RowGroupMetadata;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.log.entry.BucketRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Consecutive source row groups that one thread sorts and writes together: a part of one large file, or whole small ones.
 *
 * @param completedSources the sources whose last row is in this unit; empty if a later unit continues its source
 */
record ImportUnit(List<Part> parts, List<ImportLedger.Source> completedSources) {
    /** A row group, and the import row number of its file's first row. */
    record Part(SourceFile file, RowGroupMetadata rowGroup, long fileImportRow) {}

    /** Divides {@code files} into units of about {@code targetRowCount} rows, numbering rows from {@code firstImportRow}. */
    static List<ImportUnit> planUnits(List<SourceFile> files, long firstImportRow, long targetRowCount) {
        List<ImportUnit> units = new ArrayList<>();
        long importRow = firstImportRow;
        long unitRowCount = 0;
        for (SourceFile file : files) {
            if (units.isEmpty() || unitRowCount + file.getRowCount() > targetRowCount) {
                units.add(new ImportUnit(new ArrayList<>(), new ArrayList<>()));
                unitRowCount = 0;
            }
            for (RowGroupMetadata rowGroup : file.getRowGroups()) {
                if (unitRowCount > 0 && unitRowCount + rowGroup.rowCount() > targetRowCount) {
                    units.add(new ImportUnit(new ArrayList<>(), new ArrayList<>()));
                    unitRowCount = 0;
                }
                units.getLast().parts().add(new Part(file, rowGroup, importRow));
                unitRowCount += rowGroup.rowCount();
            }
            units.getLast()
                    .completedSources()
                    .add(new ImportLedger.Source(
                            file.getDigest(),
                            file.getCanonicalPath().toString(),
                            importRow,
                            file.getRowCount(),
                            file.getIdentity().getOrigin()));
            importRow += file.getRowCount();
        }
        return units;
    }

    long getRowCount() {
        return parts.stream().mapToLong(part -> part.rowGroup().rowCount()).sum();
    }

    /**
     * Writes the rows, a keyed table's into separate files for each shard.
     *
     * @param writerFactory creates the writer of a shard, or of {@link ArchiveFile#ANY_SHARD}
     */
    List<WrittenFile> writeFiles(TableDefinition table, int shardCount, IntFunction<DataFileWriter> writerFactory) {
        List<DataFileWriter> writers = table.isKeyed()
                ? IntStream.range(0, BucketRouter.getUsedShardCount(table, shardCount))
                        .mapToObj(writerFactory)
                        .toList()
                : List.of(writerFactory.apply(ArchiveFile.ANY_SHARD));
        List<Integer> columns =
                IntStream.range(0, table.columns().size()).boxed().toList();
        for (Part part : parts) {
            part.file().readRowGroup(part.rowGroup(), columns, (rows, firstRow) -> {
                int[] buckets = table.bucketKey().isEmpty()
                        ? new int[rows.rowCount()]
                        : BucketRouter.getBucketsOfKeys(table, rows.selectColumns(table.bucketKey()));
                distributeRows(
                        addHiddenColumns(rows, buckets, part.fileImportRow() + firstRow), buckets, shardCount, writers);
            });
        }
        return writers.stream().flatMap(writer -> writer.finishFiles().stream()).toList();
    }

    private static Batch addHiddenColumns(Batch rows, int[] buckets, long firstImportRow) {
        long[] identities = new long[rows.rowCount()];
        Arrays.setAll(identities, row -> ImportLedger.toRowIdentity(firstImportRow + row));
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.add(LongVector.of(Arrays.stream(buckets).asLongStream().toArray()));
        columns.add(VectorBuilder.repeat(Value.ofNull(DataType.BIGINT), rows.rowCount()));
        columns.add(LongVector.of(identities));
        return new Batch(columns, rows.rowCount());
    }

    private static void distributeRows(Batch rows, int[] buckets, int shardCount, List<DataFileWriter> writers) {
        if (writers.size() == 1) {
            writers.getFirst().appendRows(rows);
            return;
        }
        int[][] rowsByShard = new int[writers.size()][buckets.length];
        int[] counts = new int[writers.size()];
        for (int row = 0; row < buckets.length; row++) {
            int shard = BucketRouter.getShard(buckets[row], shardCount);
            rowsByShard[shard][counts[shard]++] = row;
        }
        for (int shard = 0; shard < counts.length; shard++) {
            writers.get(shard).appendRows(rows.select(rowsByShard[shard], counts[shard]));
        }
    }
}
