package com.sonmar.tiering.summary;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.batch.Batches;
import com.sonmar.incremental.summary.CellLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** The cells of one grain of a summary, merged in memory. Used by one thread at a time. */
final class CellTable {
    private final CellLayout layout;
    private final long bucketMicros;
    private final long maxBytes;
    private final GroupTable groups;

    CellTable(CellLayout layout, long bucketMicros, long maxBytes) {
        this.layout = layout;
        this.bucketMicros = bucketMicros;
        this.maxBytes = maxBytes;
        groups = layout.createGroupTable();
    }

    CellLayout getLayout() {
        return layout;
    }

    long getBucketMicros() {
        return bucketMicros;
    }

    int getCellCount() {
        return groups.getGroupCount();
    }

    /** Merges cells of this grain or a finer one. Throws SQLSTATE 53200 if the table then exceeds its limit. */
    void addCells(Batch cells) {
        long[] starts = new long[cells.rowCount()];
        long[] times = ((LongVector) cells.getColumn(0)).values();
        Arrays.setAll(starts, row -> times[row] - times[row] % bucketMicros);
        List<Vector> columns = new ArrayList<>(cells.columns());
        columns.set(0, LongVector.of(starts));
        groups.mergeStates(new Batch(columns, cells.rowCount()));
        if (groups.getSizeInBytes() > maxBytes) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "%d cells of a summary of table \"%s\" exceed %d bytes",
                    getCellCount(), layout.table().name(), maxBytes);
        }
    }

    /** Returns the same states in buckets of {@code longerMicros}, a multiple of this table's. */
    CellTable rollUp(long longerMicros) {
        if (longerMicros == bucketMicros) {
            return this;
        }
        CellTable coarser = new CellTable(layout, longerMicros, maxBytes);
        Batches.splitRows(groups.getStates()).forEach(coarser::addCells);
        return coarser;
    }

    /** Writes the cells as rows whose hidden columns are 0. */
    List<ArchiveFile> writeFiles(Function<TableDefinition, DataFileWriter> writerFactory) {
        DataFileWriter writer = writerFactory.apply(layout.createCellTable());
        Batches.splitRows(groups.getStates()).forEach(cells -> {
            Vector zeros = LongVector.of(new long[cells.rowCount()]);
            writer.appendRows(Batches.appendColumns(cells, Batch.of(zeros, zeros, zeros)));
        });
        return writer.finishFiles().stream().map(WrittenFile::file).toList();
    }
}
