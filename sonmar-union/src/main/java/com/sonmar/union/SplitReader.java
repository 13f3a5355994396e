package com.sonmar.union;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.common.schema.LongBounds;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.tail.TailStore;
import com.sonmar.union.tail.TailView;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the splits of both tiers, hiding the rows that are deleted or superseded at the cut. Thread-safe. */
public final class SplitReader {
    private final TailStore tails;
    private final ArchiveReader reader;
    private final ColumnCache cache;
    private final KeyLocator locator;

    public SplitReader(TailStore tails, ArchiveReader reader, ColumnCache cache, KeyLocator locator) {
        this.cache = cache;
        this.tails = tails;
        this.reader = reader;
        this.locator = locator;
    }

    /** @param runs together they hold every visible row of the split that is within the bounds */
    public record OpenSplit(List<? extends RowRun> runs, SplitReceipt receipt) {}

    /** Waits for the log and the object store as far as needed to know which rows are visible. */
    public OpenSplit open(TableEntry table, Split split, ScanBounds bounds) {
        return switch (split) {
            case Split.Tail(LogRange range) -> {
                TailView view = tails.getViewForScan(table, range);
                yield new OpenSplit(view.getRuns(bounds), new SplitReceipt.Tail(view.getRange()));
            }
            case Split.File(ArchiveFile file, LogRange range) ->
                openFile(table, file, range == null ? null : tails.getViewForScan(table, range), bounds);
        };
    }

    private OpenSplit openFile(TableEntry table, ArchiveFile file, @Nullable TailView changes, ScanBounds bounds) {
        TableDefinition definition = table.definition();
        List<RowGroup> rowGroups = reader.listRowGroups(definition, file, bounds);
        RoaringBitmap deletedRows = reader.loadDeletedRows(file);
        KeyDigests keys = rowGroups.isEmpty() ? null : KeyDigests.listPoints(definition, bounds);
        RoaringBitmap supersededRows = changes == null || keys != null || rowGroups.isEmpty() || changes.isEmpty()
                ? new RoaringBitmap()
                : locator.findSupersededRows(definition, file, changes);
        List<LongBounds> blockBounds = LongBounds.listColumns(definition, bounds);
        RoaringBitmap keyRows = keys == null ? null : findLiveRows(definition, file, keys, deletedRows, changes);
        List<RowRun> runs = rowGroups.stream()
                .filter(rowGroup -> keyRows == null
                        || keyRows.intersects(rowGroup.firstRow(), (long) rowGroup.firstRow() + rowGroup.rowCount()))
                .<RowRun>map(rowGroup -> new FileRun(
                        cache, definition, file, rowGroup, blockBounds, keyRows, deletedRows, supersededRows))
                .toList();
        return new OpenSplit(
                runs,
                new SplitReceipt.File(
                        file.path(), deletedRows.getLongCardinality(), changes == null ? null : changes.getRange()));
    }

    /** Searches the tail for each key that the file has, because its superseded rows would first need all of the tail's keys. */
    private RoaringBitmap findLiveRows(
            TableDefinition table,
            ArchiveFile file,
            KeyDigests keys,
            RoaringBitmap deletedRows,
            @Nullable TailView changes) {
        RoaringBitmap rows = new RoaringBitmap();
        locator.matchKeys(table, file, keys, (index, row) -> {
            if (!deletedRows.contains(row) && (changes == null || !changes.hasChange(keys.selectKey(index)))) {
                rows.add(row);
            }
        });
        return rows;
    }
}
