package com.sonmar.union;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.FileBatch;
import com.sonmar.archive.RowGroup;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.SupersessionMarks;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * A row group at a cut.
 *
 * @param deletedRows the snapshot's deletion vector
 * @param marks the changes beyond the snapshot; those before {@code endPosition} apply
 */
record FileRun(
        ArchiveReader reader,
        TableDefinition table,
        ArchiveFile file,
        RowGroup rowGroup,
        RoaringBitmap deletedRows,
        @Nullable SupersessionMarks marks,
        long endPosition)
        implements RowRun {
    @Override
    public long getMaxTime() {
        return rowGroup.maxTime();
    }

    @Override
    public Runnable fetchRows(List<Integer> columns, Consumer<Batch> consumer) {
        Iterator<FileBatch> batches = reader.readRowGroup(table, file, rowGroup, columns);
        return () ->
                batches.forEachRemaining(rows -> consumer.accept(selectVisibleRows(rows.batch(), rows.firstRow())));
    }

    private Batch selectVisibleRows(Batch batch, int firstRow) {
        if (marks == null && deletedRows.isEmpty()) {
            return batch;
        }
        int[] rows = new int[batch.rowCount()];
        int count = 0;
        PeekableIntIterator deleted = deletedRows.getIntIterator();
        deleted.advanceIfNeeded(firstRow);
        for (int row = 0; row < rows.length; row++) {
            int nextDeletedRow = deleted.hasNext() ? Math.min(deleted.next() - firstRow, rows.length) : rows.length;
            while (row < nextDeletedRow) {
                rows[count++] = row++;
            }
        }
        if (marks != null) {
            count = marks.retainVisible(firstRow, rows, count, endPosition);
        }
        return count == rows.length ? batch : batch.select(rows, count);
    }
}
