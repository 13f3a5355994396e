package com.sonmar.logserver.wal;

import com.sonmar.log.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unused segment files. An fdatasync of a file that does not grow writes no file system metadata, so files are
 * zero-filled ahead of time and reused. The writer never waits for one: without a spare it starts a growing file.
 *
 * <p>It also accounts for the free space. As that falls, first the disk counts as full, then leaders that have not heard
 * of it run out of headroom, and last the log stops growing, so that ZooKeeper on the same disk can still record a trim.
 */
final class SegmentPool {
    /** Bounds how long a spare file or the active segment keeps trimmed entries, which may have erased rows. */
    static final Duration MAX_IDLE_TIME = Duration.ofMinutes(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentPool.class);
    private static final int PREALLOCATED_COUNT = 2;
    private static final long MAX_UNTOUCHED_BYTES = 32 << 20;
    private static final long MAX_DDL_RESERVE_BYTES = 4 * MAX_UNTOUCHED_BYTES;

    /** Linux caches a file in units of the size of its first writes, and each later append and sync visits all blocks of its unit. */
    private static final int ZERO_WRITE_BYTES = 32 << 10;

    /** One large flush would delay the WAL's own fdatasync. */
    private static final int ZERO_SYNC_BYTES = 1 << 20;

    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(100);

    record SegmentFile(int id, long byteCount) {}

    private final EventLoop loop;
    private final Executor executor;
    private final Disk disk;
    private final WalOptions options;
    private final Deque<SegmentFile> spareFiles = new ArrayDeque<>();
    private final Deque<Integer> idsToDelete = new ArrayDeque<>();

    /** By ID, when each spare file that has earlier entries was released. */
    private final Map<Integer, Long> releaseNanosById = new HashMap<>();

    private long spareBytes;
    private long usableBytes;

    /** What was allocated since the latest measurement began, which may not include it. */
    private long unmeasuredBytes;

    private int nextId = 1;

    SegmentPool(EventLoop loop, Executor executor, Disk disk, WalOptions options) throws IOException {
        this.loop = loop;
        this.executor = executor;
        this.disk = disk;
        this.options = options;
        usableBytes = disk.getUsableBytes();
    }

    void reserveId(int id) {
        nextId = Math.max(nextId, id + 1);
    }

    /**
     * Returns a spare file, or else one of 0 bytes that the caller creates. Key blocks fill a file slowly, so they get a
     * spare only on a nearly full disk.
     */
    SegmentFile acquireFile(LogKind kind) {
        SegmentFile file = kind == LogKind.KEY_BLOCKS && hasSpaceForSegment() ? null : spareFiles.poll();
        if (file == null) {
            return new SegmentFile(nextId++, 0);
        }
        spareBytes -= file.byteCount();
        releaseNanosById.remove(file.id());
        return file;
    }

    void releaseFile(SegmentFile file) {
        if (file.byteCount() >= options.segmentBytes() / 2
                && (spareFiles.size() < PREALLOCATED_COUNT
                        || spareBytes + file.byteCount() <= options.maxSpareBytes())) {
            spareFiles.add(file);
            spareBytes += file.byteCount();
            releaseNanosById.put(file.id(), loop.getNanos());
        } else {
            idsToDelete.add(file.id());
        }
    }

    /** Returns the space until the disk counts as full. The preallocated files are then still left for a trim. */
    long getFreeBytes() {
        return usableBytes + spareBytes - options.minFreeBytes() - (long) PREALLOCATED_COUNT * options.segmentBytes();
    }

    /** Returns the space that appends may use at most. It exceeds the free space by half of what that leaves. */
    long getHeadroomBytes() {
        return getFreeBytes() + options.minFreeBytes() / 2 + options.segmentBytes();
    }

    /** Returns the space that the barriers of DDL may use. They are small, so they leave only a bounded part of a large reserve. */
    long getDdlHeadroomBytes() {
        return getHeadroomBytes() + Math.max(0, options.minFreeBytes() / 2 - MAX_DDL_RESERVE_BYTES);
    }

