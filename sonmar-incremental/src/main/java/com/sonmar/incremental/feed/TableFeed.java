package com.sonmar.incremental.feed;

import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.TableSource;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import com.sonmar.log.entry.BucketRouter;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one table from some cut on, over all shards, as a chain of versions. It follows the log only, so
 * tiering and compaction do not affect what is computed from it. Thread-safe.
 */
public final class TableFeed {
    /** A query reads the entries since the last version one by one, so this bounds their number. */
    private static final long VERSION_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
    /** A query whose cut is older runs without the cache. */
    public static final long HISTORY_NANOS = Duration.ofSeconds(4).toNanos();

    /** Nodes hold a version for about twice the history; only a stalled scan or query holds one for this long. */
    private static final long RELEASE_NANOS = 3 * HISTORY_NANOS;
    /** The heap that a feed needs, relative to its entries of the last {@link #HISTORY_NANOS}: older ones, and sorted copies. */
    private static final int HEAP_TO_HISTORY_RATIO = 4;

    private static final long MAX_CLOCK_LEAD_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final int MAX_BACKLOG_ENTRY_COUNT = 2000;
    /** By this age, every cube has read its columns of a version. */
    private static final long DECODED_NANOS = Duration.ofMillis(600).toNanos();

    private final TableDefinition table;
    private final long budgetBytes;
    private final AtomicLong totalBytes = new AtomicLong();
    /** The versions that have left the history, oldest first. */
    private final Deque<RetiredVersion> retiredVersions = new ArrayDeque<>();

    private final ReentrantLock versionLock = new ReentrantLock();
    private final RecentLog log;
    private final List<ShardFeed> shards;
    /** Oldest first. */
    private volatile List<Version> versions;

    private List<Long> lastFollowedPositions;
    private long lastReleasedNumber;
    private volatile long headTime = Slice.NULL_TIME;

    private record RetiredVersion(WeakReference<Version> version, long retiredNanos) {}

    /** Starts a feed at {@code positions}. For a keyed table it first reads every row, and starts later if that takes long. */
    public TableFeed(
            TableSource source, List<Long> positions, RecentLog log, SpillableMemory memory, long budgetBytes) {
        this.budgetBytes = budgetBytes;
        this.log = log;
        long startNanos = System.nanoTime();
        table = source.getDefinition();
        ShardFeed[] feeds = new ShardFeed[BucketRouter.getUsedShardCount(table, positions.size())];
        forEachShard(feeds.length, shard -> {
            KeyedMirror mirror = table.isKeyed() ? new KeyedMirror(table, memory) : null;
            if (mirror != null) {
                source.readShard(shard, positions, rows -> mirror.applyChanges(rows, _ -> false));
            }
            feeds[shard] = new ShardFeed(table, shard, positions.get(shard), log, mirror, this::addBytes);
        });
        shards = List.of(feeds);
        lastFollowedPositions = skipBacklog(positions, startNanos);
        versions = List.of(Version.createFirst(
                lastFollowedPositions,
                shards.stream().map(ShardFeed::getLastEntry).toList()));
    }

    /** Reads the log up to {@code positions}, and returns the newest version at or before them; null if all are after them. */
    public @Nullable Version advanceTo(List<Long> positions) {
        for (int shard = 0; shard < shards.size(); shard++) {
            shards.get(shard).readUpTo(positions.get(shard));
        }
        addVersion(positions, VERSION_INTERVAL_NANOS);
        return findVersion(version -> Version.isAtOrBefore(version.getPositions(), positions));
    }

    /** Advances to what has been committed, if no query has done so lately, and returns the newest version. */
    public Version followLog() {
        Version newest = versions.getLast();
        List<Long> positions = log.getRecentPositions(newest.getPositions());
        // Delayed queries add versions too, so only its positions show whether the newest version is recent.
        if (newest.getAgeNanos() > 4 * VERSION_INTERVAL_NANOS
                || !Version.isAtOrBefore(lastFollowedPositions, newest.getPositions())) {
            forEachShard(shards.size(), shard -> shards.get(shard).readUpTo(positions.get(shard)));
            addVersion(positions, 0);
        }
        lastFollowedPositions = positions;
        releaseDecodedEntries();
        newest.getDelta().stream()
                .filter(rows -> rows.getSign() == TimeRows.Sign.ADDED)
                .forEach(rows -> headTime = rows.getMedianTime());
        return versions.getLast();
    }

