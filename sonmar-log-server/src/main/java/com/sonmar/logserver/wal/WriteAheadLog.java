package com.sonmar.logserver.wal;

import static java.util.Objects.requireNonNull;

import com.sonmar.log.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one set of segment files for all shards of a node. Whatever is appended during one fdatasync goes into the next.
 * Frames name their entry, so the order of segments has no meaning. It is confined to the event loop.
 */
public final class WriteAheadLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
    private static final Duration WRITE_RETRY_DELAY = Duration.ofMillis(250);

    /** A disk counts as failing while one batch takes longer than this. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    /** It also does while no pending read ends within this time. Reads share their threads with scans of segments. */
    private static final Duration READ_STALL_TIMEOUT = Duration.ofSeconds(30);

    /** How long a disk counts as slow after a backlog, so that leadership does not move back and forth. */
    private static final Duration SLOW_PERIOD = Duration.ofSeconds(10);

    /** A batch that takes this long counts in {@link #getSlowBatchSeconds}. */
    private static final Duration SLOW_BATCH_DURATION = Duration.ofMillis(20);

    /** A batch that takes this long is logged. */
    private static final Duration LOGGED_BATCH_DURATION = Duration.ofMillis(100);

    /** Receives the intact entries that were on the disk at start. */
    public interface ReplayVisitor {
        void visitEntry(EntryKey key, byte[] entry, EntryLocation location);
    }

    record Frame(EntryKey key, byte[] entry, List<Consumer<EntryLocation>> syncCallbacks) {
        int getByteCount() {
            return SegmentFormat.FRAME_HEADER_BYTES + entry.length;
        }
    }

    private final EventLoop loop;
    private final Disk disk;
    private final Executor writeExecutor;
    private final Executor readExecutor;
    private final RandomGenerator random;
    private final WalOptions options;
    private final Function<LogKind, StateBuilder> stateBuilderFactory;
    private final SegmentVerifier verifier;
    private final SegmentPool pool;
    private final SegmentWriter writer;
    private final ReadQueue readQueue;
    private final Map<Integer, Segment> segments = new TreeMap<>();
    /** The frames that are not durable yet, including the batch being written. */
    private final Deque<Frame> queue = new ArrayDeque<>();

    private final Map<LogKind, Segment> activeSegments = new EnumMap<>(LogKind.class);

    /** The summaries of the active segments, and those that are being written. */
    private final Map<Integer, SummaryBuilder> pendingSummaries = new HashMap<>();

    private long reservedBytes;
    private long queuedBytes;
    private long batchStartNanos;
    private long slowBatchNanos;
    private long entrySegmentStartNanos;
    private @Nullable Long lastBacklogNanos;
    private boolean isWriting;
    private boolean hasWriteFailure;
    private boolean isScrubRepairing;
    private int pendingReadCount;
    private long lastReadProgressNanos;

    /** {@code writeExecutor} needs two threads, one for batches and one for preallocation. */
    public WriteAheadLog(
            EventLoop loop,
            Disk disk,
            Executor writeExecutor,
            Executor readExecutor,
            RandomGenerator random,
            WalOptions options,
            Function<LogKind, StateBuilder> stateBuilderFactory)
            throws IOException {
        this.loop = loop;
        this.disk = disk;
        this.writeExecutor = writeExecutor;
        this.readExecutor = readExecutor;
        this.random = random;
        this.options = options;
        this.stateBuilderFactory = stateBuilderFactory;
        verifier = new SegmentVerifier(loop, disk, readExecutor);
        pool = new SegmentPool(loop, writeExecutor, disk, options);
        writer = new SegmentWriter(disk, options.segmentBytes());
        readQueue = new ReadQueue(options.maxQueuedBytes() / 4);
    }

    /** Opens the segments, blocking, before any other call. Appends never continue a replayed segment. */
    public void replay(ReplayTarget target) throws IOException {
        new WalReplay(disk, pool, verifier, stateBuilderFactory, options.segmentBytes(), target)
                .replaySegments()
                .forEach(segment -> segments.put(segment.id, segment));
        loop.execute(pool::runMaintenance);
        loop.execute(verifier::verifySegments);
    }

    public void startScrubbing(ScrubTarget target) {
        loop.execute(
                new SegmentScrubber(loop, disk, readExecutor, this, options.scrubInterval(), target)::schedulePass);
    }

    List<Segment> listVerifiedSegments() {
        return segments.values().stream()
                .filter(segment -> verifier.isVerified(segment.id))
                .toList();
    }

    /** Returns false once {@code segment} is reclaimed, also if its file is in use again. */
    boolean hasSegment(Segment segment) {
        return segment.equals(segments.get(segment.id));
    }

    void setScrubRepairing(boolean isRepairing) {
        isScrubRepairing = isRepairing;
    }

    /** Returns whether every entry that was on the disk at start has been checked since, and no damaged segment is being rewritten. */
    public boolean isVerified() {
        return verifier.isFinished() && !isScrubRepairing;
    }

    /** Verifies an unverified segment ahead of the others, and then runs {@code callback}. */
    public void runAfterVerification(int segmentId, Runnable callback) {
        verifier.runAfterVerification(segmentId, callback);
    }

    /** Reads commit records from the summaries of unverified segments, by position. Some or all may be absent. */
    public CompletableFuture<Map<Long, byte[]>> readSummaryCopies(
            LogId log, Iterator<Integer> segmentIds, int maxBytes) {
        return verifier.readCopies(log, segmentIds, maxBytes);
    }

    /** Queues an entry. Callers test {@link #isQueueFull} first. Callbacks run in the order of the appends. */
    public void append(EntryKey key, byte[] entry, Consumer<EntryLocation> onDurable) {
        Frame frame = new Frame(key, entry, new ArrayList<>(List.of(onDurable)));
        queue.add(frame);
        queuedBytes += frame.getByteCount();
        if (isQueueHalfFull()) {
            lastBacklogNanos = loop.getNanos();
        }
        if (!isWriting) {
            isWriting = true;
            batchStartNanos = loop.getNanos();
            loop.execute(this::writeNextBatch);
        }
    }

    /** Runs {@code callback} once all that has been appended so far is durable. */
    public void runAfterSync(Runnable callback) {
        if (queue.isEmpty()) {
            callback.run();
        } else {
            queue.getLast().syncCallbacks().add(_ -> callback.run());
        }
    }

    public boolean isQueueFull() {
        return queuedBytes >= options.maxQueuedBytes();
    }

    public boolean isQueueHalfFull() {
        return queuedBytes >= options.maxQueuedBytes() / 2;
    }

    /** Returns false while the disk is full, except for its reserve, failing or stalled. */
    public boolean isWritable() {
        boolean isStalled = (isWriting && loop.hasElapsed(batchStartNanos, STALL_TIMEOUT))
                || (pendingReadCount > 0 && loop.hasElapsed(lastReadProgressNanos, READ_STALL_TIMEOUT));
        return !hasWriteFailure && !isStalled && getFreeBytes() >= 0;
    }

    /** Returns how much more may be appended before the disk counts as full. */
    public long getFreeBytes() {
        return pool.getFreeBytes() - queuedBytes - reservedBytes;
    }

    /** Returns how much more may be appended, such that a trim is still possible. */
    public long getHeadroomBytes() {
        return pool.getHeadroomBytes() - queuedBytes - reservedBytes;
    }

    /** Returns whether a trim is still possible after further DDL. */
    public boolean hasRoomForDdl() {
        return pool.getDdlHeadroomBytes() > queuedBytes + reservedBytes;
    }

    /** Sets the size of what must be written before the stored entries can be trimmed, which counts as used space. */
    public void setReservedBytes(long byteCount) {
        reservedBytes = byteCount;
    }

    /** Returns whether the disk has recently been half a queue behind the appends. A full queue refuses them. */
    public boolean isSlow() {
        return isQueueHalfFull() || (lastBacklogNanos != null && !loop.hasElapsed(lastBacklogNanos, SLOW_PERIOD));
    }

    private void writeNextBatch() {
        if (queue.isEmpty()) {
            isWriting = false;
            return;
        }
        LogKind kind = queue.getFirst().key().kind();
        Segment segment = selectSegment(kind, queue.getFirst().getByteCount());
        batchStartNanos = loop.getNanos();
        int offset = segment.getEndOffset();
        int endOffset = offset;
        List<Frame> batch = new ArrayList<>();
        for (Frame frame : queue) {
            if (frame.key().kind() != kind
                    || (!batch.isEmpty() && endOffset + frame.getByteCount() > options.segmentBytes())) {
                break;
            }
            batch.add(frame);
            endOffset += frame.getByteCount();
        }
        if (!pool.tryAllocate(Math.max(0, endOffset - segment.getFileBytes()))) {
            onBatchFailure(segment, offset, "the rest of the disk is reserved by log.min-free-size");
            return;
        }
        loop.handleResult(
                DiskTask.submit(writeExecutor, () -> writer.writeBatch(segment, offset, batch)),
                locations -> onBatchDurable(segment, locations),
                failure -> onBatchFailure(segment, offset, failure.getMessage()));
    }

    private Segment selectSegment(LogKind kind, int frameBytes) {
        Segment segment = activeSegments.get(kind);
        if (segment != null
                && kind == LogKind.ENTRIES
                && loop.hasElapsed(entrySegmentStartNanos, SegmentPool.MAX_IDLE_TIME)
                && isWritable()) {
            segment.markAbandoned();
        }
        if (segment == null
                || segment.isDamaged()
                || segment.isAbandoned()
                || segment.getEndOffset() + frameBytes > options.segmentBytes()) {
            if (segment != null) {
                writeSummary(segment);
            }
            SegmentPool.SegmentFile file = pool.acquireFile(kind);
            segment = new Segment(file.id(), random.nextLong(), file.byteCount());
            activeSegments.put(kind, segment);
            if (kind == LogKind.ENTRIES) {
                entrySegmentStartNanos = loop.getNanos();
            }
            segments.put(file.id(), segment);
            pendingSummaries.put(file.id(), new SummaryBuilder(stateBuilderFactory, options.segmentBytes()));
        }
        return segment;
    }

    /** Summarizes a segment that gets no more entries. No append waits for it. */
    private void writeSummary(Segment segment) {
        SummaryBuilder summary = requireNonNull(pendingSummaries.get(segment.id));
        CompletableFuture<Boolean> write = CompletableFuture.supplyAsync(
                        () -> summary.encodeFile(segment.salt), readExecutor)
                .thenApplyAsync(
                        content -> Optional.of(content)
                                .filter(_ -> isWritable() && pool.tryAllocateOutsideReserve(content.length)),
                        loop)
                .thenApplyAsync(
                        content -> {
                            content.ifPresent(
                                    bytes -> SegmentSummary.writeFile(disk, Segment.getSummaryName(segment.id), bytes));
                            return true;
                        },
                        readExecutor);
        loop.handleResult(write, _ -> pendingSummaries.remove(segment.id), failure -> {
            throw failure;
        });
    }

    private void onBatchDurable(Segment segment, List<EntryLocation> locations) {
        if (loop.hasElapsed(batchStartNanos, SLOW_BATCH_DURATION)) {
            slowBatchNanos += loop.getNanos() - batchStartNanos;
        }
        if (loop.hasElapsed(batchStartNanos, LOGGED_BATCH_DURATION)) {
            LOGGER.info(
                    "writing and syncing {} bytes of {} took {} ms",
                    locations.stream().mapToLong(EntryLocation::entryBytes).sum(),
                    segment.fileName,
                    Duration.ofNanos(loop.getNanos() - batchStartNanos).toMillis());
        }
        hasWriteFailure = false;
        SummaryBuilder summary = requireNonNull(pendingSummaries.get(segment.id));
        for (EntryLocation location : locations) {
            Frame frame = queue.removeFirst();
            queuedBytes -= frame.getByteCount();
            segment.addEntry(frame.key(), location);
            summary.addEntry(frame.key(), frame.entry());
            frame.syncCallbacks().forEach(callback -> callback.accept(location));
        }
        writeNextBatch();
    }

    /** After a failed fdatasync the file's pages are undefined, so the batch is written again to another file. */
    private void onBatchFailure(Segment segment, int offset, String cause) {
        if (!hasWriteFailure) {
            LOGGER.error("cannot write {}; retrying: {}", segment.fileName, cause);
        }
        hasWriteFailure = true;
        activeSegments.values().remove(segment);
        pendingSummaries.remove(segment.id);
        if (offset == SegmentFormat.HEADER_BYTES) {
            segments.remove(segment.id);
            pool.releaseFile(new SegmentPool.SegmentFile(segment.id, 0));
        }
        loop.schedule(WRITE_RETRY_DELAY, this::writeNextBatch);
    }

    /** Reads entries from the disk. A corrupt or unreadable one is absent from the result. */
    public CompletableFuture<Map<EntryKey, byte[]>> readEntries(Map<EntryKey, EntryLocation> locations) {
        Map<Integer, Segment> readSegments = new HashMap<>();
        for (EntryLocation location : locations.values()) {
            readSegments.put(location.segmentId(), requireNonNull(segments.get(location.segmentId())));
        }
        if (pendingReadCount++ == 0) {
            lastReadProgressNanos = loop.getNanos();
        }
        long byteCount =
                locations.values().stream().mapToLong(EntryLocation::entryBytes).sum();
        CompletableFuture<Map<EntryKey, byte[]>> result = CompletableFuture.supplyAsync(
                () -> {
                    Map<EntryKey, byte[]> entries = new HashMap<>();
                    locations.forEach((key, location) -> {
                        byte[] entry = readEntry(requireNonNull(readSegments.get(location.segmentId())), key, location);
                        if (entry != null) {
                            entries.put(key, entry);
                        }
                    });
                    return entries;
                },
                read -> readQueue.submitRead(byteCount, () -> readExecutor.execute(read)));
        loop.handleResult(result, _ -> finishRead(byteCount), _ -> finishRead(byteCount));
        return result;
    }

    private void finishRead(long byteCount) {
        readQueue.finishRead(byteCount);
        pendingReadCount--;
        lastReadProgressNanos = loop.getNanos();
    }

    private byte @Nullable [] readEntry(Segment segment, EntryKey key, EntryLocation location) {
        ByteBuffer frame = ByteBuffer.allocate(SegmentFormat.FRAME_HEADER_BYTES + location.entryBytes());
        try {
            disk.read(segment.fileName, location.offset(), frame);
        } catch (IOException e) {
            LOGGER.warn("cannot read {} from {}: {}", key, segment.fileName, e.toString());
            return null;
        }
        SegmentFormat.FrameHeader header = SegmentFormat.decodeFrameHeader(segment.salt, frame);
        return header != null && header.key().equals(key) ? SegmentFormat.copyEntry(frame) : null;
    }

    /** Frees the segments that have no retained entry. Returns false if one must wait for its summary or verification. */
    public boolean reclaimSegments(Predicate<EntryKey> isRetained) {
        boolean isComplete = true;
        Iterator<Segment> iterator = segments.values().iterator();
        while (iterator.hasNext()) {
            Segment segment = iterator.next();
            if (activeSegments.containsValue(segment) || segment.hasRetainedEntry(isRetained)) {
                continue;
            }
            if (pendingSummaries.containsKey(segment.id) || !verifier.isVerified(segment.id)) {
                isComplete = false;
            } else {
                iterator.remove();
                pool.releaseFile(
                        new SegmentPool.SegmentFile(segment.id, segment.isAbandoned() ? 0 : segment.getFileBytes()));
            }
        }
        return isComplete;
    }

    /** Returns the total time of the batches that were slow to write and sync. */
    public double getSlowBatchSeconds() {
        return slowBatchNanos / 1e9;
    }

    /** Returns the fraction of their limit, half of the log's capacity, that the idempotency keys use or have reserved, at most 1. */
    public double computeKeyUsage(Predicate<EntryKey> isRetained) {
        long keyBytes = reservedBytes
                + segments.values().stream()
                        .filter(segment -> segment.hasKind(LogKind.KEY_BLOCKS) && segment.hasRetainedEntry(isRetained))
                        .mapToLong(Segment::getScanEndOffset)
                        .sum();
        return Math.min(1, 2.0 * keyBytes / Math.max(1, pool.getFreeBytes() + getUsedBytes()));
    }

    public long getUsedBytes() {
        return segments.values().stream().mapToLong(Segment::getFileBytes).sum();
    }
}
