package com.sonmar.keyed;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.Caches;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the archived rows that changes in the log supersede. It indexes a row group when a key within its bounds is first
 * searched, so a scan never pays for files that nothing changes. Thread-safe.
 */
public final class KeyLocator {
    private static final int MAX_SEARCHER_COUNT = 1 << 16;

    /** Scans at earlier cuts than these search the log range again from its start. */
    private static final int MAX_CACHED_END_COUNT = 4;

    private static final int ENTRY_BYTES = 200;

    private final ArchiveReader reader;
    private final KeyIndexCache indexes;
    private final AsyncCache<String, FileSearcher> searchers = Caffeine.newBuilder()
            .expireAfterAccess(KeyIndexCache.IDLE_TIMEOUT)
            .maximumSize(MAX_SEARCHER_COUNT)
            .executor(Runnable::run)
            .buildAsync();

    /** The results of {@link #findSupersededRows} by end position. Neither the maps nor the bitmaps change. */
    private final Cache<RangeStart, NavigableMap<Long, RoaringBitmap>> supersededRows =
            Caches.registerCache(Caffeine.newBuilder()
                    .expireAfterAccess(Duration.ofMinutes(1))
                    .maximumWeight(HeapLimit.SUPERSEDED_ROWS.getBytes())
                    .<RangeStart, NavigableMap<Long, RoaringBitmap>>weigher(
                            (_, rowsByEnd) -> rowsByEnd.values().stream()
                                    .mapToInt(rows -> ENTRY_BYTES + rows.getSizeInBytes())
                                    .sum())
                    .executor(Runnable::run)
                    .build());

    private record RangeStart(String path, long position) {}

    @FunctionalInterface
    public interface MatchConsumer {
        void addMatch(int keyIndex, int row);
    }

    public KeyLocator(ArchiveReader reader, SpillableMemory memory, Settings settings) {
        this.reader = reader;
        indexes = new KeyIndexCache(reader, memory, settings.get(ArchiveSettings.KEY_INDEX_SIZE));
    }

    /**
     * Returns the rows of a file whose keys are among {@code changes}. The bitmap is shared, so nobody changes it.
     *
     * @param changes of the file's shard, from the coverage of a snapshot that holds the file
     */
    public RoaringBitmap findSupersededRows(TableDefinition table, ArchiveFile file, KeyChangeLog changes) {
        RangeStart key = new RangeStart(file.path(), changes.getStartPosition());
        long end = changes.getEndPosition();
        NavigableMap<Long, RoaringBitmap> cached = supersededRows.getIfPresent(key);
        Map.Entry<Long, RoaringBitmap> known = cached == null ? null : cached.floorEntry(end);
        if (known != null && known.getKey() == end) {
            return known.getValue();
        }
        FileSearcher searcher = getSearcher(table, file);
        RoaringBitmap rows =
                known == null ? new RoaringBitmap() : known.getValue().clone();
        long start = known == null ? key.position() : known.getKey();
        changes.forEachKeyChange(
                start,
                end,
                batch -> searcher.matchKeys(batch.keys(), (index, row) -> {
                    if (batch.positions()[index] >= start && batch.positions()[index] < end) {
                        rows.add(row);
                    }
                }));
        supersededRows.asMap().compute(key, (_, previous) -> {
            NavigableMap<Long, RoaringBitmap> rowsByEnd = previous == null ? new TreeMap<>() : new TreeMap<>(previous);
            if (rowsByEnd.size() == MAX_CACHED_END_COUNT) {
                rowsByEnd.pollFirstEntry();
            }
            rowsByEnd.put(end, rows);
            return rowsByEnd;
        });
        return rows;
    }

    /** Returns the rows of a file that have one of {@code keys}, deleted and superseded ones too. */
    public RoaringBitmap findRows(TableDefinition table, ArchiveFile file, KeyDigests keys) {
        IntStream.Builder rows = IntStream.builder();
        matchKeys(table, file, keys, (_, row) -> rows.add(row));
        return RoaringBitmap.bitmapOfUnordered(rows.build().toArray());
    }

    /** Like {@link #findRows}, with the index of each row's key. */
    public void matchKeys(TableDefinition table, ArchiveFile file, KeyDigests keys, MatchConsumer consumer) {
        getSearcher(table, file).matchKeys(keys, consumer);
    }

    /** Frees the indexes of a file that has left the table. */
    public void evictFile(ArchiveFile file) {
        if (searchers.synchronous().asMap().remove(file.path()) instanceof FileSearcher searcher) {
            searcher.evictIndexes();
        }
    }

    /** Returns the size of the cached keys and filters. */
    public long getIndexBytes() {
        return indexes.getSizeInBytes();
    }

    KeyIndexCache getIndexes() {
        return indexes;
    }

    public FileSearcher getSearcher(TableDefinition table, ArchiveFile file) {
        return Futures.getResult(searchers.get(
                file.path(),
                (_, _) -> CompletableFuture.supplyAsync(
                        () -> new FileSearcher(table, file, reader, indexes), Thread::startVirtualThread)));
    }
}
