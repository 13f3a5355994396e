package com.sonmar.union.tail;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.archive.Archive;
import com.sonmar.archive.LogCoverage;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.LogReader;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.LogRange;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tails that one process holds. Each table and shard has a newest tail, which follows the log. A cut older than that
 * tail's start gets a tail of its own, rebuilt from the log by the same code. Thread-safe.
 */
public final class TailStore {
    /** The open chunks of all tails. Their arrays take up to twice this much heap. */
    private static final long MAX_OPEN_BYTES = HeapLimit.OPEN_TAIL_CHUNKS.getBytes();

    /** The tails' marks, hash tables and directories may take what segments and their garbage leave of the off-heap budget. */
    private static final double UNEVICTABLE_FRACTION = 0.25;

    private static final int MAX_INLINE_ENTRY_COUNT = 4;
    private static final long MAX_INLINE_NANOS = Duration.ofMillis(2).toNanos();

    private final LogReader log;
    private final Archive archive;
    private final SpillableMemory memory;
    private final TailHeapBudget heapBudget = new TailHeapBudget(MAX_OPEN_BYTES);
    private final ConcurrentMap<Key, List<Entry>> entriesByKey = new ConcurrentHashMap<>();

    private final ConcurrentMap<Long, Long> lastQueryNanosByTable = new ConcurrentHashMap<>();

    private final ConcurrentMap<TableShard, Long> oldestScanStarts = new ConcurrentHashMap<>();

    public TailStore(LogReader log, Archive archive, SpillableMemory memory) {
        this.log = log;
        this.archive = archive;
        this.memory = memory.withQuota(UNEVICTABLE_FRACTION);
    }

    public LogReader getLog() {
        return log;
    }

    /** A tail holds rows as one definition of its table describes them. */
    private record Key(TableDefinition table, int shard) {}

    private record TableShard(long tableId, int shard) {}

    private static final class Entry {
        private final ShardTail tail;
        private volatile long lastUseNanos = System.nanoTime();

        Entry(ShardTail tail) {
            this.tail = tail;
        }
    }

    /** Returns the changes of {@code range}, which starts at the coverage of {@code table}. */
    public TailView getView(TableEntry table, LogRange range) {
        lastQueryNanosByTable.put(table.definition().id(), System.nanoTime());
        while (true) {
            if (getTail(table, range.shard(), range.start()).readView(range) instanceof TailView view) {
                return view;
            }
        }
    }

    /** Like {@link #getView}, and counts for {@link #takeOldestScanStart}. */
    public TailView getViewForScan(TableEntry table, LogRange range) {
        oldestScanStarts.merge(new TableShard(table.definition().id(), range.shard()), range.start(), Math::min);
        return getView(table, range);
    }

    /** Returns the lowest position from which a scan has read the tail since the previous call. */
    public Optional<Long> takeOldestScanStart(long tableId, int shard) {
        return Optional.ofNullable(oldestScanStarts.remove(new TableShard(tableId, shard)));
    }

    /**
     * Like {@link #getView} for each range. The reads from the log run concurrently, except for the first short ones: on a busy host, the
     * last of many threads starts later than those end.
     */
    public List<TailView> getViews(TableEntry table, List<LogRange> ranges) {
        long startNanos = System.nanoTime();
        TailView[] views = new TailView[ranges.size()];
        try (TaskGroup reads = new TaskGroup(ranges.size())) {
            for (int index = 0; index < views.length; index++) {
                LogRange range = ranges.get(index);
                int viewIndex = index;
                Runnable read = () -> views[viewIndex] = getView(table, range);
                ShardTail tail = getTail(table, range.shard(), range.start());
                long unreadCount = range.end() - tail.getView().getEndPosition();
                if (unreadCount <= 0
                        || (unreadCount <= MAX_INLINE_ENTRY_COUNT
                                && System.nanoTime() - startNanos < MAX_INLINE_NANOS)) {
                    read.run();
                } else {
                    reads.submit(read);
                }
            }
            reads.awaitCompletion();
        }
        return List.of(views);
    }

