package com.sonmar.keyed;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.archive.cache.PackedBlocks;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap copies of the archive columns from which changes read their keys' previous versions. Those reads are scattered over all row groups,
 * so a cache that holds most of the columns would still convert one in nearly every refresh. Thread-safe.
 */
public final class VersionColumns {
    private final ColumnCache source;
    private final KeyIndexCache copies;

    private record Copy(PackedBlocks blocks) implements KeyIndex {
        @Override
        public long getSizeInBytes() {
            return blocks.bytes().getSize();
        }
    }

    /** The copies share the size limit of the key indexes of {@code locator}. */
    public VersionColumns(ColumnCache source, KeyLocator locator) {
        this.source = source;
        copies = locator.getIndexes();
    }

    /**
     * Like {@link ColumnCache#fetchColumns}. The step returns a {@link PackedRows.Field} for each narrow column, and {@link PackedBlocks} for
     * all others but those that are too large to convert, which are on the heap.
     */
    public Supplier<List<ColumnBlocks>> fetchColumns(
            TableDefinition table, ArchiveFile file, RowGroup rowGroup, List<Integer> columns) {
        PackedRows knownRows = copies.findRows(file, rowGroup);
        Map<Integer, ColumnBlocks> wideColumns = new HashMap<>();
        List<Integer> missingColumns = new ArrayList<>();
        for (int column : columns) {
            Column stored = identifyColumn(table, column);
            if (knownRows != null && knownRows.findField(stored) != null) {
                continue;
            }
            if (copies.findColumn(file, rowGroup, stored) instanceof Copy copy) {
                wideColumns.put(column, copy.blocks());
            } else if (!missingColumns.contains(column)) {
                missingColumns.add(column);
            }
        }
        Supplier<List<ColumnBlocks>> fetched =
                source.fetchColumns(table, file, rowGroup, missingColumns, ColumnCache.Access.COPY);
        return () -> {
            List<ColumnBlocks> chunks = fetched.get();
            List<PackedRows.Source> narrowColumns = new ArrayList<>();
            for (int index = 0; index < chunks.size(); index++) {
                int column = missingColumns.get(index);
                Column stored = identifyColumn(table, column);
                if (!(ColumnCache.convertColumn(chunks.get(index), rowGroup.rowCount())
                        instanceof PackedBlocks blocks)) {
                    wideColumns.put(column, chunks.get(index));
                } else if (PackedRows.describeColumn(stored, blocks, rowGroup.rowCount())
                        instanceof PackedRows.Source narrow) {
                    narrowColumns.add(narrow);
                } else {
                    Copy copy = new Copy(blocks.copyOffHeap(copies.getMemory()));
                    copies.putColumn(file, rowGroup, stored, copy);
                    wideColumns.put(column, copy.blocks());
                }
            }
            PackedRows rows = narrowColumns.isEmpty() ? knownRows : copyRows(file, rowGroup, knownRows, narrowColumns);
            return Transforms.mapList(
                    columns,
                    column -> wideColumns.get(column) instanceof ColumnBlocks wide
                            ? wide
                            : requireNonNull(requireNonNull(rows).findField(identifyColumn(table, column))));
        };
    }

    /** Replaces {@code knownRows} by a copy that also has {@code addedColumns}. */
    private PackedRows copyRows(
            ArchiveFile file, RowGroup rowGroup, @Nullable PackedRows knownRows, List<PackedRows.Source> addedColumns) {
        List<PackedRows.Source> sources = new ArrayList<>(addedColumns);
        sources.addAll(knownRows == null ? List.of() : knownRows.listSources());
        PackedRows rows = new PackedRows(sources, rowGroup.rowCount(), copies.getMemory());
        copies.putRows(file, rowGroup, rows);
        return rows;
    }

    private static Column identifyColumn(TableDefinition table, int column) {
        return KeyIndexCache.identifyColumn(StoredColumns.getColumn(table, column));
    }
}
