package com.sonmar.incremental.feed;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.union.LogRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows every shard while it is in use, and keeps the last seconds of entries, so that most reads need no remote call. */
public final class RecentLog implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecentLog.class);
    private static final int MAX_READ_BYTES = 4 << 20;
    private static final long MAX_RETAINED_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);
    private static final int ENTRY_OVERHEAD_BYTES = 128;
    private static final Duration POLL_WAIT = Duration.ofSeconds(1);
    /** After this, a reader asks the log itself, whose errors then reach it. */
    private static final Duration FOLLOWER_WAIT = Duration.ofMillis(200);

    private static final Duration COMMIT_WAIT = Duration.ofSeconds(10);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private final LogClient log;
    private final ConcurrentMap<Integer, ShardFollower> followers = new ConcurrentHashMap<>();

    public RecentLog(LogClient log) {
        this.log = log;
    }

    /** Returns a table's entries in {@code range}, whose end is committed. */
    public List<DataEntry> readEntries(long tableId, LogRange range) {
        if (range.isEmpty()) {
            return List.of();
        }
        List<DataEntry> entries = followers
                .computeIfAbsent(range.shard(), shard -> new ShardFollower(shard, range.end()))
                .findEntries(tableId, range);
        if (entries == null) {
            entries = new ArrayList<>();
            readFromLog(tableId, range, entries::add);
        }
        return entries;
    }

    /** Returns committed positions that are at least {@code knownPositions}, without waiting. */
    public List<Long> getRecentPositions(List<Long> knownPositions) {
        return IntStream.range(0, knownPositions.size())
                .mapToObj(shard -> getRecentPosition(shard, knownPositions.get(shard)))
                .toList();
    }

    List<Long> readCommittedPositions() {
        return Futures.getResult(log.runCutRound()).positions();
    }

    long getRecentPosition(int shard, long knownPosition) {
        return Math.max(
                knownPosition,
                followers
                        .computeIfAbsent(shard, _ -> new ShardFollower(shard, knownPosition))
                        .getEnd());
    }

    @Override
    public void close() {
        followers.values().forEach(follower -> follower.thread.interrupt());
    }

    void readFromLog(long tableId, LogRange range, Consumer<DataEntry> consumer) {
        for (long position = range.start(); position < range.end(); ) {
            ReadResult result = Futures.getResult(
                    log.read(new ReadRequest(range.shard(), position, tableId, MAX_READ_BYTES, COMMIT_WAIT)));
            if (result.nextPosition() == position) {
                throw SqlState.SYSTEM_ERROR.toException(
                        "the log has no committed entry at position %d of %s", position, range);
            }
            result.entries().stream()
                    .filter(entry -> entry.position() < range.end())
                    .forEach(consumer);
            position = result.nextPosition();
        }
    }

    private final class ShardFollower {
        private final int shard;
        private final Thread thread = Thread.ofVirtual().unstarted(this::followShard);
        private final Deque<DataEntry> entries = new ArrayDeque<>();
        private long start;
        private volatile long end;
        private volatile CountDownLatch nextArrival = new CountDownLatch(1);
        private long retainedBytes;
        private volatile long lastUseNanos = System.nanoTime();

        ShardFollower(int shard, long position) {
            this.shard = shard;
            start = position;
            end = position;
            thread.start();
        }

        long getEnd() {
            lastUseNanos = System.nanoTime();
            return end;
        }

        /** Returns null if the range starts before the retained entries, or its end does not arrive soon. */
        @Nullable
        List<DataEntry> findEntries(long tableId, LogRange range) {
            long deadline = System.nanoTime() + FOLLOWER_WAIT.toNanos();
            try {
                CountDownLatch arrival = nextArrival;
                while (getEnd() < range.end() && arrival.await(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                    arrival = nextArrival;
                }
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
            return selectEntries(tableId, range);
        }

        private synchronized @Nullable List<DataEntry> selectEntries(long tableId, LogRange range) {
            if (start > range.start() || end < range.end()) {
                return null;
            }
            List<DataEntry> found = new ArrayList<>();
            for (DataEntry entry : entries.reversed()) {
                if (entry.position() < range.start()) {
                    break;
                }
                if (entry.tableId() == tableId && entry.position() < range.end()) {
                    found.add(entry);
                }
            }
            return found.reversed();
        }

        private void followShard() {
            try {
                for (long position = getEnd(); System.nanoTime() - lastUseNanos < IDLE_TIMEOUT.toNanos(); ) {
                    ReadResult result = Futures.getResult(
                            log.read(new ReadRequest(shard, position, null, MAX_READ_BYTES, POLL_WAIT)));
                    addEntries(result);
                    position = result.nextPosition();
                }
            } catch (SonmarException e) {
                LOGGER.debug("Stopped following shard {}: {}", shard, e.getMessage());
                LockSupport.parkNanos(POLL_WAIT.toNanos());
            } finally {
                followers.remove(shard, this);
            }
        }

        private synchronized void addEntries(ReadResult result) {
            for (DataEntry entry : result.entries()) {
                entries.addLast(entry);
                retainedBytes += ENTRY_OVERHEAD_BYTES + entry.payload().length;
            }
            end = result.nextPosition();
            while (retainedBytes > MAX_RETAINED_BYTES / log.getShardCount()) {
                DataEntry oldest = entries.removeFirst();
                retainedBytes -= ENTRY_OVERHEAD_BYTES + oldest.payload().length;
                start = oldest.position() + 1;
            }
            CountDownLatch arrival = nextArrival;
            nextArrival = new CountDownLatch(1);
            arrival.countDown();
        }
    }
}
