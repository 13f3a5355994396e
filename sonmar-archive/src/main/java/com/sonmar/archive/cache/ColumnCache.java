package com.sonmar.archive.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.FileBatch;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.StoredColumns;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A worker's local copy of the archive columns that it has scanned, as {@link ColumnBlocks}: on the heap, and on disk
 * once the heap evicts them. Data files are immutable, so an entry is never stale. Thread-safe.
 */
public final class ColumnCache implements AutoCloseable {
    private static final int ENTRY_OVERHEAD_BYTES = 300;

    /** An evicted entry is dropped rather than queued behind this many bytes, so a slow disk cannot fill the heap. */
    private static final int MAX_UNWRITTEN_BYTES = 32 << 20;

    private final ArchiveReader reader;
    private final DiskCache<Key> disk;
    private final Cache<Key, byte[]> heap;
    private final Semaphore writePermits = new Semaphore(MAX_UNWRITTEN_BYTES);

    private record Key(String path, int rowGroup, int columnId, DataType type) {}

    public ColumnCache(ArchiveReader reader, Settings settings, Path directory) {
        this.reader = reader;
        disk = new DiskCache<>(directory, settings.get(ArchiveSettings.DISK_CACHE_SIZE));
        heap = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(
                        (long) (Runtime.getRuntime().maxMemory() * settings.get(ArchiveSettings.HEAP_CACHE_FRACTION)))
                .<Key, byte[]>weigher((_, bytes) -> ENTRY_OVERHEAD_BYTES + bytes.length)
                .evictionListener((key, bytes, _) -> moveToDisk(requireNonNull(key), requireNonNull(bytes)))
                .build();
    }

    /**
     * Waits for the disk and the object store, and returns the step that converts what was not cached.
     *
     * @param columns as in {@link ArchiveReader#readRowGroup}
     */
    public Supplier<List<ColumnBlocks>> fetchColumns(
            TableDefinition table, ArchiveFile file, RowGroup rowGroup, List<Integer> columns) {
        return fetchColumns(table, file, rowGroup, columns, heap::put);
    }

    /** Like {@link #fetchColumns}, but does not add the converted columns to the cache. */
    public Supplier<List<ColumnBlocks>> fetchColumnsOnce(
            TableDefinition table, ArchiveFile file, RowGroup rowGroup, List<Integer> columns) {
        return fetchColumns(table, file, rowGroup, columns, (_, _) -> {});
    }

    private Supplier<List<ColumnBlocks>> fetchColumns(
            TableDefinition table,
            ArchiveFile file,
            RowGroup rowGroup,
            List<Integer> columns,
            BiConsumer<Key, byte[]> conversionListener) {
        Map<Integer, byte[]> bytesByColumn = new HashMap<>();
        Map<Integer, Key> missingKeys = new LinkedHashMap<>();
        for (int column : columns) {
            Column stored = StoredColumns.getColumn(table, column);
            Key key = new Key(file.path(), rowGroup.index(), stored.id(), stored.type());
            byte[] bytes = findBytes(key);
            if (bytes == null) {
                missingKeys.put(column, key);
            } else {
                bytesByColumn.put(column, bytes);
            }
        }
        Iterator<FileBatch> batches = missingKeys.isEmpty()
                ? Collections.emptyIterator()
                : reader.readRowGroup(table, file, rowGroup, List.copyOf(missingKeys.keySet()));
        return () -> {
            List<ColumnBlocks.Writer> writers = new ArrayList<>();
            missingKeys.forEach((_, _) -> writers.add(new ColumnBlocks.Writer(rowGroup.rowCount())));
            batches.forEachRemaining(rows -> {
                for (int index = 0; index < writers.size(); index++) {
                    writers.get(index).appendBlock(rows.batch().getColumn(index));
                }
            });
            missingKeys.forEach((column, key) -> {
                byte[] bytes = writers.removeFirst().toBytes();
                conversionListener.accept(key, bytes);
                bytesByColumn.put(column, bytes);
            });
            return columns.stream()
                    .map(column -> new ColumnBlocks(ByteSink.wrap(requireNonNull(bytesByColumn.get(column)))))
                    .toList();
        };
    }

    @Override
    public void close() {
        disk.close();
    }

    private byte @Nullable [] findBytes(Key key) {
        byte[] bytes = heap.getIfPresent(key);
        if (bytes == null) {
            bytes = disk.readEntry(key);
            if (bytes != null) {
                heap.put(key, bytes);
            }
        }
        return bytes;
    }

    private void moveToDisk(Key key, byte[] bytes) {
        if (writePermits.tryAcquire(bytes.length)) {
            Thread.startVirtualThread(() -> {
                disk.writeEntry(key, bytes);
                writePermits.release(bytes.length);
            });
        }
    }
}
