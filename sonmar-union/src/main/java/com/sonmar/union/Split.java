package com.sonmar.union;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of a table at a cut that one worker scans. */
public sealed interface Split {
    /** Returns the receipt of a reader that reads exactly this split. */
    SplitReceipt getExpectedReceipt();

    /** Returns the size of the splits' files, times the fraction of the table's columns that a scan reads. */
    static long estimateArchiveBytes(List<Split> splits, TableDefinition table, int columnCount) {
        long fileBytes = splits.stream()
                .mapToLong(split -> split instanceof File file ? file.file().sizeInBytes() : 0)
                .sum();
        return fileBytes / table.columns().size() * Math.min(table.columns().size(), columnCount);
    }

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
