package com.sonmar.union;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.WideValues;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.schema.LongBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.HiddenRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A row group at a cut.
 *
 * @param bounds a block of rows that is outside one of them is skipped
 * @param keyRows if not null, the only rows that the scan needs; none of them is deleted or superseded
 * @param deletedRows the snapshot's deletion vector
 * @param supersededRows those that the changes from the snapshot to the cut supersede
 */
record FileRun(
        ColumnCache cache,
        TableDefinition table,
        ArchiveFile file,
        RowGroup rowGroup,
        List<LongBounds> bounds,
        @Nullable RoaringBitmap keyRows,
        RoaringBitmap deletedRows,
        RoaringBitmap supersededRows)
        implements RowRun {
    @Override
    public long getMaxTime() {
        return rowGroup.maxTime();
    }

    @Override
    public int estimateRowCount() {
        return rowGroup.rowCount();
    }

    @Override
    public long estimateSizeInBytes(List<Integer> columns) {
        return cache.measureColumns(table, file, rowGroup, columns).decodedBytes();
    }

    @Override
    public MemoryReservation reserveMemory(List<Integer> columns) {
        return cache.reserveMemory(table, file, rowGroup, columns);
    }

    @Override
    public FetchedRows fetchRows(List<Integer> columns) {
        return fetchBlocks(columns, keyRows == null ? ColumnCache.Access.SCAN : ColumnCache.Access.LOOKUP);
    }

    @Override
    public FetchedRows fetchRowsOnce(List<Integer> columns) {
        return fetchBlocks(columns, ColumnCache.Access.ONCE);
    }

    private FetchedRows fetchBlocks(List<Integer> columns, ColumnCache.Access access) {
        Supplier<List<ColumnBlocks>> fetched = cache.fetchColumns(table, file, rowGroup, columns, access);
        long sizeInBytes = estimateSizeInBytes(columns);
        int batchRowCount = Math.clamp(
                WideValues.MAX_BATCH_BYTES * rowGroup.rowCount() / Math.max(1, sizeInBytes), 1, Batch.TARGET_ROW_COUNT);
        return consumer -> {
            List<ColumnBlocks> blocks = fetched.get();
            for (int start = 0; start < rowGroup.rowCount(); start += Batch.TARGET_ROW_COUNT) {
                int block = start / Batch.TARGET_ROW_COUNT;
                int rowCount = Math.min(Batch.TARGET_ROW_COUNT, rowGroup.rowCount() - start);
                int firstRow = rowGroup.firstRow() + start;
                if (keyRows == null
                        ? overlapsBounds(columns, blocks, block)
                        : keyRows.intersects(firstRow, (long) firstRow + rowCount)) {
                    List<EncodedColumn> encodedColumns = new ArrayList<>(blocks.size());
                    blocks.forEach(column -> encodedColumns.add(column.getBlock(block, rowCount)));
                    divideBatch(selectVisibleRows(encodedColumns, firstRow, rowCount), batchRowCount, rows -> {
                        WideValues.reportRead(sizeInBytes * rows.rowCount() / rowGroup.rowCount(), rows.rowCount());
                        consumer.accept(rows);
                    });
                }
            }
        };
    }

    private static void divideBatch(EncodedBatch batch, int maxRowCount, Consumer<EncodedBatch> consumer) {
        if (batch.rowCount() <= maxRowCount) {
            consumer.accept(batch);
            return;
        }
        for (int start = 0; start < batch.rowCount(); start += maxRowCount) {
            int[] indexes = IntStream.range(start, Math.min(batch.rowCount(), start + maxRowCount))
                    .toArray();
            consumer.accept(batch.selectRows(indexes, indexes.length));
        }
    }

    private boolean overlapsBounds(List<Integer> columns, List<ColumnBlocks> blocks, int block) {
        for (LongBounds column : bounds) {
            int index = columns.indexOf(column.getColumn());
            LongSummary summary =
                    index < 0 ? LongSummary.UNKNOWN : blocks.get(index).getSummary(block);
            if (!column.overlaps(summary.min(), summary.max())) {
                return false;
            }
        }
        return true;
    }

    private EncodedBatch selectVisibleRows(List<EncodedColumn> columns, int firstRow, int rowCount) {
        if (keyRows != null) {
            int[] rows = keyRows.stream()
                    .map(row -> row - firstRow)
                    .filter(row -> row >= 0 && row < rowCount)
                    .toArray();
            return new EncodedBatch(columns, rows, rows.length);
        }
        if (!deletedRows.intersects(firstRow, (long) firstRow + rowCount)
                && !supersededRows.intersects(firstRow, (long) firstRow + rowCount)) {
            return new EncodedBatch(columns, null, rowCount);
        }
        HiddenRows hiddenRows = new HiddenRows(firstRow, rowCount);
        hiddenRows.addDeletedRows(deletedRows);
        hiddenRows.addDeletedRows(supersededRows);
        return hiddenRows.selectVisibleRows(columns);
    }
}