    /** Accounts for the growth of a file, unless it would use the last quarter of the reserve. */
    boolean tryAllocate(long byteCount) {
        long untouchedBytes = Math.min(options.minFreeBytes() / 4, MAX_UNTOUCHED_BYTES);
        // The margin is for the growth of the shard record files.
        if (byteCount > 0 && usableBytes - byteCount < untouchedBytes + untouchedBytes / 8) {
            return false;
        }
        usableBytes -= byteCount;
        unmeasuredBytes += byteCount;
        return true;
    }

    /** Accounts for a file that the log can do without, unless that would use the reserve. */
    boolean tryAllocateOutsideReserve(long byteCount) {
        return byteCount <= getFreeBytes() && tryAllocate(byteCount);
    }

    private boolean hasSpaceForSegment() {
        return usableBytes >= options.minFreeBytes() + options.segmentBytes();
    }

    /** Deletes and preallocates files, and measures the free space, from now on. */
    void runMaintenance() {
        // Spare files are of no use to other processes, which share the reserve.
        if (!hasSpaceForSegment() && spareFiles.size() > PREALLOCATED_COUNT) {
            idsToDelete.add(acquireFile(LogKind.ENTRIES).id());
        }
        if (hasSpaceForSegment() && spareFiles.stream().anyMatch(this::isExpired)) {
            idsToDelete.add(acquireFile(LogKind.ENTRIES).id());
        }
        List<Integer> deletedIds = List.copyOf(idsToDelete);
        idsToDelete.clear();
        boolean needsSpare = spareFiles.size() < PREALLOCATED_COUNT && hasSpaceForSegment();
        unmeasuredBytes = 0;
        Optional<Integer> spareId = needsSpare ? Optional.of(nextId++) : Optional.empty();
        loop.handleResult(
                DiskTask.submit(executor, () -> maintainFiles(deletedIds, spareId)),
                measuredBytes -> {
                    usableBytes = measuredBytes - unmeasuredBytes;
                    spareId.ifPresent(id -> releaseFile(new SegmentFile(id, options.segmentBytes())));
                    spareId.ifPresent(releaseNanosById::remove);
                    loop.schedule(MAINTENANCE_INTERVAL, this::runMaintenance);
                },
                failure -> {
                    LOGGER.warn("cannot maintain the spare WAL segments: {}", failure.getMessage());
                    usableBytes = 0;
                    idsToDelete.addAll(deletedIds);
                    spareId.ifPresent(idsToDelete::add);
                    loop.schedule(MAINTENANCE_INTERVAL, this::runMaintenance);
                });
    }

    private boolean isExpired(SegmentFile spare) {
        return releaseNanosById.get(spare.id()) instanceof Long releaseNanos
                && loop.hasElapsed(releaseNanos, MAX_IDLE_TIME);
    }

    private long maintainFiles(List<Integer> deletedIds, Optional<Integer> spareId) throws IOException {
        for (int id : deletedIds) {
            disk.deleteFile(Segment.getSummaryName(id));
            disk.deleteFile(Segment.getFileName(id));
        }
        if (spareId.isPresent()) {
            fillWithZeros(Segment.getFileName(spareId.get()));
        }
        return disk.getUsableBytes();
    }

    private void fillWithZeros(String fileName) throws IOException {
        disk.createFile(fileName);
        ByteBuffer zeros = ByteBuffer.allocate(Math.min(ZERO_WRITE_BYTES, options.segmentBytes()));
        for (int offset = 0; offset < options.segmentBytes(); offset += zeros.capacity()) {
            disk.write(fileName, offset, zeros.clear());
            int endOffset = offset + zeros.capacity();
            if (endOffset % ZERO_SYNC_BYTES == 0 || endOffset >= options.segmentBytes()) {
                disk.force(fileName);
            }
        }
    }
}
