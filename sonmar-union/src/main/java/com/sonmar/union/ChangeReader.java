package com.sonmar.union;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Longs;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.FileGroup;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyChanges;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.keyed.KeyRanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.tail.RemovedRows;
import com.sonmar.union.tail.TailChanges;
import com.sonmar.union.tail.TailStore;
import com.sonmar.union.tail.TailView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Reads log ranges as the rows that they add and remove. A change of a keyed table removes its key's previous version,
 * which is in the tail if that is beyond the snapshot, and otherwise in one of the snapshot's files. Thread-safe.
 */
public final class ChangeReader {
    private static final int MAX_CONCURRENT_FILE_COUNT = 16;

    private final Archive archive;
    private final TailStore tails;
    private final ArchiveReader reader;
    private final ColumnCache cache;
    private final KeyLocator locator;

    /** Nearly every change reads another row group, so its columns are found with one lookup. The collector may free them at any time. */
    private final Cache<Projection, Cache<RowGroupKey, List<ColumnBlocks>>> recentRowGroups = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(Duration.ofSeconds(10))
            .build();

    private record Projection(TableDefinition table, List<Integer> columns) {}

    private record RowGroupKey(String path, int index) {}

    public ChangeReader(Archive archive, TailStore tails, ArchiveReader reader, ColumnCache cache, KeyLocator locator) {
        this.archive = archive;
        this.tails = tails;
        this.reader = reader;
        this.cache = cache;
        this.locator = locator;
    }

    /**
     * The changes of some log ranges. Their rows have the requested columns, and then the shard and the position of their change.
     *
     * @param rows without the versions that the changes remove from files
     * @param files those that may have such a version
     * @param versionReader returns the versions that some of {@code files} have, and may wait for the object store
     */
    public record Changes(
            SignedRows rows, List<ArchiveFile> files, Function<List<ArchiveFile>, List<EncodedBatch>> versionReader) {}

    /**
     * Reads the tails, and no data file.
     *
     * @param ranges of different shards; none starts before the coverage of {@code table}
     * @param excessListener receives the {@link ExcessBytes} of the rows on any thread, and throws if they are too many
     */
    public Changes readChanges(
            TableEntry table, List<LogRange> ranges, List<Integer> columns, LongConsumer excessListener) {
        List<Long> coverage = archive.loadCoverage(table).positions();
        List<TailView> views = tails.getViews(
                table,
                ranges.stream()
                        .map(range -> new LogRange(range.shard(), coverage.get(range.shard()), range.end()))
                        .toList());
        SignedRows rows = SignedRows.createEmpty();
        List<TailChanges> unresolved = new ArrayList<>();
        for (int index = 0; index < ranges.size(); index++) {
            TailChanges changes = views.get(index).readChanges(ranges.get(index).start(), columns, excessListener);
            rows.addAll(changes.getRows());
            if (!changes.getFirstChanges().isEmpty()) {
                unresolved.add(changes);
            }
        }
        List<ArchiveFile> candidates = unresolved.isEmpty() ? List.of() : planFiles(table, unresolved);
        return new Changes(
                rows,
                candidates,
                files -> readArchivedVersions(table.definition(), files, unresolved, columns, excessListener));
    }

    /** Reads the tails of {@code shards} up to {@code endPositions}, so that a later {@link #readChanges} does not wait for that. */
    public void preloadTails(TableEntry table, List<Integer> shards, List<Long> endPositions) {
        List<Long> coverage = archive.loadCoverage(table).positions();
        tails.getViews(
                table,
                shards.stream()
                        .map(shard -> new LogRange(
                                shard, coverage.get(shard), Math.max(coverage.get(shard), endPositions.get(shard))))
                        .toList());
    }

