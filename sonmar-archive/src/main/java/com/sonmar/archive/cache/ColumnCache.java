package com.sonmar.archive.cache;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.LocalChunks;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.RowGroupSize;
import com.sonmar.archive.StoredColumns;
import com.sonmar.archive.parquet.ChunkBlocks;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A worker's local copy of archive columns: Parquet chunks on disk, and {@link PackedBlocks} on the heap for the columns
 * that are read repeatedly. Data files are immutable, so an entry is never stale. Thread-safe.
 */
public final class ColumnCache implements AutoCloseable {
    /** The typical size of a packed value. */
    private static final int ESTIMATED_BYTES_PER_ROW = 1;

    /** A conversion costs several scans, and each replaced column is garbage in the old generation. */
    private static final double REPLACEMENT_PROBABILITY = 1.0 / 8;

    /** A conversion holds three copies of the column, so a larger one is read from its chunk each time. */
    private static final long MAX_CONVERTED_BYTES =
            Math.clamp(HeapLimit.CONVERTED_COLUMN.getBytes(), 2 << 20, 32 << 20);

    /** Chunks up to this size, which includes all of fixed-length values, are bounded by the number of scan threads. */
    private static final long UNRESERVED_CHUNK_BYTES = 1 << 20;

    private final MemoryAccount rowGroupMemory = MemoryTree.PROCESS.getAccount(MemoryUse.ROW_GROUPS);
    private final ArchiveReader reader;
    private final DiskCache<LocalChunks.Key> disk;
    private final MissHistory<LocalChunks.Key> diskMisses;
    private final HeapColumns<Key> heap;
    private final MissHistory<Key> heapMisses;

    /** How a caller reads columns, which decides what the cache keeps. */
    public enum Access {
        /** Single rows that a client waits for. The columns are kept at once, and no scan evicts them from the heap. */
        LOOKUP,
        /** The columns displace others only if they are read again. */
        SCAN,
        /** The caller keeps a converted copy, so only the disk keeps the chunks. */
        COPY,

        /** The caller keeps its own copy, so the cache keeps none. */
        ONCE
    }

    private record Key(String path, int rowGroup, int columnId, DataType type) {}

    public ColumnCache(ArchiveReader reader, Settings settings, Path directory) {
        this.reader = reader;
        long diskBytes = settings.get(ArchiveSettings.DISK_CACHE_SIZE);
        disk = new DiskCache<>(directory, diskBytes);
        diskMisses = new MissHistory<>(diskBytes);
        long heapBytes = HeapLimit.getConfiguredBytes(settings, ArchiveSettings.HEAP_CACHE_FRACTION);
        heap = MemoryTree.PROCESS
                .getCaches()
                .registerCache(
                        new HeapColumns<>(heapBytes), heapBytes, HeapColumns::getSizeInBytes, HeapColumns::setCapacity);
        heapMisses = new MissHistory<>(heapBytes);
    }

    public RowGroupSize measureColumns(
            TableDefinition table, ArchiveFile file, RowGroup rowGroup, List<Integer> columns) {
        return reader.measureColumns(table, file, rowGroup, columns);
    }