    public long estimateSizeInBytes() {
        return (totalBytes.get() - versions.getFirst().getTotalBytes()) * HEAP_TO_HISTORY_RATIO;
    }

    public Version getNewestVersion() {
        return versions.getLast();
    }

    /** Returns the newest retained version that satisfies {@code predicate}. */
    public @Nullable Version findVersion(Predicate<Version> predicate) {
        for (Version version : versions.reversed()) {
            if (predicate.test(version)) {
                return version;
            }
        }
        return null;
    }

    /** Returns the typical time of the rows that arrived last. */
    public long getArrivalTime() {
        return headTime;
    }

    /** Returns {@code nowMicros}, or the time of the arriving rows if the writers' clocks are slightly ahead. */
    public long getHeadTime(long nowMicros) {
        long time = headTime;
        return time > nowMicros && time < nowMicros + MAX_CLOCK_LEAD_MICROS ? time : nowMicros;
    }

    /** Applies the changes after {@code positions} without keeping them, if they are many or {@code startNanos} is long ago. Returns the positions reached. */
    private List<Long> skipBacklog(List<Long> positions, long startNanos) {
        long passStartNanos = System.nanoTime();
        List<Long> committed = log.readCommittedPositions();
        if (passStartNanos - startNanos < HISTORY_NANOS / 2
                && IntStream.range(0, shards.size())
                        .allMatch(shard -> committed.get(shard) - positions.get(shard) <= MAX_BACKLOG_ENTRY_COUNT)) {
            return positions;
        }
        forEachShard(shards.size(), shard -> shards.get(shard).skipTo(committed.get(shard)));
        return skipBacklog(committed, passStartNanos);
    }

    private void releaseDecodedEntries() {
        List<Version> retained = versions;
        for (int index = 1; index < retained.size() && retained.get(index).getAgeNanos() > DECODED_NANOS; index++) {
            if (retained.get(index).getNumber() > lastReleasedNumber) {
                retained.get(index - 1).releaseEntriesUpTo(retained.get(index));
                lastReleasedNumber = retained.get(index).getNumber();
            }
        }
    }

    private boolean isVersionDue(List<Long> positions, long minAgeNanos) {
        Version newest = versions.getLast();
        return newest.getAgeNanos() >= minAgeNanos
                && !newest.getPositions().equals(positions)
                && Version.isAtOrBefore(newest.getPositions(), positions);
    }

    private void addVersion(List<Long> positions, long minAgeNanos) {
        if (isVersionDue(positions, minAgeNanos) && versionLock.tryLock()) {
            try {
                if (isVersionDue(positions, minAgeNanos)) {
                    appendVersion(positions);
                }
            } finally {
                versionLock.unlock();
            }
        }
    }

    /** Retains each version until its successor is {@link #HISTORY_NANOS} old. */
    private void appendVersion(List<Long> positions) {
        List<Version> retained = new ArrayList<>(versions);
        retained.add(retained.getLast().createNext(table, positions, totalBytes.get()));
        while (retained.get(1).getAgeNanos() > HISTORY_NANOS) {
            retained.getFirst().releaseEntriesUpTo(retained.get(1));
            retiredVersions.addLast(new RetiredVersion(new WeakReference<>(retained.removeFirst()), System.nanoTime()));
        }
        versions = retained;
        while (!retiredVersions.isEmpty()
                && System.nanoTime() - retiredVersions.getFirst().retiredNanos() > RELEASE_NANOS) {
            Optional.ofNullable(retiredVersions.removeFirst().version().get()).ifPresent(Version::release);
        }
    }

    private void addBytes(long byteCount) {
        totalBytes.addAndGet(byteCount);
        if (estimateSizeInBytes() > budgetBytes) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "the recent changes of table %s exceed the cache's %d bytes", table.name(), budgetBytes);
        }
    }

    private static void forEachShard(int shardCount, IntConsumer action) {
        try (TaskGroup tasks = new TaskGroup(shardCount)) {
            IntStream.range(0, shardCount).forEach(shard -> tasks.submit(() -> action.accept(shard)));
            tasks.awaitCompletion();
        }
    }
}
