package com.sonmar.union;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.archive.cache.PackedBlocks;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.FileSearcher;
import com.sonmar.keyed.KeyChanges;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.keyed.PackedRows;
import com.sonmar.keyed.VersionColumns;
import com.sonmar.union.tail.RemovedRows;
import com.sonmar.union.tail.TailChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads the archived rows that changes supersede. Thread-safe. */
final class VersionReader {
    private static final int MAX_CONCURRENT_SHARD_COUNT = 16;

    private final ArchiveReader reader;
    private final ColumnCache cache;
    private final KeyLocator locator;
    private final VersionColumns copies;

    /** Nearly every change reads another file, so all that it needs there is found with one lookup. The collector may free that at any time. */
    private final Cache<Projection, Cache<ArchiveFile, OpenFile>> recentFiles = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(Duration.ofSeconds(10))
            .build();

    private record Projection(TableDefinition table, List<Integer> columns) {}

    private static final class OpenFile {
        private final FileSearcher searcher;
        private final FileSearcher.Loads keys;

        /** Null for the row groups that no change has needed yet. */
        private final AtomicReferenceArray<@Nullable List<ColumnBlocks>> columns;

        private volatile @Nullable RoaringBitmap deletedRows;

        OpenFile(FileSearcher searcher) {
            this.searcher = searcher;
            keys = searcher.createLoads();
            columns = new AtomicReferenceArray<>(searcher.getRowGroups().size());
        }
    }

    VersionReader(ArchiveReader reader, ColumnCache cache, KeyLocator locator) {
        this.reader = reader;
        this.cache = cache;
        this.locator = locator;
        copies = new VersionColumns(cache, locator);
    }

    /** Caches all that {@link #readVersions} needs of {@code file}. {@code stepRunner} runs the steps that only compute. */
    void preloadFile(TableDefinition table, ArchiveFile file, List<Integer> columns, Consumer<Supplier<?>> stepRunner) {
        reader.loadDeletedRows(file);
        FileSearcher searcher = locator.getSearcher(table, file);
        searcher.loadIndexes();
        for (RowGroup rowGroup : searcher.getRowGroups()) {
            try (MemoryReservation _ = cache.reserveMemory(table, file, rowGroup, columns)) {
                stepRunner.accept(copies.fetchColumns(table, file, rowGroup, columns));
            }
        }
    }