    /** Waits until the heap has room for the result of {@link #fetchColumns}. The calling thread holds no other reservation. Throws SQLSTATE 53200 if the pages can never fit. */
    public MemoryReservation reserveMemory(
            TableDefinition table, ArchiveFile file, RowGroup rowGroup, List<Integer> columns) {
        long pageBytes = measureColumns(table, file, rowGroup, columns).pageBytes();
        if (pageBytes
                <= Math.min(UNRESERVED_CHUNK_BYTES * (columns.size() + 1), HeapLimit.UNRESERVED_ROW_GROUP.getBytes())) {
            return MemoryReservation.NONE;
        }
        if (pageBytes > rowGroupMemory.getMaxRequestBytes()) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "%d columns of a row group of %s need %d bytes of memory, but the worker's heap allows %d bytes",
                    columns.size(), file.path(), pageBytes, rowGroupMemory.getMaxRequestBytes());
        }
        return rowGroupMemory.reserveBytes(pageBytes);
    }

    /**
     * Waits for the disk and the object store, and returns the step that converts the columns that the heap admits.
     *
     * @param columns as in {@link ArchiveReader#readRowGroup}
     */
    public Supplier<List<ColumnBlocks>> fetchColumns(
            TableDefinition table, ArchiveFile file, RowGroup rowGroup, List<Integer> columns, Access access) {
        Map<Integer, ColumnBlocks> blocksByColumn = new HashMap<>();
        List<Integer> missingColumns = new ArrayList<>();
        for (int column : columns) {
            PackedBlocks blocks = heap.findColumn(createKey(table, file, rowGroup, column), access);
            if (blocks != null) {
                blocksByColumn.put(column, blocks);
            } else if (!missingColumns.contains(column)) {
                missingColumns.add(column);
            }
        }
        List<ColumnBlocks> chunks = missingColumns.isEmpty()
                ? List.of()
                : reader.fetchColumns(table, file, rowGroup, missingColumns, new DiskChunks(access));
        return () -> {
            for (int index = 0; index < chunks.size(); index++) {
                int column = missingColumns.get(index);
                Key key = createKey(table, file, rowGroup, column);
                blocksByColumn.put(column, offerColumn(key, chunks.get(index), rowGroup.rowCount(), access));
            }
            return columns.stream()
                    .map(column -> requireNonNull(blocksByColumn.get(column)))
                    .toList();
        };
    }

    /** Returns a result of {@link #fetchColumns} as blocks on the heap, or null if it is too large to convert. */
    public static @Nullable PackedBlocks convertColumn(ColumnBlocks column, int rowCount) {
        if (column instanceof PackedBlocks blocks) {
            return blocks;
        }
        return isOversized(column) ? null : PackedBlocks.convertColumn(column, rowCount, MAX_CONVERTED_BYTES);
    }

    /** Overwrites the chunks on disk whose files {@code store} no longer has, since they may have erased rows. */
    public void eraseDeletedFiles(ObjectStore store) {
        Set<String> deletedPaths = disk.listKeys().stream()
                .map(LocalChunks.Key::path)
                .distinct()
                .filter(path -> !store.hasObject(path))
                .collect(Collectors.toSet());
        disk.eraseEntries(key -> deletedPaths.contains(key.path()));
    }

    @Override
    public void close() {
        disk.close();
    }

    /** Returns the converted column if the heap admits it, and otherwise {@code chunk}. */
    private ColumnBlocks offerColumn(Key key, ColumnBlocks chunk, int rowCount, Access access) {
        if (isOversized(chunk)) {
            return chunk;
        }
        boolean isAdmitted = switch (access) {
            case LOOKUP -> true;
            case SCAN ->
                heapMisses.recordMiss(key, (long) ESTIMATED_BYTES_PER_ROW * rowCount)
                        && (!heap.isNearlyFull() || ThreadLocalRandom.current().nextDouble() < REPLACEMENT_PROBABILITY);
            case COPY, ONCE -> false;
        };
        PackedBlocks blocks = isAdmitted ? convertColumn(chunk, rowCount) : null;
        if (blocks == null) {
            return chunk;
        }
        heap.putColumn(key, blocks, access);
        return blocks;
    }

    private static boolean isOversized(ColumnBlocks column) {
        return column instanceof ChunkBlocks pages && pages.getUncompressedLength() > MAX_CONVERTED_BYTES;
    }

    private static Key createKey(TableDefinition table, ArchiveFile file, RowGroup rowGroup, int column) {
        Column stored = StoredColumns.getColumn(table, column);
        return new Key(file.path(), rowGroup.index(), stored.id(), stored.type());
    }

    private final class DiskChunks implements LocalChunks {
        private final Access access;

        DiskChunks(Access access) {
            this.access = access;
        }

        @Override
        public byte @Nullable [] findChunk(LocalChunks.Key key) {
            return disk.readEntry(key);
        }

        @Override
        public void offerChunk(LocalChunks.Key key, byte[] bytes) {
            boolean isAdmitted = switch (access) {
                case LOOKUP, COPY -> true;
                case SCAN -> disk.hasUnusedSpace(bytes.length) || diskMisses.recordMiss(key, bytes.length);
                case ONCE -> false;
            };
            if (isAdmitted) {
                disk.writeEntry(key, bytes);
            }
        }
    }
}
