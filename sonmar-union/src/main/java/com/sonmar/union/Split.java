package com.sonmar.union;

import com.sonmar.archive.ArchiveFile;
import org.jspecify.annotations.Nullable;

/** A part of a table at a cut that one worker scans. */
public sealed interface Split {
    /** Returns the receipt of a reader that reads exactly this split. */
    SplitReceipt getExpectedReceipt();

    /** The rows of a shard beyond the snapshot. */
    record Tail(LogRange range) implements Split {
        @Override
        public SplitReceipt getExpectedReceipt() {
            return new SplitReceipt.Tail(range);
        }
    }

    /**
     * The rows of an archive file that its deletion vector does not name.
     *
     * @param supersedingRange on a keyed table, the tail of the file's shard, whose changes hide more rows
     */
    record File(ArchiveFile file, @Nullable LogRange supersedingRange) implements Split {
        @Override
        public SplitReceipt getExpectedReceipt() {
            return new SplitReceipt.File(file.path(), file.rowCount() - file.getLiveRowCount(), supersedingRange);
        }
    }
}
