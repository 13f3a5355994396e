package com.sonmar.tiering.summary;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.FileBatch;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites cell files of any size, in order of time, so that only a few buckets are in memory at once.
 *
 * <p>The files that a grain names are sorted by time. Those of its pages are each sorted by one dimension instead, so a query for one
 * of its values reads one row group for many buckets.
 *
 * @param maxOpenBytes bounds the row groups that are open at once; beyond it, the output may have several cells of one key
 */
record CellMerger(
        ArchiveReader reader,
        Function<TableDefinition, DataFileWriter> writerFactory,
        SummaryLimits limits,
        long maxOpenBytes) {
    /** A table of about this size stays in the processor's cache. */
    private static final int FLUSHED_CELL_COUNT = 1 << 14;

    /** Of a decoded value to its share of the file. */
    private static final int COMPRESSION_RATIO = 3;

    /** Returns new files with the states of {@code files}, except for those at {@code droppedTimes}. */
    List<ArchiveFile> mergeFiles(
            CellLayout layout, long bucketMicros, List<ArchiveFile> files, TimeRanges droppedTimes) {
        DataFileWriter writer = writerFactory.apply(layout.createCellTable());
        addFiles(
                new CellTable(layout, bucketMicros, limits.maxBytes(), full -> full.appendCells(writer)),
                files,
                droppedTimes,
                FLUSHED_CELL_COUNT);
        return finishFiles(writer);
    }

    /** Returns files for a page, with the states of {@code files} and of {@code pagedFiles}, which are small. */
    List<ArchiveFile> mergeIntoPage(
            CellLayout layout, long bucketMicros, List<ArchiveFile> files, List<ArchiveFile> pagedFiles) {
        TableDefinition cellTable = layout.createCellTable();
        List<ArchiveFile> outputs = new ArrayList<>();
        CellTable cells = new CellTable(layout, bucketMicros, limits.maxBytes(), full -> {
            DataFileWriter writer = writerFactory.apply(cellTable).keepRowOrder();
            full.appendCells(writer);
            outputs.addAll(finishFiles(writer));
        });
        pagedFiles.forEach(file -> reader.readLiveRows(cellTable, file, listColumns(cellTable), cells::addCells));
        addFiles(cells, files, TimeRanges.NONE, limits.getMaxCellCount());
        return outputs;
    }

    /** Returns a copy of a page's file without the cells at {@code droppedTimes}. */
    List<ArchiveFile> copyPagedFile(CellLayout layout, ArchiveFile file, TimeRanges droppedTimes) {
        TableDefinition cellTable = layout.createCellTable();
        DataFileWriter writer = writerFactory.apply(cellTable).keepRowOrder();
        reader.readLiveRowsExcept(
                cellTable,
                file,
                listColumns(cellTable),
                0,
                droppedTimes::contains,
                cells -> CellTable.appendCells(writer, cells));
        return finishFiles(writer);
    }

    /** Flushes {@code cells} between two buckets once it has {@code flushedCellCount}, and at the end. */
    private void addFiles(CellTable cells, List<ArchiveFile> files, TimeRanges droppedTimes, long flushedCellCount) {
        List<ArchiveFile> remainingFiles = files;
        do {
            remainingFiles = runMergePass(cells, remainingFiles, droppedTimes, flushedCellCount);
        } while (!remainingFiles.isEmpty());
    }

    /** Returns the files that it has skipped, because too many others were open at their first time. */
    private List<ArchiveFile> runMergePass(
            CellTable cells, List<ArchiveFile> files, TimeRanges droppedTimes, long flushedCellCount) {
        TableDefinition cellTable = cells.getLayout().createCellTable();
        Queue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.nextTime));
        files.forEach(file -> cursors.add(new Cursor(reader, cellTable, file)));
        List<ArchiveFile> skippedFiles = new ArrayList<>();
        long openBytes = 0;
        long time = Long.MIN_VALUE;
        while (cursors.poll() instanceof Cursor cursor) {
            Futures.checkInterrupted();
            if (cursor.batch == null) {
                if (openBytes > 0 && openBytes + cursor.sizeInBytes > maxOpenBytes) {
                    skippedFiles.add(cursor.file);
                    continue;
                }
                openBytes += cursor.sizeInBytes;
            }
            if (cursor.nextTime != time && cells.getCellCount() >= flushedCellCount) {
                cells.flushCells();
            }
            time = cursor.nextTime;
            if (cursor.readBucket() instanceof Batch bucket && !droppedTimes.contains(time)) {
                cells.addCells(bucket);
            }
            if (cursor.findNextTime()) {
                cursors.add(cursor);
            } else {
                openBytes -= cursor.sizeInBytes;
            }
        }
        cells.flushCells();
        return skippedFiles;
    }

    private static List<ArchiveFile> finishFiles(DataFileWriter writer) {
        return Transforms.mapList(writer.finishFiles(), WrittenFile::file);
    }

    private static List<Integer> listColumns(TableDefinition cellTable) {
        return IntStream.range(0, cellTable.columns().size()).boxed().toList();
    }

    /** Reads a file, which is sorted by time, one row group at a time and from its first use on. */
    private static final class Cursor {
        private final ArchiveFile file;
        private final long sizeInBytes;
        private final Supplier<Iterator<FileBatch>> batches;
        private @Nullable Batch batch;
        private int nextRow;
        private long nextTime;

        Cursor(ArchiveReader reader, TableDefinition cellTable, ArchiveFile file) {
            this.file = file;
            List<Integer> columns = listColumns(cellTable);
            long openRowCount = Math.min(file.rowCount(), DataFileWriter.DAY_ROW_GROUP_SIZE);
            sizeInBytes = openRowCount * Long.BYTES * columns.size()
                    + COMPRESSION_RATIO * file.sizeInBytes() * openRowCount / file.rowCount();
            batches = Suppliers.memoize(() -> Iterators.concat(Iterators.transform(
                    reader.listRowGroups(cellTable, file, ScanBounds.ALL).iterator(),
                    rowGroup -> reader.readRowGroup(cellTable, file, rowGroup, columns))));
            nextTime = file.sortRange().min();
        }

        /** Returns the cells of the current batch that are at {@link #nextTime}; null before the first batch. */
        @Nullable
        Batch readBucket() {
            if (batch == null) {
                return null;
            }
            long[] times = ((LongVector) batch.getColumn(0)).values();
            int firstRow = nextRow;
            while (nextRow < batch.rowCount() && times[nextRow] == nextTime) {
                nextRow++;
            }
            return batch.select(IntStream.range(firstRow, nextRow).toArray(), nextRow - firstRow);
        }

        /** Returns false at the end of the file. */
        boolean findNextTime() {
            if (batch == null || nextRow == batch.rowCount()) {
                if (!batches.get().hasNext()) {
                    return false;
                }
                batch = batches.get().next().batch();
                nextRow = 0;
            }
            nextTime = ((LongVector) batch.getColumn(0)).values()[nextRow];
            return true;
        }
    }
}
