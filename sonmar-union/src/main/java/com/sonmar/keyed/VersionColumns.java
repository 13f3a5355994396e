package com.sonmar.keyed;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.archive.cache.PackedBlocks;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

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
     * Like {@link ColumnCache#fetchColumns}. The step returns {@link PackedBlocks} for all columns but those that are too large to
     * convert, which are on the heap.
     */
    public Supplier<List<ColumnBlocks>> fetchColumns(
            TableDefinition table, ArchiveFile file, RowGroup rowGroup, List<Integer> columns) {
        Map<Integer, ColumnBlocks> blocksByColumn = new HashMap<>();
        for (int column : columns) {
            if (copies.findColumn(file, rowGroup, StoredColumns.getColumn(table, column)) instanceof Copy copy) {
                blocksByColumn.put(column, copy.blocks());
            }
        }
        List<Integer> missingColumns = columns.stream()
                .filter(column -> !blocksByColumn.containsKey(column))
                .distinct()
                .toList();
        Supplier<List<ColumnBlocks>> fetched =
                source.fetchColumns(table, file, rowGroup, missingColumns, ColumnCache.Access.COPY);
        return () -> {
            List<ColumnBlocks> chunks = fetched.get();
            for (int index = 0; index < chunks.size(); index++) {
                int column = missingColumns.get(index);
                blocksByColumn.put(column, chunks.get(index));
                if (ColumnCache.convertColumn(chunks.get(index), rowGroup.rowCount()) instanceof PackedBlocks blocks) {
                    Copy copy = new Copy(blocks.copyOffHeap(copies.getMemory()));
                    copies.putColumn(file, rowGroup, StoredColumns.getColumn(table, column), copy);
                    blocksByColumn.put(column, copy.blocks());
                }
            }
            return Transforms.mapList(columns, column -> requireNonNull(blocksByColumn.get(column)));
        };
    }
}
