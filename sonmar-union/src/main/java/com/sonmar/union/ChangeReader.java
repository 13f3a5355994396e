package com.sonmar.union;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.FileGroup;
import com.sonmar.archive.RowGroup;
import com.sonmar.archive.cache.ColumnCache;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.keyed.KeyRanges;
import com.sonmar.log.LogReader;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.CoarseTimeouts;
import com.sonmar.union.tail.TailChanges;
import com.sonmar.union.tail.TailStore;
import com.sonmar.union.tail.TailView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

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
    private final VersionReader versions;

    public ChangeReader(Archive archive, TailStore tails, ArchiveReader reader, ColumnCache cache, KeyLocator locator) {
        this.archive = archive;
        this.tails = tails;
        this.reader = reader;
        this.cache = cache;
        versions = new VersionReader(reader, cache, locator);
    }

    /**
     * One batch of the changes of some log ranges. Their rows have the requested columns, and then the shard and the position of their change.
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
     */
    public Cursor openChanges(TableEntry table, List<LogRange> ranges, List<Integer> columns) {
        List<Long> coverage = archive.loadCoverage(table).positions();
        return new Cursor(
                table,
                ranges,
                columns,
                tails.getViews(
                        table,
                        ranges.stream()
                                .map(range -> new LogRange(range.shard(), coverage.get(range.shard()), range.end()))
                                .toList()));
    }

    /** Returns the changes in batches, which may end within an entry. Not thread-safe. */
    public final class Cursor {
        private final TableEntry table;
        private final List<LogRange> ranges;
        private final List<Integer> columns;
        private final List<TailView> views;
        private int rangeIndex;
        private int chunkIndex;

        private Cursor(TableEntry table, List<LogRange> ranges, List<Integer> columns, List<TailView> views) {
            this.table = table;
            this.ranges = ranges;
            this.columns = columns;
            this.views = views;
        }

        /** Returns an upper bound of the changes of all batches. */
        public long estimateChangeCount() {
            return IntStream.range(0, ranges.size())
                    .mapToLong(
                            index -> views.get(index).narrow(ranges.get(index)).estimateRowCount())
                    .sum();
        }

        public boolean hasNextBatch() {
            return rangeIndex < ranges.size();
        }

        public Changes readBatch(ChangeLimits limits) {
            SignedRows rows = SignedRows.createEmpty();
            List<TailChanges> unresolved = new ArrayList<>();
            for (; hasNextBatch(); rangeIndex++) {
                TailChanges changes =
                        views.get(rangeIndex).readChanges(ranges.get(rangeIndex).start(), chunkIndex, columns, limits);
                rows.addAll(changes.getRows());
                if (!changes.getFirstChanges().isEmpty()) {
                    unresolved.add(changes);
                }
                chunkIndex = changes.getNextChunkIndex().orElse(0);
                if (changes.getNextChunkIndex().isPresent()) {
                    break;
                }
            }
            return new Changes(
                    rows,
                    unresolved.isEmpty() ? List.of() : planFiles(table, unresolved),
                    files -> versions.readVersions(
                            table.definition(), files, unresolved, columns, limits::addExcessBytes));
        }
    }

    /** See {@link LogReader#findTableEnd}. */
    public long findTableEnd(long tableId, LogRange range) {
        return tails.getLog().findTableEnd(tableId, range.shard(), range.start(), range.end());
    }

    /** See {@link LogReader#findPolledCut}. */
    public Optional<List<Long>> findPolledCut() {
        return tails.getLog().findPolledCut();
    }

    /** Waits until the polls have received the committed {@code ranges}, or for {@code timeout}. */
    public void awaitArrival(List<LogRange> ranges, Duration timeout) {
        CompletableFuture<?>[] arrivals = new CompletableFuture<?>[ranges.size()];
        Arrays.setAll(
                arrivals,
                index -> tails.getLog()
                        .watchPosition(
                                ranges.get(index).shard(), ranges.get(index).end()));
        CompletableFuture<Boolean> all = CompletableFuture.allOf(arrivals).thenApply(_ -> true);
        if (!all.isDone()) {
            Futures.getResult(CoarseTimeouts.completeOnTimeout(all, false, timeout));
        }
    }

    /** Returns false unless an entry of the table at or after {@code starts} arrives within {@code timeout}. */
    public boolean awaitEntry(long tableId, List<Long> starts, Duration timeout) {
        return Futures.getResult(
                CoarseTimeouts.completeOnTimeout(tails.getLog().watchTable(tableId, starts), false, timeout));
    }

    /** Reads the tails of {@code shards} up to {@code endPositions}, so that a later {@link #openChanges} does not wait for that. */
    public void preloadTails(TableEntry table, List<Integer> shards, List<Long> endPositions) {
        List<Long> coverage = archive.loadCoverage(table).positions();
        tails.getViews(
                table,
                shards.stream()
                        .map(shard -> new LogRange(
                                shard, coverage.get(shard), Math.max(coverage.get(shard), endPositions.get(shard))))
                        .toList());
    }

    /** Caches the columns, deletion vectors and key indexes of a table's newest files that satisfy {@code isNeeded}, until they have {@code maxRowCount} rows. */
    public void preloadFiles(
            TableEntry table,
            List<Integer> shards,
            List<Integer> columns,
            long maxRowCount,
            Predicate<ArchiveFile> isNeeded,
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
                            && rowCount < maxRowCount
                            && isNeeded.test(file)) {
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
        if (table.isKeyed()) {
            versions.preloadFile(table, file, columns, stepRunner);
            return;
        }
        reader.loadDeletedRows(file);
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
}