    /** Returns the live rows of {@code files} that the first changes of {@code shards} supersede, as {@link RemovedRows} does. */
    List<EncodedBatch> readVersions(
            TableDefinition table,
            List<ArchiveFile> files,
            List<TailChanges> shards,
            List<Integer> columns,
            LongConsumer excessListener) {
        Map<Integer, List<ArchiveFile>> filesByShard =
                files.stream().collect(Collectors.groupingBy(ArchiveFile::shard));
        Projection projection = new Projection(table, columns);
        Cache<ArchiveFile, OpenFile> openFiles = recentFiles.get(
                projection,
                _ -> Caffeine.newBuilder().executor(Runnable::run).weakValues().build());
        return TaskGroup.mapConcurrently(
                        shards.stream()
                                .filter(changes -> filesByShard.containsKey(changes.getShard()))
                                .toList(),
                        MAX_CONCURRENT_SHARD_COUNT,
                        changes -> {
                            RemovedRows output = new RemovedRows(table, columns, changes.getShard(), excessListener);
                            ShardRead read = new ShardRead(
                                    projection, openFiles, KeyChanges.concatenate(changes.getFirstChanges()), output);
                            filesByShard
                                    .getOrDefault(changes.getShard(), List.of())
                                    .forEach(read::readFile);
                            return output.finishBatches();
                        })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private final class ShardRead {
        private final TableDefinition table;
        private final List<Integer> columns;
        private final Cache<ArchiveFile, OpenFile> openFiles;
        private final KeyChanges changes;
        private final RemovedRows output;

        /** Of the current file: a row in the high half, and the index of its change in the low half. */
        private final long[] matches;

        private int matchCount;

        /** Keeps the compiler from removing the loads that overlap the cache misses of a row's columns. */
        @SuppressWarnings("unused")
        private int prefetchedSum;

        ShardRead(
                Projection projection, Cache<ArchiveFile, OpenFile> openFiles, KeyChanges changes, RemovedRows output) {
            table = projection.table();
            columns = projection.columns();
            this.openFiles = openFiles;
            this.changes = changes;
            this.output = output;
            matches = new long[changes.keys().size()];
        }

        void readFile(ArchiveFile file) {
            OpenFile open = openFiles.getIfPresent(file);
            if (open == null) {
                open = new OpenFile(locator.getSearcher(table, file));
                openFiles.put(file, open);
            }
            try {
                readMatches(file, open);
            } catch (LocalDiskException e) {
                // The locator has dropped its indexes and copies, and builds them again for the next read.
                openFiles.invalidateAll();
                throw e;
            }
        }

        private void readMatches(ArchiveFile file, OpenFile open) {
            matchCount = 0;
            open.searcher.matchKeys(
                    changes.keys(),
                    open.keys,
                    (index, row) -> matches[matchCount++] = (long) row << Integer.SIZE | index);
            if (matchCount == 0) {
                return;
            }
            RoaringBitmap deletedRows = open.deletedRows;
            if (deletedRows == null) {
                deletedRows = reader.loadDeletedRows(file);
                open.deletedRows = deletedRows;
            }
            retainLiveMatches(deletedRows);
            Arrays.sort(matches, 0, matchCount);
            int start = 0;
            for (RowGroup rowGroup : open.searcher.getRowGroups()) {
                int end = findFirstMatch(start, rowGroup.firstRow() + rowGroup.rowCount());
                if (end > start) {
                    readRowGroup(file, open, rowGroup, start, end);
                }
                start = end;
            }
        }

        private void retainLiveMatches(RoaringBitmap deletedRows) {
            int liveCount = 0;
            for (int match = 0; match < matchCount; match++) {
                if (!deletedRows.contains(getRow(match))) {
                    matches[liveCount++] = matches[match];
                }
            }
            matchCount = liveCount;
        }

        private void readRowGroup(ArchiveFile file, OpenFile open, RowGroup rowGroup, int start, int end) {
            List<ColumnBlocks> blocks = open.columns.get(rowGroup.index());
            boolean isOffHeap = blocks != null;
            for (int column = 0; blocks != null && column < blocks.size(); column++) {
                isOffHeap &=
                        blocks.get(column) instanceof PackedRows.Field || blocks.get(column) instanceof PackedBlocks;
            }
            try (MemoryReservation _ =
                    isOffHeap ? MemoryReservation.NONE : cache.reserveMemory(table, file, rowGroup, columns)) {
                if (blocks == null) {
                    blocks = copies.fetchColumns(table, file, rowGroup, columns).get();
                    open.columns.set(rowGroup.index(), blocks);
                }
                int blockStart = start;
                while (blockStart < end) {
                    blockStart = readBlock(rowGroup, blocks, blockStart);
                }
            }
        }

        /** Reads the matches in the block of the one at {@code start}, and returns the index after them. */
        private int readBlock(RowGroup rowGroup, List<ColumnBlocks> blocks, int start) {
            int block = (getRow(start) - rowGroup.firstRow()) / Batch.TARGET_ROW_COUNT;
            int firstRow = rowGroup.firstRow() + block * Batch.TARGET_ROW_COUNT;
            int rowCount = Math.min(Batch.TARGET_ROW_COUNT, rowGroup.firstRow() + rowGroup.rowCount() - firstRow);
            int[] rows = new int[findFirstMatch(start, firstRow + rowCount) - start];
            long[] positions = new long[rows.length];
            for (int index = 0; index < rows.length; index++) {
                rows[index] = getRow(start + index) - firstRow;
                positions[index] = changes.positions()[(int) matches[start + index]];
            }
            for (ColumnBlocks column : blocks) {
                if (column instanceof PackedBlocks packed) {
                    prefetchedSum += packed.prefetchRow(getRow(start) - rowGroup.firstRow(), rowGroup.rowCount());
                }
            }
            List<EncodedColumn> encoded = new ArrayList<>(blocks.size());
            for (ColumnBlocks column : blocks) {
                encoded.add(column.getBlock(block, rowCount));
            }
            output.addVersions(new EncodedBatch(encoded, rows, rows.length), positions);
            return start + rows.length;
        }

        /** Returns the index of the first match from {@code start} on that is not before {@code row}. */
        private int findFirstMatch(int start, int row) {
            return BinarySearch.findPartitionPoint(start, matchCount, match -> getRow(match) < row);
        }

        private int getRow(int match) {
            return (int) (matches[match] >>> Integer.SIZE);
        }
    }
}
