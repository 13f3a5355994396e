package com.sonmar.keyed;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.RowGroup;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the archived rows that changes in the log supersede. It indexes the keys of a file when that file is first
 * needed, so a query that prunes a file by time never pays for it. Thread-safe.
 */
public final class KeyLocator {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(3);
    private static final ExecutorService LOADER = Executors.newVirtualThreadPerTaskExecutor();

    private final ArchiveReader reader;
    private final SpillableMemory memory;
    private final AsyncCache<String, FileSupersession> files = Caffeine.newBuilder()
            .expireAfterAccess(IDLE_TIMEOUT)
            .executor(LOADER)
            .buildAsync();

    public KeyLocator(ArchiveReader reader, SpillableMemory memory) {
        this.reader = reader;
        this.memory = memory;
    }

    /**
     * Returns the marks of a file, with all of {@code changes} applied.
     *
     * @param changes the file's shard, from the coverage of a snapshot that holds the file
     */
    public SupersessionMarks getMarks(TableDefinition table, ArchiveFile file, KeyChangeLog changes) {
        return getIndex(table, file).applyChanges(changes);
    }

    /** Returns the rows of a file that have one of {@code keys}, deleted and superseded ones too. */
    public RoaringBitmap findRows(TableDefinition table, ArchiveFile file, KeyDigests keys) {
        IntStream.Builder rows = IntStream.builder();
        matchKeys(table, file, keys, (_, row) -> rows.add(row));
        return RoaringBitmap.bitmapOfUnordered(rows.build().toArray());
    }

    @FunctionalInterface
    public interface MatchConsumer {
        void addMatch(int keyIndex, int row);
    }

    /** Like {@link #findRows}, with the index of each row's key. */
    public void matchKeys(TableDefinition table, ArchiveFile file, KeyDigests keys, MatchConsumer consumer) {
        getIndex(table, file).matchKeys(keys, consumer);
    }

    /** Indexes a file ahead of its first use, or keeps its index from expiring. */
    public void loadIndex(TableDefinition table, ArchiveFile file) {
        getIndex(table, file);
    }

    /** Frees the index of a file that has left the table. */
    public void evictFile(ArchiveFile file) {
        files.synchronous().invalidate(file.path());
    }

    private FileSupersession getIndex(TableDefinition table, ArchiveFile file) {
        return Futures.getResult(files.get(file.path(), _ -> indexFile(table, file)));
    }

    private FileSupersession indexFile(TableDefinition table, ArchiveFile file) {
        FileSupersession supersession = new FileSupersession(table, file.rowCount(), memory);
        for (RowGroup rowGroup : reader.listRowGroups(table, file, ScanBounds.ALL)) {
            reader.readRowGroup(table, file, rowGroup, table.primaryKey())
                    .forEachRemaining(keys -> supersession.addKeys(KeyDigests.of(keys.batch()), keys.firstRow()));
        }
        return supersession;
    }
}
