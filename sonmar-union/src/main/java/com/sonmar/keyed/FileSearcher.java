package com.sonmar.keyed;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.RowGroup;
import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Searches one file for keys. The footer's bounds select the row groups, so only those that may have a key are indexed. The file gets a
 * Bloom filter once its searches mostly fail, which means that its key range overlaps others. Thread-safe.
 */
public final class FileSearcher {
    /** A failed search costs about as much as adding this many keys to a filter. */
    private static final int FILTER_KEYS_PER_MISS = 16;

    private final TableDefinition table;
    private final ArchiveFile file;
    private final KeyIndexCache cache;
    private final List<RowGroup> rowGroups;

    /** The bounds of the first digest, by row group. */
    private final long[] minDigests;

    private final long[] maxDigests;
    private final IntegerRange fileRange;

    /** The failed searches of row groups, minus the successful ones. It stays once the file needs a filter. */
    private final AtomicLong excessMissCount = new AtomicLong();

    FileSearcher(TableDefinition table, ArchiveFile file, ArchiveReader reader, KeyIndexCache cache) {
        this.table = table;
        this.file = file;
        this.cache = cache;
        rowGroups = reader.listRowGroups(table, file, ScanBounds.ALL);
        List<IntegerRange> ranges = rowGroups.stream()
                .map(rowGroup -> KeyDigests.isIdentity(table)
                        ? reader.getColumnRange(
                                table, file, rowGroup, table.primaryKey().getFirst())
                        : new IntegerRange(Long.MIN_VALUE, Long.MAX_VALUE))
                .toList();
        minDigests = ranges.stream().mapToLong(IntegerRange::min).toArray();
        maxDigests = ranges.stream().mapToLong(IntegerRange::max).toArray();
        fileRange = ranges.stream().reduce(IntegerRange.EMPTY, IntegerRange::merge);
    }

    public List<RowGroup> getRowGroups() {
        return rowGroups;
    }

    /** Passes on each key that the file has, also in a deleted row. */
    public void matchKeys(KeyDigests keys, KeyLocator.MatchConsumer consumer) {
        matchKeys(keys, createLoads(), consumer);
    }

    /** The indexes that some searches of one file have needed, which it keeps from being freed. Thread-safe. */
    public static final class Loads {
        private final AtomicReferenceArray<@Nullable CompletableFuture<RowGroupKeys>> loadsByRowGroup;
        private volatile @Nullable KeyBloomFilter filter;

        private Loads(int rowGroupCount) {
            loadsByRowGroup = new AtomicReferenceArray<>(rowGroupCount);
        }
    }

    public Loads createLoads() {
        return new Loads(rowGroups.size());
    }

    /** Like {@link #matchKeys(KeyDigests, KeyLocator.MatchConsumer)}, without a cache lookup for the indexes that {@code loads} has. */
    public void matchKeys(KeyDigests keys, Loads loads, KeyLocator.MatchConsumer consumer) {
        ProbeBatch batch = new ProbeBatch(keys.size());
        KeyBloomFilter filter = loads.filter;
        for (int start = 0; start < keys.size(); start += ProbeBatch.CAPACITY) {
            batch.takeKeysWithin(keys, start, fileRange.min(), fileRange.max());
            if (batch.count == 0) {
                continue;
            }
            if (filter == null && needsFilter()) {
                filter = cache.pollFilter(table, file, rowGroups);
                loads.filter = filter;
            }
            if (filter != null) {
                filter.retainCandidates(batch);
            }
            if (batch.count > 0) {
                int missCount = searchBatch(keys, batch, loads.loadsByRowGroup, consumer);
                if (!needsFilter()) {
                    excessMissCount.addAndGet(missCount);
                }
            }
        }
    }

    /**
     * Returns those of the ascending {@code sortedKeys} that the file's bounds admit. It starts to index their row groups, since
     * {@link #matchKeys} would reach and await them one at a time.
     */
    public KeyDigests prepareSearch(KeyDigests sortedKeys) {
        for (int group = 0; group < rowGroups.size() && !needsFilter(); group++) {
            int index = findFirstKey(sortedKeys, minDigests[group]);
            if (index < sortedKeys.size() && mayContain(group, sortedKeys.first()[index])) {
                var _ = cache.loadKeys(table, file, rowGroups.get(group));
            }
        }
        int start = findFirstKey(sortedKeys, fileRange.min());
        int end = BinarySearch.findPartitionPoint(
                start, sortedKeys.size(), index -> sortedKeys.first()[index] <= fileRange.max());
        return end - start == sortedKeys.size()
                ? sortedKeys
                : new KeyDigests(
                        Arrays.copyOfRange(sortedKeys.first(), start, end),
                        sortedKeys.second() instanceof long[] second ? Arrays.copyOfRange(second, start, end) : null,
                        end - start);
    }

    /** Indexes all row groups, one at a time, or keeps their indexes from expiring. */
    public void loadIndexes() {
        rowGroups.forEach(rowGroup -> Futures.getResult(cache.loadKeys(table, file, rowGroup)));
    }

    void evictIndexes() {
        cache.evictFile(file, rowGroups.size());
    }

    private static int findFirstKey(KeyDigests sortedKeys, long minDigest) {
        return BinarySearch.findPartitionPoint(
                0, sortedKeys.size(), index -> sortedKeys.first()[index] < minDigest);
    }

    private boolean needsFilter() {
        return excessMissCount.get() > file.rowCount() / FILTER_KEYS_PER_MISS;
    }

    /** Returns the failed searches minus the successful ones. {@code loads} has null for each row group that no key has needed yet. */
    private int searchBatch(
            KeyDigests keys,
            ProbeBatch batch,
            AtomicReferenceArray<@Nullable CompletableFuture<RowGroupKeys>> loads,
            KeyLocator.MatchConsumer consumer) {
        for (int group = 0; group < loads.length(); group++) {
            for (int probe = 0; probe < batch.count; probe++) {
                if (mayContain(group, keys.first()[batch.keyIndexes[probe]])) {
                    if (!(loads.get(group) instanceof CompletableFuture<RowGroupKeys> load)
                            || load.isCompletedExceptionally()) {
                        loads.set(group, cache.loadKeys(table, file, rowGroups.get(group)));
                    }
                    break;
                }
            }
        }
        int excessCount = 0;
        for (int group = 0; group < loads.length(); group++) {
            RowGroupKeys groupKeys = null;
            int remainingCount = 0;
            for (int probe = 0; probe < batch.count; probe++) {
                int index = batch.keyIndexes[probe];
                if (mayContain(group, keys.first()[index])) {
                    groupKeys = groupKeys != null ? groupKeys : Futures.getResult(requireNonNull(loads.get(group)));
                    int row = groupKeys.findRow(keys, index);
                    if (row != RowGroupKeys.ABSENT) {
                        consumer.addMatch(index, rowGroups.get(group).firstRow() + row);
                        excessCount--;
                        continue;
                    }
                    excessCount++;
                }
                batch.keyIndexes[remainingCount++] = index;
            }
            batch.count = remainingCount;
        }
        return excessCount;
    }

    private boolean mayContain(int group, long digest) {
        return Long.compareUnsigned(digest - minDigests[group], maxDigests[group] - minDigests[group]) <= 0;
    }
}
