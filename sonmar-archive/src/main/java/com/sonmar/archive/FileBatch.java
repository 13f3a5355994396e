package com.sonmar.archive;

import com.sonmar.common.batch.Batch;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Consecutive rows of a file, deleted ones included, from the file row number {@code firstRow}. */
public record FileBatch(Batch batch, int firstRow) {
    /** Returns the rows whose file row numbers are not in {@code deletedRows}. */
    public Batch selectLiveRows(RoaringBitmap deletedRows) {
        if (!deletedRows.intersects(firstRow, (long) firstRow + batch.rowCount())) {
            return batch;
        }
        int[] liveRows = IntStream.range(0, batch.rowCount())
                .filter(row -> !deletedRows.contains(firstRow + row))
                .toArray();
        return batch.select(liveRows, liveRows.length);
    }
}
