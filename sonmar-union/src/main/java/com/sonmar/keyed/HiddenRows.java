package com.sonmar.keyed;

import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import java.util.List;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/** The deleted and superseded rows of one batch, as a bitmap. */
public final class HiddenRows {
    private final int firstRow;
    private final int rowCount;
    private final long[] words;

    /** Creates an empty set for {@code rowCount} rows of a file or a chunk, from {@code firstRow} on. */
    public HiddenRows(int firstRow, int rowCount) {
        this.firstRow = firstRow;
        this.rowCount = rowCount;
        words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
    }

    public void addDeletedRows(RoaringBitmap deletedRows) {
        PeekableIntIterator rows = deletedRows.getIntIterator();
        rows.advanceIfNeeded(firstRow);
        while (rows.hasNext()) {
            int row = rows.next();
            if (row >= firstRow + rowCount) {
                break;
            }
            addRow(row, 1);
        }
    }

    /** Adds the rows that are superseded before {@code endPosition}. */
    public void addSupersededRows(SupersessionMarks marks, long endPosition) {
        int endRow = firstRow + rowCount;
        for (int wordRow = firstRow & -Long.SIZE; wordRow < endRow; wordRow += Long.SIZE) {
            for (long bits = marks.getMarkedBits(wordRow); bits != 0; bits &= bits - 1) {
                int row = wordRow + Long.numberOfTrailingZeros(bits);
                if (row >= firstRow && row < endRow) {
                    addRow(row, marks.getPosition(row) < endPosition ? 1 : 0);
                }
            }
        }
    }

    /** Returns the other rows of {@code columns}, which hold the batch. */
    public EncodedBatch selectVisibleRows(List<EncodedColumn> columns) {
        int visibleCount = rowCount;
        for (long word : words) {
            visibleCount -= Long.bitCount(word);
        }
        if (visibleCount == rowCount) {
            return new EncodedBatch(columns, null, rowCount);
        }
        int[] rows = new int[visibleCount];
        for (int index = 0, count = 0; count < visibleCount; index++) {
            long bits = ~words[index];
            for (int end = Math.min(visibleCount, count + Long.bitCount(bits)); count < end; count++) {
                rows[count] = index * Long.SIZE + Long.numberOfTrailingZeros(bits);
                bits &= bits - 1;
            }
        }
        return new EncodedBatch(columns, rows, visibleCount);
    }

    private void addRow(int row, long bit) {
        words[(row - firstRow) / Long.SIZE] |= bit << (row - firstRow);
    }
}