    /** Caches the columns, deletion vectors and key indexes of a table's newest files, until they have {@code maxRowCount} rows. */
    public void preloadFiles(
            TableEntry table,
            List<Integer> shards,
            List<Integer> columns,
            long maxRowCount,
            Consumer<Supplier<?>> stepRunner) {
        ArchiveSnapshot snapshot = archive.loadSnapshot(table);
        List<FileGroup> groups = snapshot.getGroups().stream()
                .sorted(Comparator.comparingLong(FileGroup::getSequenceNumber).reversed())
                .toList();
        try (TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_FILE_COUNT)) {
            long rowCount = 0;
            for (int index = 0; index < groups.size() && rowCount < maxRowCount; index++) {
                for (ArchiveFile file :
                        snapshot.listFiles(groups.get(index), Long.MAX_VALUE).reversed()) {
                    if ((file.shard() == ArchiveFile.ANY_SHARD || shards.contains(file.shard()))
                            && rowCount < maxRowCount) {
                        rowCount += file.rowCount();
                        tasks.submit(() -> preloadFile(table.definition(), file, columns, stepRunner));
                    }
                }
            }
            tasks.awaitCompletion();
        }
    }

    private void preloadFile(
            TableDefinition table, ArchiveFile file, List<Integer> columns, Consumer<Supplier<?>> stepRunner) {
        reader.loadDeletedRows(file);
        if (table.isKeyed()) {
            locator.loadIndex(table, file);
        }
        for (RowGroup rowGroup : reader.listRowGroups(table, file, ScanBounds.ALL)) {
            try (MemoryReservation _ = cache.reserveMemory(table, file, rowGroup, columns)) {
                stepRunner.accept(cache.fetchColumns(table, file, rowGroup, columns, ColumnCache.Access.LOOKUP));
            }
        }
    }

    private List<ArchiveFile> planFiles(TableEntry table, List<TailChanges> shards) {
        ScanBounds bounds = KeyRanges.findKeyBounds(
                table.definition(),
                shards.stream()
                        .flatMap(changes -> changes.getLeadingKeys().stream())
                        .toList());
        Set<Integer> shardNumbers = shards.stream().map(TailChanges::getShard).collect(Collectors.toSet());
        return archive.loadSnapshot(table).planFiles(bounds).stream()
                .filter(file -> shardNumbers.contains(file.shard()))
                .toList();
    }

    private List<EncodedBatch> readArchivedVersions(
            TableDefinition definition,
            List<ArchiveFile> candidates,
            List<TailChanges> shards,
            List<Integer> columns,
            LongConsumer excessListener) {
        Map<Integer, List<ArchiveFile>> filesByShard =
                candidates.stream().collect(Collectors.groupingBy(ArchiveFile::shard));
        Cache<RowGroupKey, List<ColumnBlocks>> rowGroups = recentRowGroups.get(
                new Projection(definition, columns),
                _ -> Caffeine.newBuilder().executor(Runnable::run).weakValues().build());
        BiFunction<ArchiveFile, RowGroup, List<ColumnBlocks>> columnReader = (file, rowGroup) -> {
            RowGroupKey key = new RowGroupKey(file.path(), rowGroup.index());
            List<ColumnBlocks> blocks = rowGroups.getIfPresent(key);
            if (blocks == null) {
                blocks = cache.fetchColumns(definition, file, rowGroup, columns, ColumnCache.Access.LOOKUP)
                        .get();
                rowGroups.put(key, blocks);
            }
            return blocks;
        };
        Queue<EncodedBatch> versions = new ConcurrentLinkedQueue<>();
        try (TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_FILE_COUNT)) {
            for (TailChanges changes : shards) {
                if (filesByShard.get(changes.getShard()) instanceof List<ArchiveFile> files) {
                    tasks.submit(() -> {
                        RemovedRows removedRows =
                                new RemovedRows(definition, columns, changes.getShard(), excessListener);
                        files.forEach(file -> readRows(
                                definition,
                                file,
                                findLiveRows(definition, file, changes),
                                columns,
                                columnReader,
                                removedRows));
                        versions.addAll(removedRows.finishBatches());
                    });
                }
            }
            tasks.awaitCompletion();
        }
        return List.copyOf(versions);
    }

    /** Returns the position of the change that supersedes each row. */
    private NavigableMap<Integer, Long> findLiveRows(TableDefinition table, ArchiveFile file, TailChanges changes) {
        NavigableMap<Integer, Long> positionsByRow = new TreeMap<>();
        for (KeyChanges keys : changes.getFirstChanges()) {
            locator.matchKeys(
                    table, file, keys.keys(), (index, row) -> positionsByRow.put(row, keys.positions()[index]));
        }
        if (!positionsByRow.isEmpty()) {
            positionsByRow.keySet().removeIf(reader.loadDeletedRows(file)::contains);
        }
        return positionsByRow;
    }

    private void readRows(
            TableDefinition table,
            ArchiveFile file,
            NavigableMap<Integer, Long> positionsByRow,
            List<Integer> columns,
            BiFunction<ArchiveFile, RowGroup, List<ColumnBlocks>> columnReader,
            RemovedRows output) {
        if (positionsByRow.isEmpty()) {
            return;
        }
        for (RowGroup rowGroup : reader.listRowGroups(table, file, ScanBounds.ALL)) {
            if (!positionsByRow.isEmpty() && positionsByRow.firstKey() < rowGroup.firstRow() + rowGroup.rowCount()) {
                try (MemoryReservation _ = cache.reserveMemory(table, file, rowGroup, columns)) {
                    readVersions(rowGroup, columnReader.apply(file, rowGroup), positionsByRow, output);
                }
            }
        }
    }

    /** Removes the rows of {@code rowGroup} from the start of {@code positionsByRow}, and adds them to {@code output}. */
    private static void readVersions(
            RowGroup rowGroup,
            List<ColumnBlocks> blocks,
            NavigableMap<Integer, Long> positionsByRow,
            RemovedRows output) {
        int endRow = rowGroup.firstRow() + rowGroup.rowCount();
        while (!positionsByRow.isEmpty() && positionsByRow.firstKey() < endRow) {
            int block = (positionsByRow.firstKey() - rowGroup.firstRow()) / Batch.TARGET_ROW_COUNT;
            int firstRow = rowGroup.firstRow() + block * Batch.TARGET_ROW_COUNT;
            int rowCount = Math.min(Batch.TARGET_ROW_COUNT, endRow - firstRow);
            Map<Integer, Long> matches = positionsByRow.headMap(firstRow + rowCount);
            int[] rows =
                    matches.keySet().stream().mapToInt(row -> row - firstRow).toArray();
            output.addVersions(
                    new EncodedBatch(
                            blocks.stream()
                                    .map(column -> column.getBlock(block, rowCount))
                                    .toList(),
                            rows,
                            rows.length),
                    Longs.toArray(matches.values()));
            matches.clear();
        }
    }
}