    /** Returns a tail that starts at or before {@code startPosition}, which is the coverage of {@code table}, and has reached it. */
    public ShardTail getTail(TableEntry table, int shard, long startPosition) {
        Key key = new Key(table.definition(), shard);
        Entry entry = findEntry(entriesByKey.getOrDefault(key, List.of()), startPosition);
        if (entry == null) {
            entry = awaitOlderEntry(key, startPosition);
        }
        if (entry == null) {
            LogCoverage coverage = archive.loadCoverage(table);
            checkArgument(
                    coverage.positions().get(shard) == startPosition,
                    "position %s is not the coverage of shard %s",
                    startPosition,
                    shard);
            Entry created = new Entry(new ShardTail(
                    table.definition(), shard, startPosition, coverage.offsets(), log, memory, heapBudget));
            List<Entry> entries = entriesByKey.merge(
                    key,
                    List.of(created),
                    (existing, added) -> findEntry(existing, startPosition) != null
                            ? existing
                            : Stream.concat(existing.stream(), added.stream()).toList());
            entry = Objects.requireNonNullElse(findEntry(entries, startPosition), created);
        }
        entry.lastUseNanos = System.nanoTime();
        return entry.tail;
    }

    /** Returns whether {@link #getView} was called for the table within the timeout of {@link #evictIdleTails}. */
    public boolean isQueried(long tableId) {
        return lastQueryNanosByTable.containsKey(tableId);
    }

    /** Drops the tails that nobody has asked for or read within {@code idleTimeout}, and counts the heap of the others. Open views stay readable. */
    public void evictIdleTails(Duration idleTimeout) {
        long now = System.nanoTime();
        lastQueryNanosByTable.values().removeIf(queryNanos -> now - queryNanos >= idleTimeout.toNanos());
        oldestScanStarts.keySet().removeIf(key -> !isQueried(key.tableId));
        for (Key key : entriesByKey.keySet()) {
            entriesByKey.computeIfPresent(key, (_, entries) -> {
                entries.stream().filter(entry -> entry.tail.isReading()).forEach(entry -> entry.lastUseNanos = now);
                List<Entry> retained = entries.stream()
                        .filter(entry -> entry.tail.isUsable() && now - entry.lastUseNanos < idleTimeout.toNanos())
                        .toList();
                return retained.isEmpty() ? null : retained;
            });
        }
        LongSummaryStatistics chunkCounts = entriesByKey.values().stream()
                .flatMap(List::stream)
                .mapToLong(entry -> entry.tail.getView().getSealedChunkCount())
                .summaryStatistics();
        heapBudget.setCounts(chunkCounts.getCount(), chunkCounts.getSum());
    }

    /** After a restart, the saved views need the tail of an older snapshot. One for each newer snapshot would read the same entries again. */
    private @Nullable Entry awaitOlderEntry(Key key, long position) {
        try {
            entriesByKey.getOrDefault(key, List.of()).stream()
                    .filter(entry -> entry.tail.isUsable() && entry.tail.isRequestedAcross(position))
                    .max(Comparator.comparingLong(entry -> entry.tail.getView().getEndPosition()))
                    .ifPresent(entry -> entry.tail.readUpTo(position));
        } catch (SonmarException _) {
            // The failure may concern only the older entries. Otherwise the new tail reports it.
            Futures.checkInterrupted();
        }
        return findEntry(entriesByKey.getOrDefault(key, List.of()), position);
    }

    /** Prefers the tail that has read furthest, so that older ones fall idle. */
    private static @Nullable Entry findEntry(List<Entry> entries, long position) {
        Entry best = null;
        long bestEnd = -1;
        for (Entry entry : entries) {
            LogRange range = entry.tail.getView().getRange();
            if (entry.tail.isUsable()
                    && range.start() <= position
                    && position <= range.end()
                    && range.end() > bestEnd) {
                best = entry;
                bestEnd = range.end();
            }
        }
        return best;
    }
}
