package com.sonmar.keyed;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.RowGroup;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the keys of row groups and the filters of files from their key columns, and keeps a bounded number of bytes of them and of the {@link VersionColumns}. Thread-safe. */
final class KeyIndexCache {
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(3);

    /** Stands for the row group in the key of a file's filter. */
    private static final int FILTER_INDEX = -1;

    /** Stands for the column in the key of a row group's {@link PackedRows}. */
    private static final Column NARROW_COLUMNS = new Column(-1, "narrow columns", DataType.BIGINT, true);

    private static final int ENTRY_BYTES = 512;

    /** The digests, their sorted copy, the sort's arrays and the encoded result. */
    private static final int BUILD_BYTES_PER_ROW = 80;

    private final ArchiveReader reader;
    private final SpillableMemory memory;
    private final MemoryAccount heap = MemoryTree.PROCESS.getAccount(MemoryUse.KEY_INDEXES);
    private final AsyncCache<Key, KeyIndex> indexes;

    /** @param column null, except for one of the {@link VersionColumns} */
    private record Key(
            String path, int rowGroupIndex, @Nullable Column column) {
        Key(String path, int rowGroupIndex) {
            this(path, rowGroupIndex, null);
        }
    }

    KeyIndexCache(ArchiveReader reader, SpillableMemory memory, long maxBytes) {
        this.reader = reader;
        indexes = Caffeine.newBuilder()
                .expireAfterAccess(IDLE_TIMEOUT)
                .maximumWeight(maxBytes)
                .<Key, KeyIndex>weigher((_, index) -> Math.toIntExact(ENTRY_BYTES + index.getSizeInBytes()))
                .executor(Runnable::run)
                .buildAsync();
        this.memory = memory.withLossListener(indexes.synchronous()::invalidateAll);
    }

    CompletableFuture<RowGroupKeys> loadKeys(TableDefinition table, ArchiveFile file, RowGroup rowGroup) {
        return loadIndex(new Key(file.path(), rowGroup.index()), () -> buildKeys(table, file, rowGroup))
                .thenApply(RowGroupKeys.class::cast);
    }

    /** Returns null until the file's filter is built, and starts to build it. */
    @Nullable
    KeyBloomFilter pollFilter(TableDefinition table, ArchiveFile file, List<RowGroup> rowGroups) {
        CompletableFuture<KeyIndex> filter =
                loadIndex(new Key(file.path(), FILTER_INDEX), () -> buildFilter(table, file, rowGroups));
        return filter.state() == CompletableFuture.State.SUCCESS ? (KeyBloomFilter) filter.resultNow() : null;
    }

    @Nullable
    KeyIndex findColumn(ArchiveFile file, RowGroup rowGroup, Column column) {
        return indexes.synchronous().getIfPresent(toKey(file, rowGroup, column));
    }

    void putColumn(ArchiveFile file, RowGroup rowGroup, Column column, KeyIndex copy) {
        indexes.synchronous().put(toKey(file, rowGroup, column), copy);
    }

    @Nullable
    PackedRows findRows(ArchiveFile file, RowGroup rowGroup) {
        return (PackedRows) indexes.synchronous().getIfPresent(new Key(file.path(), rowGroup.index(), NARROW_COLUMNS));
    }

    void putRows(ArchiveFile file, RowGroup rowGroup, PackedRows rows) {
        indexes.synchronous().put(new Key(file.path(), rowGroup.index(), NARROW_COLUMNS), rows);
    }

    SpillableMemory getMemory() {
        return memory;
    }

    void evictFile(ArchiveFile file, int rowGroupCount) {
        for (int index = FILTER_INDEX; index < rowGroupCount; index++) {
            indexes.synchronous().invalidate(new Key(file.path(), index));
        }
    }

    long getSizeInBytes() {
        indexes.synchronous().cleanUp();
        return indexes.synchronous()
                .policy()
                .eviction()
                .orElseThrow()
                .weightedSize()
                .orElseThrow();
    }

    private static Key toKey(ArchiveFile file, RowGroup rowGroup, Column column) {
        return new Key(file.path(), rowGroup.index(), identifyColumn(column));
    }

    /** A renamed column keeps its copy. */
    static Column identifyColumn(Column column) {
        return new Column(column.id(), "", column.type(), true);
    }

    /** The build has its own thread, so that canceling one query does not fail the others that share it. */
    private CompletableFuture<KeyIndex> loadIndex(Key key, Supplier<KeyIndex> builder) {
        return indexes.get(key, (_, _) -> CompletableFuture.supplyAsync(builder, Thread::startVirtualThread));
    }

    private RowGroupKeys buildKeys(TableDefinition table, ArchiveFile file, RowGroup rowGroup) {
        try (var _ = reserveHeap(table, file, rowGroup, BUILD_BYTES_PER_ROW)) {
            long[] first = new long[rowGroup.rowCount()];
            long[] second =
                    table.primaryKey().size() == 1 && KeyDigests.isIdentity(table) ? null : new long[first.length];
            reader.readRowGroup(table, file, rowGroup, table.primaryKey()).forEachRemaining(rows -> {
                KeyDigests keys = KeyDigests.of(rows.batch());
                int start = rows.firstRow() - rowGroup.firstRow();
                System.arraycopy(keys.first(), 0, first, start, keys.size());
                if (second != null && keys.second() != null) {
                    System.arraycopy(keys.second(), 0, second, start, keys.size());
                }
            });
            return new RowGroupKeys(new KeyDigests(first, second, first.length), memory);
        }
    }

    private KeyBloomFilter buildFilter(TableDefinition table, ArchiveFile file, List<RowGroup> rowGroups) {
        KeyBloomFilter filter = new KeyBloomFilter(file.rowCount(), memory);
        for (RowGroup rowGroup : rowGroups) {
            try (var _ = reserveHeap(table, file, rowGroup, 0)) {
                reader.readRowGroup(table, file, rowGroup, table.primaryKey())
                        .forEachRemaining(rows -> filter.addKeys(KeyDigests.of(rows.batch())));
            }
        }
        return filter;
    }

    private MemoryReservation reserveHeap(TableDefinition table, ArchiveFile file, RowGroup rowGroup, long rowBytes) {
        return heap.reserveBytes(rowBytes * rowGroup.rowCount()
                + reader.measureColumns(table, file, rowGroup, table.primaryKey())
                        .pageBytes());
    }
}
