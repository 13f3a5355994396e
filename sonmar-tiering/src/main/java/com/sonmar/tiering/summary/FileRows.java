package com.sonmar.tiering.summary;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.FileBatch;
import com.sonmar.common.batch.Batch;
import java.util.Arrays;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Rows of a data file that a summary gains or loses.
 *
 * @param rowLoader returns their file row numbers, and may block
 */
record FileRows(ArchiveFile file, Supplier<RoaringBitmap> rowLoader, boolean isRemoval) {
    /** Adds the rows of {@code file} that are not among {@code deletedRows}. */
    static FileRows ofLiveRows(ArchiveFile file, Supplier<RoaringBitmap> deletedRows) {
        return new FileRows(file, () -> RoaringBitmap.flip(deletedRows.get(), 0L, file.rowCount()), false);
    }

    /** Removes those of {@code deletedRows} that the deletion vector of {@code file} lacks. */
    static FileRows ofNewDeletes(ArchiveReader reader, ArchiveFile file, Supplier<RoaringBitmap> deletedRows) {
        return new FileRows(file, () -> RoaringBitmap.andNot(deletedRows.get(), reader.loadDeletedRows(file)), true);
    }

    static Batch selectRows(FileBatch batch, RoaringBitmap fileRows) {
        long end = (long) batch.firstRow() + batch.batch().rowCount();
        if (fileRows.contains(batch.firstRow(), end)) {
            return batch.batch();
        }
        int[] rows = fileRows.selectRange(batch.firstRow(), end).toArray();
        Arrays.setAll(rows, index -> rows[index] - batch.firstRow());
        return batch.batch().select(rows, rows.length);
    }
}
