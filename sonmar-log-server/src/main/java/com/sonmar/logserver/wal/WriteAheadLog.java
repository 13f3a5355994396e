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
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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

    /** How long a disk counts as slow after a backlog, so that leadership does not move back and forth. */
    private static final Duration SLOW_PERIOD = Duration.ofSeconds(10);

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
    private final SegmentPool pool;
    private final SegmentWriter writer;
    private final Map<Integer, Segment> segments = new TreeMap<>();
    /** The frames that are not durable yet, including the batch being written. */
    private final Deque<Frame> queue = new ArrayDeque<>();

    private final Map<LogKind, Segment> activeSegments = new EnumMap<>(LogKind.class);
    private long reservedBytes;
    private long queuedBytes;
    private long batchStartNanos;
    private @Nullable Long lastBacklogNanos;
    private boolean isWriting;
    private boolean hasWriteFailure;

    /** {@code writeExecutor} needs two threads, one for batches and one for preallocation. */
    public WriteAheadLog(
            EventLoop loop,
            Disk disk,
            Executor writeExecutor,
            Executor readExecutor,
            RandomGenerator random,
            WalOptions options)
            throws IOException {
        this.loop = loop;
        this.disk = disk;
        this.writeExecutor = writeExecutor;
        this.readExecutor = readExecutor;
        this.random = random;
        this.options = options;
        pool = new SegmentPool(loop, writeExecutor, disk, options);
        writer = new SegmentWriter(disk, options.segmentBytes());
    }

    /**
     * Reads every segment, blocking, before any other call. Key blocks come first, because they tell which keys of the
     * entries need no memory. Appends never continue a replayed segment.
     */
    public void replay(ReplayVisitor visitor) throws IOException {
        List<Integer> ids = new ArrayList<>();
        List<Integer> entrySegmentIds = new ArrayList<>();
        for (String fileName : disk.listFiles()) {
            OptionalInt id = Segment.parseId(fileName);
            if (id.isPresent()) {
                (hasKeyBlocks(fileName) ? ids : entrySegmentIds).add(id.getAsInt());
            }
        }
        ids.addAll(entrySegmentIds);
        for (int id : ids) {
            pool.reserveId(id);
            // After a process crash the page cache still shows writes that were never forced.
            disk.force(Segment.getFileName(id));
            replaySegment(id, ByteBuffer.wrap(disk.readFile(Segment.getFileName(id))), visitor);
        }
        loop.execute(pool::runMaintenance);
    }

    private boolean hasKeyBlocks(String fileName) throws IOException {
        ByteBuffer kind = ByteBuffer.allocate(1);
        if (disk.getFileBytes(fileName) > SegmentFormat.FIRST_KIND_OFFSET) {
            disk.read(fileName, SegmentFormat.FIRST_KIND_OFFSET, kind);
        }
        return kind.get(0) == LogKind.KEY_BLOCKS.ordinal();
    }

    private void replaySegment(int id, ByteBuffer content, ReplayVisitor visitor) {
        OptionalLong salt = SegmentFormat.decodeSalt(Segment.getFileName(id), content);
        if (salt.isEmpty()) {
            pool.releaseFile(new SegmentPool.SegmentFile(id, content.limit()));
            return;
        }
        Segment segment = new Segment(id, salt.getAsLong(), content.limit());
        segments.put(id, segment);
        SegmentScanner.scanSegment(id, segment.salt, content, (key, entry, location) -> {
            segment.addEntry(key, location);
            visitor.visitEntry(key, entry, location);
        });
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
        boolean isStalled = isWriting && loop.hasElapsed(batchStartNanos, STALL_TIMEOUT);
        return !hasWriteFailure && !isStalled && pool.getFreeBytes() >= queuedBytes + reservedBytes;
    }

    /** Returns how much more may be appended, such that a trim is still possible. */
    public long getHeadroomBytes() {
        return pool.getHeadroomBytes() - queuedBytes - reservedBytes;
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
        if (segment == null || segment.getEndOffset() + frameBytes > options.segmentBytes()) {
            SegmentPool.SegmentFile file = pool.acquireFile(kind);
            segment = new Segment(file.id(), random.nextLong(), file.byteCount());
            activeSegments.put(kind, segment);
            segments.put(file.id(), segment);
        }
        return segment;
    }

    private void onBatchDurable(Segment segment, List<EntryLocation> locations) {
        hasWriteFailure = false;
        for (EntryLocation location : locations) {
            Frame frame = queue.removeFirst();
            queuedBytes -= frame.getByteCount();
            segment.addEntry(frame.key(), location);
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
        return CompletableFuture.supplyAsync(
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
                readExecutor);
    }

    private byte @Nullable [] readEntry(Segment segment, EntryKey key, EntryLocation location) {
        ByteBuffer frame = ByteBuffer.allocate(SegmentFormat.FRAME_HEADER_BYTES + location.entryBytes());
        try {
            disk.read(segment.fileName, location.offset(), frame);
        } catch (IOException e) {
            LOGGER.warn("cannot read {} from {}: {}", key, segment.fileName, e.toString());
            return null;
        }
        SegmentFormat.FrameHeader header = SegmentFormat.decodeFrameHeader(segment.salt, frame, 0);
        return header != null && header.key().equals(key) ? SegmentFormat.copyEntry(frame, 0, header) : null;
    }

    /** Frees the segments that have no retained entry. */
    public void reclaimSegments(Predicate<EntryKey> isRetained) {
        Iterator<Segment> iterator = segments.values().iterator();
        while (iterator.hasNext()) {
            Segment segment = iterator.next();
            if (!activeSegments.containsValue(segment) && !segment.hasRetainedEntry(isRetained)) {
                iterator.remove();
                pool.releaseFile(new SegmentPool.SegmentFile(segment.id, segment.getFileBytes()));
            }
        }
    }

    public long getUsedBytes() {
        return segments.values().stream().mapToLong(Segment::getFileBytes).sum();
    }
}
